package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pushes batches to a mirror, after checking that each continues the mirror's history.
 *
 * <p>A mirror that keeps up gets each batch in a frame that it shares with other mirrors. One that
 * its socket holds back gets many batches in a frame of its own, which takes a fraction of the
 * bytes. See journal/lagging-mirrors.md.
 */
final class ConnectionSubscriber implements BatchSubscriber {
  /** A batch of this size compresses well by itself, and that work is done once for a loop. */
  private static final int MIN_UNMERGED_BATCH_BYTES = 64 << 10;

  /**
   * Compressed to a quarter, this many frames make a connection that has just drained full again.
   */
  private static final int MERGES_PER_FULL_CONNECTION = 8;

  private final Connection connection;
  private final @Nullable FrameCompressor compressor;
  private final BooleanSupplier isAuthorized;
  private final HistoryCheck historyCheck;
  private boolean hasFailed;

  /**
   * Only a full connection renews it. If the loop itself holds its subscribers back, a compression
   * for each of them would keep it saturated.
   */
  private int remainingMergeCount;

  /** Holds the batches that are being delivered, and is sent once the last has been checked. */
  private @Nullable CompressedBatchFrame preparedFrame;

  /** The batches of the current delivery that have been checked, but not sent or prepared. */
  private final List<ChangeBatch> unsentBatches = new ArrayList<>();

  ConnectionSubscriber(
      Connection connection,
      Subscribe request,
      FrameCompressor compressor,
      BooleanSupplier isAuthorized) {

    this.isAuthorized = isAuthorized;
    this.connection = connection;
    this.compressor = request.mode() == Subscribe.Mode.COMPRESSED_REPLICA ? compressor : null;
    historyCheck = new HistoryCheck(request);
    if (this.compressor != null) {
      // Batches that wait in the kernel can no longer be merged.
      connection.limitSocketBacklog();
    }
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
    } else if (compressor == null) {
      connection.send(Connection.PUSH_REQUEST_ID, new BatchFrame(batch));
    } else if (preparedFrame == null) {
      unsentBatches.add(batch);
    } else if (batch.getRevision() == preparedFrame.batches().getLast().getRevision()) {
      connection.send(Connection.PUSH_REQUEST_ID, preparedFrame);
      preparedFrame = null;
    }
  }

  @Override
  public void endDelivery(boolean needsRevision) {
    flushBatches();
    if (!connection.isWritable()) {
      remainingMergeCount = MERGES_PER_FULL_CONNECTION;
    }
  }

  @Override
  public void onFailure(Failure failure) {
    flushBatches();
    hasFailed = true;
    connection.send(Connection.PUSH_REQUEST_ID, failure);
  }

  private void flushBatches() {
    if (remainingMergeCount > 0 && isBacklog()) {
      remainingMergeCount--;
      connection.send(
          Connection.PUSH_REQUEST_ID,
          CompressedBatchFrame.compressBatches(List.copyOf(unsentBatches)));
    } else if (compressor != null) {
      for (ChangeBatch batch : unsentBatches) {
        connection.send(Connection.PUSH_REQUEST_ID, compressor.getFrame(batch));
      }
    }
    unsentBatches.clear();
  }

  /** Only a subscriber that is behind fills a task with small batches. */
  private boolean isBacklog() {
    int totalBytes = 0;
    for (ChangeBatch batch : unsentBatches) {
      if (batch.getBytes().length >= MIN_UNMERGED_BATCH_BYTES) {
        return false;
      }
      totalBytes += batch.getBytes().length;
    }
    return totalBytes >= Subscription.MAX_BYTES_PER_TASK;
  }
}
