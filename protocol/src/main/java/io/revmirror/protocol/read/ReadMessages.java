package io.revmirror.protocol.read;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 50 to 79. */
public final class ReadMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(50, Probe.class, Probe::readFrom),
          new MessageType<>(51, ProbeReply.class, ProbeReply::readFrom),
          new MessageType<>(52, GetRequest.class, GetRequest::readFrom),
          new MessageType<>(53, GetReply.class, GetReply::readFrom),
          new MessageType<>(54, ScanRequest.class, ScanRequest::readFrom),
          new MessageType<>(55, ScanReply.class, ScanReply::readFrom),
          new MessageType<>(56, CountRequest.class, CountRequest::readFrom),
          new MessageType<>(57, CountReply.class, CountReply::readFrom),
          new MessageType<>(58, CatalogRequest.class, CatalogRequest::readFrom),
          new MessageType<>(59, CatalogReply.class, CatalogReply::readFrom),
          new MessageType<>(60, CloseView.class, CloseView::readFrom),
          new MessageType<>(66, MultiGetRequest.class, MultiGetRequest::readFrom),
          new MessageType<>(67, MultiGetReply.class, MultiGetReply::readFrom),
          new MessageType<>(70, DelayProbe.class, DelayProbe::readFrom));

  private ReadMessages() {}
}
