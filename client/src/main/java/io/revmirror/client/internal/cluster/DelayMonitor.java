package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.delay.PingTimer;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.read.DelayProbe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slow followers for {@link NodeRanking}, by sending a {@link DelayProbe} to all of them
 * at once. What delays them all, such as a slow leader or a pause of this process, makes none slow.
 * Loop-confined.
 *
 * <p>A round starts every second while the client reads, and in every slot of 100 ms while there is
 * doubt. No probe uses the connection of a stream, whose backlog may be the client's own fault.
 */
public final class DelayMonitor {
  private static final int TICKS_PER_SLOT = 2;
  private static final int ROUTINE_INTERVAL_SLOTS = 10;
  private static final int IDLE_TIMEOUT_SLOTS = 20;
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(1);
  private static final long TIMER_MARGIN_NANOS = MILLISECONDS.toNanos(5);
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long MAX_ROUND_WAIT_NANOS = SECONDS.toNanos(1);
  private static final long UNANSWERED_NANOS = PingTimer.MAX_NANOS;

  /** After the first answer, a round waits this many times as long for the others. */
  private static final int CUTOFF_FACTOR = 3;

  private record Round(
      List<NodeLink> links, long startNanos, Map<NodeLink, Long> roundTripsNanos) {}

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final long seed;
  private final Supplier<Optional<NodeLink>> currentNode;
  private long tickCount;
  private long idleSlots = IDLE_TIMEOUT_SLOTS;
  private long slotsUntilRound;

  /** While no follower answers, as without a leader, further rounds would only queue on all. */
  private @Nullable Round unansweredRound;

  /** Of the fastest follower. */
  private long medianNanos;

  /**
   * {@code seed} selects the client's order of nodes, and {@code currentNode} returns the one in
   * use.
   */
  public DelayMonitor(
      ClientContext context,
      ClusterConnections cluster,
      long seed,
      Supplier<Optional<NodeLink>> currentNode) {
    this.context = context;
    this.cluster = cluster;
    this.seed = seed;
    this.currentNode = currentNode;
    context.addComponent(this::onTick, () -> {});
  }

  /** Records how long a read or probe has taken so far. A slow one causes a round. */
  public void recordRead(long latencyNanos) {
    idleSlots = 0;
    if (latencyNanos > CUTOFF_FACTOR * medianNanos + TIMER_MARGIN_NANOS) {
      requestRound();
    }
  }

  public void requestRound() {
    context.checkLoopThread();
    slotsUntilRound = 0;
  }

  /** Returns the best follower other than the current node. */
  public Optional<NodeLink> findAlternative() {
    return listFollowers().stream().filter(link -> !isCurrent(link)).findFirst();
  }

  /** Returns a follower that ranks above the current node and has been measured as fast. */
  public Optional<NodeLink> findReplacement() {
    return listFollowers().stream()
        .takeWhile(link -> !isCurrent(link))
        .filter(link -> link.getRoundTrips().isFull() && !link.isSlow())
        .findFirst();
  }

  private List<NodeLink> listFollowers() {
    return cluster.rankNodes(seed).stream()
        .filter(link -> NodeRanking.isUsableFollower(link, context.getNanoTime()))
        .toList();
  }

  private boolean isCurrent(NodeLink link) {
    return link.getNodeId() == currentNode.get().map(NodeLink::getNodeId).orElse(0);
  }

  /** The random delay keeps rounds out of phase with a node that stalls periodically. */
  private void onTick() {
    if (++tickCount % TICKS_PER_SLOT == 0
        && idleSlots++ < IDLE_TIMEOUT_SLOTS
        && --slotsUntilRound <= 0
        && (unansweredRound == null
            || context.hasPassed(unansweredRound.startNanos() + MAX_ROUND_WAIT_NANOS))
        && cluster.getLeader() != null
        && currentNode.get().isPresent()) {
      slotsUntilRound = ROUTINE_INTERVAL_SLOTS;
      long delayNanos = context.getEnvironment().getRandom().nextLong(ClientContext.TICK_NANOS);
      context.getLoop().schedule(delayNanos, this::startRound);
    }
  }

  private void startRound() {
    Round round = new Round(listFollowers(), context.getNanoTime(), new HashMap<>());
    unansweredRound = round.links().isEmpty() ? null : round;
    for (NodeLink link : round.links()) {
      Futures.handleReply(
          link.getConnection().call(new DelayProbe(), DelayProbe.class, PROBE_TIMEOUT_NANOS),
          _ -> onAnswered(round, link),
          _ -> {});
    }
  }

  private void onAnswered(Round round, NodeLink link) {
    long roundTripNanos = context.getNanoTime() - round.startNanos();
    if (round.roundTripsNanos().isEmpty()) {
      unansweredRound = null;
      long waitNanos = CUTOFF_FACTOR * roundTripNanos + TIMER_MARGIN_NANOS;
      long endNanos = context.getNanoTime() + waitNanos;
      context.getLoop().schedule(waitNanos, () -> finishRound(round, endNanos));
    }
    round.roundTripsNanos().put(link, roundTripNanos);
  }

  private void finishRound(Round round, long endNanos) {
    if (context.hasPassed(endNanos + TIMER_MARGIN_NANOS)) {
      return; // This process was paused, perhaps between two answers.
    }
    for (NodeLink link : round.links()) {
      link.getRoundTrips().addSample(round.roundTripsNanos().getOrDefault(link, UNANSWERED_NANOS));
      if (!link.getRoundTrips().isFull()
          || !(link.isSlow() || round.roundTripsNanos().containsKey(link))) {
        requestRound();
      }
    }
    List<NodeLink> links =
        round.links().stream().filter(link -> link.getRoundTrips().isFull()).toList();
    medianNanos = getLeastNanos(links, 50);
    long tailNanos = getLeastNanos(links, 80);
    for (NodeLink link : links) {
      // The higher percentiles for a slow node keep it from flapping.
      RecentLatencies own = link.getRoundTrips();
      link.setSlow(
          own.getPercentileNanos(link.isSlow() ? 75 : 50) > medianNanos * 3 / 2 + MARGIN_NANOS
              || own.getPercentileNanos(link.isSlow() ? 90 : 80)
                  > CUTOFF_FACTOR * tailNanos + TIMER_MARGIN_NANOS);
    }
  }

  private static long getLeastNanos(List<NodeLink> links, int percent) {
    return links.stream()
        .mapToLong(link -> link.getRoundTrips().getPercentileNanos(percent))
        .min()
        .orElse(0);
  }
}
