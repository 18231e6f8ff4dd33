package io.revmirror.etcd.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;

/**
 * Distinguishes a failover from a lasting loss of the leader. etcd's Go client ends its watchers
 * after {@code no leader}, so a failover must not cause that error. Thread-safe.
 */
final class LeaderMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_LEADERLESS_SAMPLE_COUNT = 30;

  private final StoreService store;
  private final EventLoop loop;
  private int leaderlessSampleCount;
  private volatile boolean hasTimedOut;

  LeaderMonitor(StoreService store, EventLoop loop) {
    this.store = store;
    this.loop = loop;
    loop.execute(this::sampleLeader);
  }

  /** Returns whether the node has known no leader for 3 s. */
  boolean isLeaderLost() {
    return hasTimedOut && store.getTopology().leaderId() == 0;
  }

  private void sampleLeader() {
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::sampleLeader);
    leaderlessSampleCount = store.getTopology().leaderId() == 0 ? leaderlessSampleCount + 1 : 0;
    hasTimedOut = leaderlessSampleCount > MAX_LEADERLESS_SAMPLE_COUNT;
  }
}
