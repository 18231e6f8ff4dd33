package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Pushes batches to a mirror, after checking that each continues the mirror's history. */
final class ConnectionSubscriber implements BatchSubscriber {
  private final Connection connection;
  private final @Nullable FrameCompressor compressor;
  private final BooleanSupplier isAuthorized;
  private final HistoryCheck historyCheck;
  private boolean hasFailed;

  /** Holds the batches that are being delivered, and is sent once the last has been checked. */
  private @Nullable CompressedBatchFrame preparedFrame;

  ConnectionSubscriber(
      Connection connection,
      Subscribe request,
      FrameCompressor compressor,
      BooleanSupplier isAuthorized) {

    this.isAuthorized = isAuthorized;
    this.connection = connection;
    this.compressor = request.mode() == Subscribe.Mode.COMPRESSED_REPLICA ? compressor : null;
    historyCheck = new HistoryCheck(request);
  }

  /** A prepared frame is already in memory, and cannot be sent in part. */
  @Override
  public boolean isWritable() {
    return !hasFailed
        && isAuthorized.getAsBoolean()
        && (preparedFrame != null || connection.isWritable());
  }

  @Override
  public int prepareBatches(List<ChangeBatch> batches) {
    if (compressor == null) {
      return 0;
    }
    if (!CompressedBatchFrame.canHold(batches)) {
      return batches.stream().mapToInt(batch -> batch.getBytes().length).sum();
    }
    preparedFrame = CompressedBatchFrame.compressBatches(batches);
    return preparedFrame.compressedBytes().length;
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    Failure mismatch = historyCheck.checkBatch(batch);
    if (mismatch != null) {
      onFailure(mismatch);
    } else if (preparedFrame == null) {
      connection.send(
          Connection.PUSH_REQUEST_ID,
          compressor == null ? new BatchFrame(batch) : compressor.getFrame(batch));
    } else if (batch.getRevision() == preparedFrame.batches().getLast().getRevision()) {
      connection.send(Connection.PUSH_REQUEST_ID, preparedFrame);
      preparedFrame = null;
    }
  }

  @Override
  public void onFailure(Failure failure) {
    hasFailed = true;
    connection.send(Connection.PUSH_REQUEST_ID, failure);
  }
}
