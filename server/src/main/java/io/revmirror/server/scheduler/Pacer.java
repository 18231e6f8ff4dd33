package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.server.validation.CostMeter;
import java.util.ArrayDeque;

/**
 * Congestion control for the replicas. Every change goes to every mirror, and a transaction is
 * visible only after all changes before it, so the leader must not commit faster than they apply.
 *
 * <p>There is one rate, in {@linkplain CostMeter cost} per time. It limits the cheap operations of
 * each client, and all expensive operations together. It falls while mirrors lag and rises while it
 * delays someone, which makes it max-min fair: a client that uses less is never delayed.
 */
public final class Pacer {
  private static final double MIN_RATE = 0.05;
  private static final double INITIAL_RATE = 0.33;
  private static final double MIN_RATE_INCREASE = 0.002;
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(40);
  private static final long IDLE_RESET_NANOS = SECONDS.toNanos(1);

  /** However mirrors lag, the active clients' cheap operations get equal parts of this rate. */
  private static final double GUARANTEED_RATE = 2;

  private static final int MIN_CLIENT_COUNT = 10;
  private static final long MAX_BURST_COST_NANOS = MILLISECONDS.toNanos(4);

  /** Unused time that carries over, so that a late timer does not lower the rate. */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(2);

  /** Bounds the expensive commits in replication and in the leader's engine. */
  private static final long MAX_UNPUBLISHED_COST_NANOS = MILLISECONDS.toNanos(14);

  private static final long TOLERATED_STALL_NANOS = MILLISECONDS.toNanos(4);

  /** Below the longest wait in a lane, so that a sequential writer is never refused. */
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(2);

  private record Commit(long revision, long costNanos) {}

  private final MirrorLagMonitor monitor;
  private final ArrayDeque<Commit> unpublishedCommits = new ArrayDeque<>();
  private long unpublishedCostNanos;
  private double rate = INITIAL_RATE;
  private long nextStartNanos;
  private long lastUseNanos;
  private long roundStartNanos;
  private boolean wasRateLimited;
  private boolean wasUsedInRound;
  private long cheapOperationCount;
  private double cheapOperationsPerNanosecond;

  public Pacer(MirrorLagMonitor monitor, long nowNanos) {
    this.monitor = monitor;
    nextStartNanos = nowNanos;
    lastUseNanos = nowNanos;
    roundStartNanos = nowNanos;
  }

  public void adjustRate(long nowNanos) {
    long elapsedNanos = nowNanos - roundStartNanos;
    if (elapsedNanos < ROUND_NANOS) {
      return;
    }
    boolean mayRise = wasRateLimited && wasUsedInRound;
    double factor =
        switch (monitor.endRound(nowNanos)) {
          case CONGESTED -> 0.8;
          case CLEAR -> mayRise ? Math.max(1.02, 1 + MIN_RATE_INCREASE / rate) : 1;
          case NO_REPORTS -> mayRise ? 1.2 : 1;
        };
    if (wasUsedInRound || wasRateLimited || factor < 1) {
      lastUseNanos = nowNanos;
    }
    rate =
        nowNanos - lastUseNanos > IDLE_RESET_NANOS
            ? INITIAL_RATE
            : Math.max(MIN_RATE, rate * factor);
    cheapOperationsPerNanosecond +=
        ((double) cheapOperationCount / elapsedNanos - cheapOperationsPerNanosecond) / 4;
    cheapOperationCount = 0;
    roundStartNanos = nowNanos;
    wasRateLimited = false;
    wasUsedInRound = false;
  }

  /**
   * Charges a cheap operation to the leaky bucket of its client, and returns the client's pause.
   */
  long chargeCheapOperation(Flow<?> flow, long costNanos, int clientCount, long nowNanos) {
    cheapOperationCount++;
    double guaranteedRate = GUARANTEED_RATE / Math.max(MIN_CLIENT_COUNT, clientCount);
    double clientRate = Math.max(rate, guaranteedRate);
    long debtNanos = flow.addDebt(costNanos, clientRate, nowNanos);
    if (debtNanos <= MAX_BURST_COST_NANOS) {
      return 0;
    }
    wasRateLimited = true;
    wasUsedInRound = true;
    // The bucket drains by more than its excess, so that not every operation needs a timer.
    long excessNanos = debtNanos - MAX_BURST_COST_NANOS + CostMeter.MAX_INLINE_NANOS;
    return Math.min(MAX_PAUSE_NANOS, (long) (excessNanos / clientRate));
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
    if (unpublishedCostNanos >= MAX_UNPUBLISHED_COST_NANOS) {
      return Long.MAX_VALUE;
    }
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    wasRateLimited |= delayNanos > 0;
    return delayNanos;
  }

  /** Records an expensive operation, after which the store is at {@code revision}. */
  void chargeExpensiveOperation(long revision, long costNanos, long startNanos) {
    unpublishedCommits.add(new Commit(revision, costNanos));
    unpublishedCostNanos += costNanos;
    long creditNanos = Math.min(startNanos - nextStartNanos, MAX_CREDIT_NANOS);
    nextStartNanos =
        startNanos - creditNanos + Math.min(MAX_PAUSE_NANOS, (long) (costNanos / rate));
    wasUsedInRound = true;
  }

  /**
   * Returns the pause for the client of an expensive operation. No transaction can overtake a
   * commit, so those that arrive during its {@code stallNanos} wait for up to that long. The client
   * waits as long as they may together.
   */
  long computePauseNanos(long stallNanos) {
    double excessNanos = (double) Math.max(0, stallNanos - TOLERATED_STALL_NANOS);
    return Math.min(
        MAX_PAUSE_NANOS, (long) (cheapOperationsPerNanosecond * excessNanos * excessNanos));
  }
}
