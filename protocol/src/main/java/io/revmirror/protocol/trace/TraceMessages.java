package io.revmirror.protocol.trace;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 160 to 169. */
public final class TraceMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(160, TraceRequest.class, TraceRequest::readFrom),
          new MessageType<>(161, TraceReply.class, TraceReply::readFrom));

  private TraceMessages() {}
}
