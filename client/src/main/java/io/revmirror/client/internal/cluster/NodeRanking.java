package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.SplittableRandom;

/** Orders nodes as sources of reads and streams. "Follower" includes learners and replicas. */
final class NodeRanking {
  private static final long RECENT_SUSPICION_NANOS = SECONDS.toNanos(2);
  private static final long MAX_SUSPICION_NANOS = SECONDS.toNanos(30);

  private enum Tier {
    REPLICA_WITH_ROOM,
    HEALTHY_FOLLOWER,
    /** It failed a while ago. */
    SUSPECTED_FOLLOWER,
    FULL_REPLICA,
    DISTANT_FOLLOWER,
    SLOW_FOLLOWER,
    LEADER,
    /** It has just failed, or knows no leader. */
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
        .thenComparingLong(link -> hashNode(seed, link));
  }

  static long hashNode(long seed, NodeLink link) {
    return new SplittableRandom(seed + link.getNodeId()).nextLong();
  }

  static boolean isFailing(NodeLink link, long nowNanos) {
    return getTier(link, nowNanos) == Tier.FAILING;
  }

  static boolean isUsableFollower(NodeLink link, long nowNanos) {
    return getTier(link, nowNanos).compareTo(Tier.LEADER) < 0;
  }

  static boolean isInSameTier(NodeLink first, NodeLink second, long nowNanos) {
    return getTier(first, nowNanos) == getTier(second, nowNanos);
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
    if (link.isDistant()) {
      return Tier.DISTANT_FOLLOWER;
    }
    if (link.isReplica() && !link.getDistance().hasRoom()) {
      return Tier.FULL_REPLICA;
    }
    if (suspicionAgeNanos < MAX_SUSPICION_NANOS) {
      return Tier.SUSPECTED_FOLLOWER;
    }
    return link.isReplica() ? Tier.REPLICA_WITH_ROOM : Tier.HEALTHY_FOLLOWER;
  }

  private static long getSuspicionAgeNanos(NodeLink link, long nowNanos) {
    long suspectedNanos = link.getSuspectedNanos().orElse(nowNanos - MAX_SUSPICION_NANOS);
    return Math.min(nowNanos - suspectedNanos, MAX_SUSPICION_NANOS);
  }
}
