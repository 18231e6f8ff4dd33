package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.revmirror.client.internal.ClientContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Tells near nodes from distant ones in a cluster with replicas, and parks the links to the
 * replicas that the client does not need. Loop-confined.
 *
 * <p>A client stays connected to every voter, any of which may become the leader, and to near
 * replicas in an order of its own until two of them are usable. It connects to the others only to
 * measure them, and for barriers.
 */
final class ReplicaSelector {
  private static final int USABLE_REPLICA_COUNT = 2;

  /** Above the round trip between the zones of one region. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(3);

  /** A client that has run one barrier usually runs more. */
  private static final long BARRIER_RETENTION_NANOS = MINUTES.toNanos(10);

  private final ClientContext context;
  private long seed;
  private long nextParkingNanos;

  ReplicaSelector(ClientContext context) {
    this.context = context;
    nextParkingNanos = context.getNanoTime();
  }

  /** Keeps all {@code links} connected for a while. */
  void suspendParking(Collection<NodeLink> links) {
    nextParkingNanos = context.getNanoTime() + BARRIER_RETENTION_NANOS;
    links.forEach(NodeLink::markNeeded);
  }

  /**
   * Measures {@code connectedLinks}, and updates {@link NodeLink#isDistant}. A parked replica
   * counts with its last distance, so it becomes near when the nearer nodes fail.
   */
  void updateDistances(List<NodeLink> allLinks, List<NodeLink> connectedLinks) {
    connectedLinks.forEach(link -> link.getDistance().probeIfDue(link.getConnection()));
    long nearestNanos = LinkDistance.UNKNOWN_NANOS;
    if (connectedLinks.stream().noneMatch(link -> isWorking(link, connectedLinks))) {
      return; // An election does not bring distant replicas nearer.
    }
    for (NodeLink link : allLinks) {
      if (link.isParked() || isWorking(link, connectedLinks)) {
        nearestNanos = Math.min(nearestNanos, link.getDistance().getNanos());
      }
    }
    for (NodeLink link : allLinks) {
      long excessNanos = link.getDistance().getNanos() - nearestNanos;
      link.setDistant(excessNanos > nearestNanos / 2 + MARGIN_NANOS);
    }
  }

  /**
   * Call it in each tick. {@code replicaLinks} are those that the application did not configure.
   */
  void parkUnneededLinks(List<NodeLink> replicaLinks, List<NodeLink> connectedLinks) {
    while (seed == 0) {
      seed = context.getEnvironment().getRandom().nextLong();
    }
    int usableCount = 0;
    for (NodeLink link :
        replicaLinks.stream()
            .sorted(Comparator.comparingLong(link -> NodeRanking.hashNode(seed, link)))
            .toList()) {
      boolean isSelected = !link.isDistant() && usableCount < USABLE_REPLICA_COUNT;
      if (isSelected || link.getDistance().isOutdated() || !context.hasPassed(nextParkingNanos)) {
        link.markNeeded();
      } else {
        link.parkIfIdle();
      }
      if (isSelected
          && isWorking(link, connectedLinks)
          && !link.isSlow()
          && link.getDistance().hasRoom()) {
        usableCount++;
      }
    }
  }

  private boolean isWorking(NodeLink link, List<NodeLink> connectedLinks) {
    return connectedLinks.contains(link) && !NodeRanking.isFailing(link, context.getNanoTime());
  }
}
