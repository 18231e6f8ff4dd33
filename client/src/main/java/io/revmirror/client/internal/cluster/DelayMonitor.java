package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.runtime.Cancellable;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the node that a client reads from with each other follower in turn, by sending a {@link
 * DelayProbe} to both at once. The results feed each link's {@link DelayScore}, and through it
 * {@link NodeRanking}. Loop-confined.
 *
 * <p>A round starts every second while the client reads, and in every slot of 100 ms while there is
 * doubt. Neither probe uses the connection of a stream, whose backlog may be the client's own
 * fault.
 */
public final class DelayMonitor {
  private static final int TICKS_PER_SLOT = 2;
  private static final int ROUTINE_INTERVAL_SLOTS = 10;
  private static final int RECOVERY_INTERVAL_SLOTS = 4;
  private static final int IDLE_TIMEOUT_SLOTS = 20;

  /** These span more than a second, and so reveal a node that stalls once a second. */
  private static final int TRIAL_ROUND_COUNT = 12;

  // Multiples of the median round trip.
  private static final int NOISE_FACTOR = 2;
  private static final int SLOW_READ_FACTOR = 4;

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final long seed;
  private final Supplier<Optional<NodeLink>> currentNode;

  /** The shorter round trip of each round. */
  private final RecentLatencies roundTrips = new RecentLatencies(15);

  private long tickCount;
  private long idleSlots = IDLE_TIMEOUT_SLOTS;
  private long slotsSinceRound;
  private boolean isRoundRequested;
  private @Nullable NodeLink trialNode;
  private int trialRoundCount;
  private int routineRoundCount;

  /** The peer of the last round with a clear winner, which further rounds confirm or refute. */
  private @Nullable NodeLink decisivePeer;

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
    context.checkLoopThread();
    idleSlots = 0;
    isRoundRequested |= latencyNanos > SLOW_READ_FACTOR * roundTrips.getMedianNanos();
  }

  public void requestRound() {
    context.checkLoopThread();
    isRoundRequested = true;
  }

  /** Returns the best follower other than the current node. */
  public Optional<NodeLink> findAlternative() {
    return streamAlternatives().findFirst();
  }

  /**
   * Returns the node to move to: any better one if the current node is slow, and otherwise a better
   * one that has passed its trial rounds.
   */
  public Optional<NodeLink> findReplacement() {
    boolean isCurrentSlow =
        currentNode.get().filter(link -> link.getDelayScore().isSlow()).isPresent();
    if (!isCurrentSlow && trialRoundCount < TRIAL_ROUND_COUNT) {
      return Optional.empty();
    }
    return findBetterNode()
        .filter(
            link ->
                isCurrentSlow || (link.equals(trialNode) && !link.getDelayScore().isUndecided()));
  }

  private Optional<NodeLink> findBetterNode() {
    return cluster.rankNodes(seed).stream()
        .findFirst()
        .filter(link -> isAlternative(link) && !link.getDelayScore().isSlow());
  }

  private Stream<NodeLink> streamAlternatives() {
    return cluster.rankNodes(seed).stream().filter(this::isAlternative);
  }

  private boolean isAlternative(NodeLink link) {
    return NodeRanking.isUsableFollower(link, context.getNanoTime())
        && link.getNodeId() != currentNode.get().map(NodeLink::getNodeId).orElse(0);
  }

  private long getNoiseNanos() {
    return NOISE_FACTOR * roundTrips.getMedianNanos();
  }

  private void onTick() {
    if (++tickCount % TICKS_PER_SLOT == 0
        && idleSlots++ < IDLE_TIMEOUT_SLOTS
        && cluster.getLeader() != null) {
      currentNode.get().ifPresent(this::startRoundIfDue);
    }
  }

  private void startRoundIfDue(NodeLink current) {
    NodeLink betterNode = findBetterNode().orElse(null);
    if (!Objects.equals(betterNode, trialNode)) {
      trialNode = betterNode;
      trialRoundCount = 0;
    }
    slotsSinceRound++;
    long slot = tickCount / TICKS_PER_SLOT;
    List<NodeLink> slowNodes = listAlternatives(/* isSlow= */ true);
    List<NodeLink> fastNodes = listAlternatives(/* isSlow= */ false);
    if (slot % RECOVERY_INTERVAL_SLOTS == 0 && !slowNodes.isEmpty()) {
      scheduleRound(
          current, slowNodes.get(Math.floorMod(slot / RECOVERY_INTERVAL_SLOTS, slowNodes.size())));
    } else if (trialNode != null) {
      continueTrial(trialNode, current.isLeader() ? fastNodes : List.of(current));
    } else if (decisivePeer != null
        && fastNodes.contains(decisivePeer)
        && (current.getDelayScore().isUndecided() || decisivePeer.getDelayScore().isUndecided())) {
      scheduleRound(current, decisivePeer);
    } else if ((isRoundRequested || slotsSinceRound >= ROUTINE_INTERVAL_SLOTS)
        && !fastNodes.isEmpty()) {
      isRoundRequested = false;
      slotsSinceRound = 0;
      scheduleRound(current, fastNodes.get(Math.floorMod(routineRoundCount++, fastNodes.size())));
    }
  }

  /**
   * The leader is no reference, since its probes take a round trip less. Without one, the trial
   * ends.
   */
  private void continueTrial(NodeLink candidate, List<NodeLink> references) {
    references.stream()
        .filter(link -> !link.equals(candidate))
        .findFirst()
        .ifPresentOrElse(
            reference -> scheduleRound(reference, candidate),
            () -> trialRoundCount = TRIAL_ROUND_COUNT);
  }

  private List<NodeLink> listAlternatives(boolean isSlow) {
    return streamAlternatives().filter(link -> link.getDelayScore().isSlow() == isSlow).toList();
  }

  /** The random delay keeps rounds out of phase with a node that stalls periodically. */
  private void scheduleRound(NodeLink current, NodeLink peer) {
    long delayNanos =
        context.getEnvironment().getRandom().nextLong(TICKS_PER_SLOT * ClientContext.TICK_NANOS);
    context
        .getLoop()
        .schedule(
            delayNanos,
            () -> {
              if (cluster.rankNodes(seed).containsAll(List.of(current, peer))) {
                Round round = new Round(peer);
                round.sendProbe(current, peer);
                round.sendProbe(peer, current);
              }
            });
  }

  /** One comparison. A failure counts as no answer, and a round without any answer is dropped. */
  private final class Round {
    private final long startNanos = context.getNanoTime();
    private final NodeLink peer;
    private @Nullable Cancellable cutoffTimer;
    private long winnerNanos;

    /** A timer after the first answer. If it is late, this process was stalled, not the loser. */
    private long stallCheckDueNanos;

    private OptionalLong stallCheckNanos = OptionalLong.empty();
    private boolean isFinished;

    Round(NodeLink peer) {
      this.peer = peer;
    }

    void sendProbe(NodeLink target, NodeLink other) {
      Futures.handleReply(
          target.getConnection().call(new DelayProbe(), DelayProbe.class, PROBE_TIMEOUT_NANOS),
          _ -> onAnswered(target, other),
          _ -> {});
    }

    private void onAnswered(NodeLink target, NodeLink other) {
      if (cutoffTimer != null) {
        cutoffTimer.cancel();
        finishRound(other, target);
        return;
      }
      winnerNanos = context.getNanoTime() - startNanos;
      roundTrips.addSample(winnerNanos);
      stallCheckDueNanos = context.getNanoTime() + getNoiseNanos();
      context
          .getLoop()
          .schedule(
              getNoiseNanos(), () -> stallCheckNanos = OptionalLong.of(context.getNanoTime()));
      long remainingNanos = DelayScore.getCutoffNanos(winnerNanos, getNoiseNanos()) - winnerNanos;
      cutoffTimer = context.getLoop().schedule(remainingNanos, () -> finishRound(target, other));
    }

    private void finishRound(NodeLink winner, NodeLink loser) {
      if (isFinished) {
        return;
      }
      isFinished = true;
      long nowNanos = context.getNanoTime();
      long stallNanos = Math.max(0, stallCheckNanos.orElse(nowNanos) - stallCheckDueNanos);
      long loserNanos = nowNanos - startNanos;
      if (stallNanos > loserNanos / 2) {
        return;
      }
      winner.getDelayScore().addComparison(winnerNanos, loserNanos, getNoiseNanos(), nowNanos);
      loser.getDelayScore().addComparison(loserNanos, winnerNanos, getNoiseNanos(), nowNanos);
      if (DelayScore.isClearlySlower(loserNanos, winnerNanos, getNoiseNanos())) {
        decisivePeer = peer;
      }
      if (peer.equals(trialNode)) {
        trialRoundCount++;
      }
    }
  }
}
