package io.revmirror.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The settings of one consensus core. Timeouts affect availability only, never safety.
 *
 * @param configuredIds the member ids in the node's configuration outside the data directory. A
 *     cold start also waits for these, unless the log records their removal, because the membership
 *     on an old disk may be outdated.
 * @param electionTimeoutNanos how long a follower waits for a silent leader, at least
 * @param maxAppendBytes the size limit of one message or log read; one entry may exceed it
 * @param maxInFlightBytes the limit on unacknowledged entries per follower
 * @param maxCacheBytes the limit on entries kept in memory
 */
public record RaftConfig(
    int nodeId,
    List<Integer> configuredIds,
    long heartbeatIntervalNanos,
    long electionTimeoutNanos,
    int maxAppendBytes,
    long maxInFlightBytes,
    long maxCacheBytes) {

  public RaftConfig {
    configuredIds = List.copyOf(configuredIds);
    requireAtLeast("nodeId", nodeId, 1);
    requireAtLeast("heartbeatIntervalNanos", heartbeatIntervalNanos, 1);
    requireAtLeast("electionTimeoutNanos", electionTimeoutNanos, 4 * heartbeatIntervalNanos);
    requireAtLeast("maxAppendBytes", maxAppendBytes, 1);
    requireAtLeast("maxInFlightBytes", maxInFlightBytes, maxAppendBytes);
    requireAtLeast("maxCacheBytes", maxCacheBytes, maxInFlightBytes);
  }

  /** Returns the production settings: a 50 ms heartbeat and a 450 ms election timeout. */
  public static RaftConfig createDefault(int nodeId, List<Integer> configuredIds) {
    return new RaftConfig(
        nodeId,
        configuredIds,
        TimeUnit.MILLISECONDS.toNanos(50),
        TimeUnit.MILLISECONDS.toNanos(450),
        1 << 20,
        8L << 20,
        64L << 20);
  }

  public RaftConfig withMaxCacheBytes(long bytes) {
    return new RaftConfig(
        nodeId,
        configuredIds,
        heartbeatIntervalNanos,
        electionTimeoutNanos,
        maxAppendBytes,
        maxInFlightBytes,
        bytes);
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
