package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.delay.PingTimer;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.runtime.Cancellable;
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
 *
 * <p>On a saturated host the doubt never ends, and probes and moves add to the load that causes it.
 * So both have a budget, which a single fault does not exhaust. A mirror that only reads has no
 * extra rounds, because no caller waits for its node. See journal/wide-fleet.md.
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

  /** Fills the windows at the start, and then again for each of two faults. */
  private static final int EXTRA_ROUND_BURST = 48;

  private static final long EXTRA_ROUND_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final int MOVE_BURST = 4;
  private static final long MOVE_INTERVAL_NANOS = SECONDS.toNanos(30);

  /** A return to a preferred node leaves this many moves for leaving slow ones. */
  private static final int RESERVED_MOVE_COUNT = 2;

  private static final class Round {
    final List<NodeLink> links;
    final long startNanos;
    final Map<NodeLink, Long> roundTripsNanos = new HashMap<>();

    /** Set by the first answer. */
    long endNanos;

    Cancellable endTimer = () -> {};

    Round(List<NodeLink> links, long startNanos) {
      this.links = links;
      this.startNanos = startNanos;
    }
  }

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final long seed;
  private final Supplier<Optional<NodeLink>> currentNode;
  private final TokenBucket extraRounds;
  private final TokenBucket moves;
  private boolean isRoundRequested;
  private boolean hasNewSamples;

  /**
   * Whether a caller has waited since the last extra round, or a replica or every node is
   * unmeasured.
   */
  private boolean isExtraRoundPermitted;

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
    extraRounds =
        new TokenBucket(EXTRA_ROUND_BURST, EXTRA_ROUND_INTERVAL_NANOS, context.getNanoTime());
    moves = new TokenBucket(MOVE_BURST, MOVE_INTERVAL_NANOS, context.getNanoTime());
    context.addComponent(this::onTick, () -> {});
  }

  /** Records how long a read or probe has taken so far. A slow one causes a round. */
  public void recordRead(long latencyNanos) {
    idleSlots = 0;
    if (latencyNanos > CUTOFF_FACTOR * medianNanos + TIMER_MARGIN_NANOS) {
      requestRound();
    }
  }

  /** Records that a caller waits for the node, which permits one extra round. */
  public void recordWait() {
    isExtraRoundPermitted = true;
  }

  public void requestRound() {
    context.checkLoopThread();
    isRoundRequested = true;
  }

  /** Returns the best follower other than the current node. */
  public Optional<NodeLink> findAlternative() {
    return listFollowers().stream().filter(link -> !isCurrent(link)).findFirst();
  }

  /**
   * Returns a follower that ranks above {@code current} and has been measured as fast, and charges
   * the move to the budget. Leaving the leader or a failing node is free; any other move is
   * considered once for each round.
   */
  public Optional<NodeLink> claimReplacement(NodeLink current) {
    long nowNanos = context.getNanoTime();
    boolean isFree = !NodeRanking.isUsableFollower(current, nowNanos);
    if (!isFree && !hasNewSamples) {
      return Optional.empty();
    }
    hasNewSamples = false;
    return listFollowers().stream()
        .takeWhile(link -> !isCurrent(link))
        .filter(link -> link.getRoundTrips().isFull() && !link.isSlow())
        .findFirst()
        .filter(
            link ->
                isFree
                    || moves.tryTakeToken(
                        NodeRanking.isInSameTier(link, current, nowNanos) ? RESERVED_MOVE_COUNT : 0,
                        nowNanos));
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
        && (--slotsUntilRound <= 0 || isRoundRequested)
        && (unansweredRound == null
            || context.hasPassed(unansweredRound.startNanos + MAX_ROUND_WAIT_NANOS))
        && cluster.getLeader() != null
        && currentNode.get().isPresent()
        && (slotsUntilRound <= 0 || tryClaimExtraRound())) {
      isRoundRequested = false;
      slotsUntilRound = ROUTINE_INTERVAL_SLOTS;
      long delayNanos = context.getEnvironment().getRandom().nextLong(ClientContext.TICK_NANOS);
      context.getLoop().schedule(delayNanos, this::startRound);
    }
  }

  private boolean tryClaimExtraRound() {
    if (!isExtraRoundPermitted || !extraRounds.tryTakeToken(0, context.getNanoTime())) {
      return false;
    }
    isExtraRoundPermitted = false;
    return true;
  }

  private void startRound() {
    Round round = new Round(listFollowers(), context.getNanoTime());
    unansweredRound = round.links.isEmpty() ? null : round;
    for (NodeLink link : round.links) {
      Futures.handleReply(
          link.getConnection().call(new DelayProbe(), DelayProbe.class, PROBE_TIMEOUT_NANOS),
          _ -> onAnswered(round, link),
          _ -> {});
    }
  }

  private void onAnswered(Round round, NodeLink link) {
    long roundTripNanos = context.getNanoTime() - round.startNanos;
    if (round.roundTripsNanos.isEmpty()) {
      unansweredRound = null;
      long waitNanos = CUTOFF_FACTOR * roundTripNanos + TIMER_MARGIN_NANOS;
      round.endNanos = context.getNanoTime() + waitNanos;
      round.endTimer = context.getLoop().schedule(waitNanos, () -> finishRound(round));
    }
    round.roundTripsNanos.put(link, roundTripNanos);
    if (round.roundTripsNanos.size() == round.links.size() && !context.hasPassed(round.endNanos)) {
      round.endTimer.cancel(); // Saves a wake-up.
      finishRound(round);
    }
  }

  private void finishRound(Round round) {
    if (context.hasPassed(round.endNanos + TIMER_MARGIN_NANOS)) {
      return; // This process was paused, perhaps between two answers.
    }
    hasNewSamples = true;
    for (NodeLink link : round.links) {
      link.getRoundTrips().addSample(round.roundTripsNanos.getOrDefault(link, UNANSWERED_NANOS));
      if (!link.getRoundTrips().isFull()
          || !(link.isSlow() || round.roundTripsNanos.containsKey(link))) {
        requestRound();
      }
      // Even a mirror that only reads should soon relieve the voters.
      isExtraRoundPermitted |= link.isReplica() && !link.getRoundTrips().isFull();
    }
    List<NodeLink> links =
        round.links.stream().filter(link -> link.getRoundTrips().isFull()).toList();
    isExtraRoundPermitted |= links.isEmpty();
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
