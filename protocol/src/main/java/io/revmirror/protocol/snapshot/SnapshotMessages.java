package io.revmirror.protocol.snapshot;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 100 to 119. */
public final class SnapshotMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(100, ManifestRequest.class, ManifestRequest::readFrom),
          new MessageType<>(101, ManifestReply.class, ManifestReply::readFrom),
          new MessageType<>(102, ChunkRequest.class, ChunkRequest::readFrom),
          new MessageType<>(103, ChunkReply.class, ChunkReply::readFrom),
          new MessageType<>(104, ChunkRedirect.class, ChunkRedirect::readFrom),
          new MessageType<>(105, HoldRequest.class, HoldRequest::readFrom),
          new MessageType<>(106, HoldReply.class, HoldReply::readFrom),
          new MessageType<>(107, ClientPing.class, _ -> new ClientPing()));

  private SnapshotMessages() {}
}
