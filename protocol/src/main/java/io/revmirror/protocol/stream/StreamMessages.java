package io.revmirror.protocol.stream;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 80 to 99. */
public final class StreamMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(80, Subscribe.class, Subscribe::readFrom),
          new MessageType<>(81, Subscribed.class, reader -> new Subscribed()),
          new MessageType<>(82, BatchFrame.class, BatchFrame::readFrom),
          new MessageType<>(83, StreamDemand.class, StreamDemand::readFrom),
          new MessageType<>(84, CompressedBatchFrame.class, CompressedBatchFrame::readFrom),
          new MessageType<>(90, FetchRequest.class, FetchRequest::readFrom),
          new MessageType<>(91, FetchReply.class, FetchReply::readFrom));

  private StreamMessages() {}
}
