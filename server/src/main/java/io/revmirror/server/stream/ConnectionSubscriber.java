package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.util.function.Function;

/** Pushes batches to a mirror, after checking that each continues the mirror's history. */
final class ConnectionSubscriber implements BatchSubscriber {
  private final Connection connection;
  private final Function<ChangeBatch, Message> frameFactory;
  private final boolean isReplica;
  private long revision;
  private long historyHash;
  private boolean hasFailed;

  ConnectionSubscriber(Connection connection, Subscribe request, FrameCompressor compressor) {
    this.connection = connection;
    this.frameFactory =
        request.mode() == Subscribe.Mode.COMPRESSED_REPLICA
            ? compressor::getFrame
            : BatchFrame::new;
    this.isReplica = request.isReplica();
    this.revision = request.revision();
    this.historyHash = request.historyHash();
  }

  static Failure createMismatchFailure(long revision) {
    return new Failure(
        ErrorCode.HISTORY_MISMATCH,
        "the subscriber's history differs from the store's at revision " + revision);
  }

  @Override
  public boolean isWritable() {
    return !hasFailed && connection.isWritable();
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    if (isReplica
        && (batch.getBaseRevision() != revision || batch.getBaseHistoryHash() != historyHash)) {
      onFailure(createMismatchFailure(revision));
      return;
    }
    revision = batch.getRevision();
    historyHash = batch.getHistoryHash();
    connection.send(Connection.PUSH_REQUEST_ID, frameFactory.apply(batch));
  }

  @Override
  public void onFailure(Failure failure) {
    hasFailed = true;
    connection.send(Connection.PUSH_REQUEST_ID, failure);
  }
}
