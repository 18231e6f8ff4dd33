package io.revmirror.server.commit;

import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.runtime.MemoryLimits;

/**
 * Settings of the write path.
 *
 * @param maxCommitBytes the limit on one commit with its derived index changes
 * @param conflictWindowBytes the heap that each node spends on recent changes, rounded down to a
 *     power of two. A change takes 24 bytes plus its key or index position.
 * @param minCheckpointIntervalBytes the fewest log bytes between checkpoints. The interval grows
 *     with the data, which keeps the cost of checkpoints proportional to the write rate.
 */
public record CommitConfig(
    int maxCommitBytes, long conflictWindowBytes, long minCheckpointIntervalBytes) {
  public static final CommitConfig DEFAULT =
      new CommitConfig(
          Limits.DEFAULT_MAX_COMMIT_BYTES,
          MemoryLimits.OF_PROCESS.getConflictWindowBytes(),
          64L << 20);

  public CommitConfig {
    checkRange("maxCommitBytes", maxCommitBytes, 1 << 10, Limits.MAX_COMMIT_BYTES);
    checkRange("conflictWindowBytes", conflictWindowBytes, 1 << 17, 1 << 30);
    checkRange("minCheckpointIntervalBytes", minCheckpointIntervalBytes, 1, Long.MAX_VALUE);
  }

  public CommitConfig withMaxCommitBytes(int bytes) {
    return new CommitConfig(bytes, conflictWindowBytes, minCheckpointIntervalBytes);
  }

  public CommitConfig withConflictWindowBytes(long bytes) {
    return new CommitConfig(maxCommitBytes, bytes, minCheckpointIntervalBytes);
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d, expected %d to %d".formatted(name, value, minimum, maximum));
    }
  }
}
