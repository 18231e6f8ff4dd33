package io.revmirror.protocol.commit;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 30 to 49. */
public final class CommitMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(30, OpenSession.class, reader -> new OpenSession()),
          new MessageType<>(31, SessionOpened.class, SessionOpened::readFrom),
          new MessageType<>(32, CommitRequest.class, CommitRequest::readFrom),
          new MessageType<>(33, Committed.class, Committed::readFrom),
          new MessageType<>(34, Conflict.class, Conflict::readFrom),
          new MessageType<>(35, ResolveRequest.class, ResolveRequest::readFrom),
          new MessageType<>(36, Resolved.class, Resolved::readFrom),
          new MessageType<>(37, MirrorProgress.class, MirrorProgress::readFrom),
          new MessageType<>(38, CommitWindow.class, CommitWindow::readFrom),
          new MessageType<>(39, CommitDeferred.class, CommitDeferred::readFrom));

  private CommitMessages() {}
}
