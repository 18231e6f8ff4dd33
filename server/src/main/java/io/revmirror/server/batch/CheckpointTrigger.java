package io.revmirror.server.batch;

import io.revmirror.engine.batch.ChangeBatch;
import java.util.function.LongSupplier;

/**
 * Decides which batch asks for a checkpoint. The interval in log bytes grows with the data, and
 * under a high commit rate, at which all nodes would otherwise write checkpoints without a pause. A
 * bulk load has few commits and keeps the short interval, because mirrors often load right after
 * it.
 */
final class CheckpointTrigger {
  private static final int DATA_BYTES_PER_LOG_BYTE = 8;
  private static final int BUSY_COMMIT_COUNT = 50_000;
  private static final long BUSY_INTERVAL_MILLIS = 10_000;
  private static final int MAX_BUSY_FACTOR = 6;

  private final long minIntervalBytes;
  private final LongSupplier dataBytes;

  // Since the last checkpoint.
  private long logBytes;
  private long commitCount;
  private long startMillis;

  CheckpointTrigger(long minIntervalBytes, long logBytes, LongSupplier dataBytes) {
    this.minIntervalBytes = minIntervalBytes;
    this.logBytes = logBytes;
    this.dataBytes = dataBytes;
  }

  boolean isDue(long clockMillis) {
    boolean isBusy =
        commitCount >= BUSY_COMMIT_COUNT && clockMillis - startMillis < BUSY_INTERVAL_MILLIS;
    return logBytes / (isBusy ? MAX_BUSY_FACTOR : 1) >= minIntervalBytes
        && logBytes >= dataBytes.getAsLong() / DATA_BYTES_PER_LOG_BYTE;
  }

  void recordBatch(ChangeBatch batch, boolean hasCheckpoint, long clockMillis) {
    if (commitCount == 0) {
      startMillis = clockMillis;
    }
    logBytes = hasCheckpoint ? 0 : logBytes + batch.getBytes().length;
    commitCount = hasCheckpoint ? 0 : commitCount + batch.getCommitCount();
  }
}
