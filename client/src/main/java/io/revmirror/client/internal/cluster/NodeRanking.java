package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.SplittableRandom;

/**
 * Orders nodes as sources of reads and streams: healthy followers, followers that failed a while
 * ago, slow followers, the leader, and last the nodes that have just failed or know no leader.
 */
final class NodeRanking {
  private static final long RECENT_SUSPICION_NANOS = SECONDS.toNanos(2);
  private static final long MAX_SUSPICION_NANOS = SECONDS.toNanos(30);

  private enum Tier {
    HEALTHY_FOLLOWER,
    SUSPECTED_FOLLOWER,
    SLOW_FOLLOWER,
    LEADER,
    FAILING
  }

  private NodeRanking() {}

  /**
   * Returns the order, best first. Ties are broken by rendezvous hashing on {@code seed}, so that
   * clients spread evenly and few of them move when a node leaves or returns.
   */
  static Comparator<NodeLink> createOrder(long seed, long nowNanos) {
    return Comparator.<NodeLink, Tier>comparing(link -> getTier(link, nowNanos))
        .thenComparingLong(link -> -getSuspicionAgeNanos(link, nowNanos))
        .thenComparingLong(link -> new SplittableRandom(seed + link.getNodeId()).nextLong());
  }

  static boolean isUsableFollower(NodeLink link, long nowNanos) {
    return getTier(link, nowNanos).compareTo(Tier.LEADER) < 0;
  }

  private static Tier getTier(NodeLink link, long nowNanos) {
    long suspicionAgeNanos = getSuspicionAgeNanos(link, nowNanos);
    if (link.getTopology().leaderId() == 0 || suspicionAgeNanos < RECENT_SUSPICION_NANOS) {
      return Tier.FAILING;
    }
    if (link.isLeader()) {
      return Tier.LEADER;
    }
    if (link.isSlow()) {
      return Tier.SLOW_FOLLOWER;
    }
    return suspicionAgeNanos < MAX_SUSPICION_NANOS
        ? Tier.SUSPECTED_FOLLOWER
        : Tier.HEALTHY_FOLLOWER;
  }

  private static long getSuspicionAgeNanos(NodeLink link, long nowNanos) {
    long suspectedNanos = link.getSuspectedNanos().orElse(nowNanos - MAX_SUSPICION_NANOS);
    return Math.min(nowNanos - suspectedNanos, MAX_SUSPICION_NANOS);
  }
}
