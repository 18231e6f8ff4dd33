package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.server.validation.CostMeter;
import java.util.ArrayDeque;

/**
 * The one rate of background traffic: expensive operations, and whatever a client commits beyond
 * its share of cheap ones. Every change goes to every mirror, and a transaction is visible only
 * after all changes before it, so that traffic delays ordinary commits.
 *
 * <p>The rate is in {@linkplain CostMeter cost} per time. It falls while ordinary commits are
 * delayed or mirrors lag, and otherwise rises while it holds something back. See
 * journal/background-rate.md.
 */
public final class Pacer {
  static final long ROUND_NANOS = MILLISECONDS.toNanos(50);

  private static final double MIN_RATE = 0.05;
  private static final double INITIAL_RATE = 0.2;
  private static final long IDLE_RESET_NANOS = SECONDS.toNanos(1);

  /** A delay that outlasts the lowest rate has another cause, so its baseline is measured again. */
  private static final long BASELINE_HOLD_NANOS = SECONDS.toNanos(1);

  /** Unused time that carries over, so that a late timer does not lower the rate. */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(2);

  /** Bounds the background commits in replication and in the leader's engine. */
  private static final long MAX_UNPUBLISHED_COST_NANOS = MILLISECONDS.toNanos(14);

  /**
   * No transaction overtakes a commit, so one beyond that bound stalls them all before any feedback
   * arrives. Its excess counts this many more times.
   */
  private static final int STALL_WEIGHT = 5;

  /** Below the longest wait in a queue, so that a sequential writer is never refused. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);

  private record Commit(long revision, long costNanos) {}

  private final MirrorLagMonitor mirrorLag;
  private final CommitDelayMonitor commitDelay = new CommitDelayMonitor();
  private final ArrayDeque<Commit> unpublishedCommits = new ArrayDeque<>();
  private long unpublishedCostNanos;
  private double rate = INITIAL_RATE;
  private long nextStartNanos;
  private long roundStartNanos;
  private long floorNanos;
  private boolean wasRateLimited;
  private boolean wasUsedInRound;

  public Pacer(MirrorLagMonitor mirrorLag, long nowNanos) {
    this.mirrorLag = mirrorLag;

    nextStartNanos = nowNanos - IDLE_RESET_NANOS;
    roundStartNanos = nowNanos;
    floorNanos = nextStartNanos;
  }

  public void adjustRate(long nowNanos) {
    if (nowNanos - roundStartNanos < ROUND_NANOS) {
      return;
    }
    boolean isIdle = nowNanos - nextStartNanos >= IDLE_RESET_NANOS;
    boolean isHeld = nowNanos - floorNanos < BASELINE_HOLD_NANOS;
    boolean delaysCommits = commitDelay.endRound(isIdle || isHeld, nowNanos);
    boolean mayRise = wasRateLimited && wasUsedInRound && !isHeld;
    double factor =
        switch (mirrorLag.endRound(nowNanos)) {
          case NEARLY_STALE -> 0.5;
          case CONGESTED -> 0.8;
          case CLEAR -> delaysCommits ? 0.92 : mayRise ? 1.04 : 1;
          case NO_REPORTS -> delaysCommits ? 0.92 : mayRise ? 1.2 : 1;
        };
    if (delaysCommits && !isHeld && rate == MIN_RATE) {
      floorNanos = nowNanos;
    }
    rate = isIdle ? INITIAL_RATE : Math.max(MIN_RATE, rate * factor);
    roundStartNanos = nowNanos;
    wasRateLimited = false;
    wasUsedInRound = false;
  }

  /**
   * Returns how long the next expensive operation has to wait, or the maximum if it waits for a
   * publication. Call it only if one is waiting.
   */
  long requestDelayNanos(long publishedRevision, long nowNanos) {
    while (!unpublishedCommits.isEmpty()
        && unpublishedCommits.getFirst().revision() <= publishedRevision) {
      unpublishedCostNanos -= unpublishedCommits.removeFirst().costNanos();
    }
    return unpublishedCostNanos >= MAX_UNPUBLISHED_COST_NANOS
        ? Long.MAX_VALUE
        : requestDelayNanos(nowNanos);
  }

  /** See {@link CommitDelayMonitor#recordLatency}. */
  void recordOrdinaryCommit(long clientId, long latencyNanos) {
    commitDelay.recordLatency(clientId, latencyNanos);
  }

  /** Returns how long background traffic has to wait for the rate. */
  long requestDelayNanos(long nowNanos) {
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    wasRateLimited |= delayNanos > 0;
    return delayNanos;
  }

  /** Records an expensive operation, after which the store is at {@code revision}. */
  void chargeExpensiveOperation(long revision, long costNanos, long startNanos) {
    unpublishedCommits.add(new Commit(revision, costNanos));
    unpublishedCostNanos += costNanos;
    long stallNanos =
        commitDelay.hasClients() ? Math.max(0, costNanos - MAX_UNPUBLISHED_COST_NANOS) : 0;
    chargeCost(costNanos + STALL_WEIGHT * stallNanos, startNanos);
  }

  void chargeCost(long costNanos, long startNanos) {
    long debtNanos = Math.max(nextStartNanos - startNanos, -MAX_CREDIT_NANOS);
    nextStartNanos = startNanos + Math.min(MAX_DELAY_NANOS, debtNanos + (long) (costNanos / rate));
    wasUsedInRound = true;
  }
}
