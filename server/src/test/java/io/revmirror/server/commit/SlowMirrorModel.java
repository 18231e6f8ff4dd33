package io.revmirror.server.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * A queueing model of the fleet workload's row conflicts, in which a twentieth of the transactions
 * come from delayed mirrors. It has no CPU cost, and each transaction contends only on the hotter
 * of its two rows. It prints the table of journal/slow-lease-holders.md.
 *
 * <p>Usage: {@code java SlowMirrorModel.java HEALTHY_LATENCY_MS DELAY_MS...}
 */
final class SlowMirrorModel {
  private static final double RATE = 6000;
  private static final double MAX_KEY_RATE = 50;
  private static final int KEY_COUNT = 8_000_000;
  private static final double DURATION_MILLIS = 60_000;
  private static final double TIMEOUT_MILLIS = 9000;

  /** When the retry of a delayed mirror gets a retry lock. */
  private enum Policy {
    ALWAYS,
    IF_NOBODY_WAITS,
    QUARTER_OF_THE_TIME,
    NEVER,
    BUDGET,
    BUDGET_ONE_AT_A_TIME,
    BUDGET_WITH_RESERVE,
    BUDGET_OR_NEAR_TIMEOUT
  }

  private record Event(double timeMillis, Runnable action) {}

  private record Transaction(double startMillis, Key key, boolean isSlow) {}

  private static final class Key {
    final Queue<Transaction> waiters = new ArrayDeque<>();
    final List<Double> arrivalsMillis = new ArrayList<>();
    double changeMillis = Double.NEGATIVE_INFINITY;
    double cooldownEndMillis;
    boolean isLocked;
  }

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::timeMillis));
  private final Map<Integer, Key> keys = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Double> healthyMillis = new ArrayList<>();
  private final Policy policy;
  private final double latencyMillis;
  private final double delayMillis;
  private double nowMillis;
  private double slowRetryLockEndMillis;
  private long commitCount;
  private long nextRetryLockCommitCount;
  private int slowCount;
  private int slowCommitCount;
  private int slowAttemptCount;

  private SlowMirrorModel(Policy policy, double latencyMillis, double delayMillis) {
    this.policy = policy;
    this.latencyMillis = latencyMillis;
    this.delayMillis = delayMillis;
  }

  public static void main(String[] arguments) {
    for (Policy policy : Policy.values()) {
      System.out.print("| " + policy);
      for (String delay : List.of(arguments).subList(1, arguments.length)) {
        System.out.print(
            " | "
                + new SlowMirrorModel(
                        policy, Double.parseDouble(arguments[0]), Double.parseDouble(delay))
                    .runModel());
      }
      System.out.println(" |");
    }
  }

  private String runModel() {
    startTransaction();
    for (Event event = events.poll(); event != null; event = events.poll()) {
      nowMillis = event.timeMillis();
      event.action().run();
    }
    Collections.sort(healthyMillis);
    return "%.1f, %.1f%%, %.1f"
        .formatted(
            healthyMillis.get(healthyMillis.size() * 99 / 100),
            100.0 * slowCommitCount / slowCount,
            (double) slowAttemptCount / slowCount);
  }

  private void startTransaction() {
    int rank = Math.min(2 * sampleRank(), 2 * sampleRank() + 1); // Odd ranks are the second table.
    Transaction transaction =
        new Transaction(
            nowMillis, keys.computeIfAbsent(rank, _ -> new Key()), random.nextInt(20) == 0);
    slowCount += transaction.isSlow() ? 1 : 0;
    runWithoutRetryLock(transaction);
    if (nowMillis < DURATION_MILLIS) {
      scheduleEvent(random.nextExponential() * 1000 / RATE, this::startTransaction);
    }
  }

  /** Zipf with exponent 1, where the excess over {@code MAX_KEY_RATE} goes to a uniform key. */
  private int sampleRank() {
    double logRange = Math.log(2.0 * KEY_COUNT);
    int rank = (int) Math.round(Math.exp(random.nextDouble(logRange)) / 2);
    double keyRate = RATE * Math.log((rank + 0.5) / (rank - 0.5)) / logRange;
    return random.nextDouble(keyRate) < MAX_KEY_RATE ? rank : random.nextInt(KEY_COUNT);
  }

  private void runWithoutRetryLock(Transaction transaction) {
    double readMillis = nowMillis;
    Key key = transaction.key();
    scheduleEvent(
        beginAttempt(transaction),
        () -> {
          if (!key.isLocked && key.changeMillis <= readMillis) {
            commitTransaction(transaction);
            return;
          }
          if (!transaction.isSlow()) {
            key.arrivalsMillis.add(nowMillis);
          }
          key.waiters.add(transaction);
          promoteWaiters(key);
        });
  }

  private void promoteWaiters(Key key) {
    while (!key.isLocked && !key.waiters.isEmpty()) {
      Transaction waiter = key.waiters.remove();
      if (nowMillis - waiter.startMillis() > TIMEOUT_MILLIS && waiter.isSlow()) {
        continue;
      }
      if (!waiter.isSlow() || admitsWaiter(waiter)) {
        runWithRetryLock(waiter);
      } else {
        runWithoutRetryLock(waiter);
      }
    }
  }

  private boolean admitsWaiter(Transaction waiter) {
    return switch (policy) {
      case ALWAYS -> true;
      case IF_NOBODY_WAITS -> waiter.key().waiters.stream().allMatch(Transaction::isSlow);
      case QUARTER_OF_THE_TIME -> nowMillis >= waiter.key().cooldownEndMillis;
      case NEVER -> false;
      case BUDGET -> commitCount >= nextRetryLockCommitCount;
      case BUDGET_ONE_AT_A_TIME ->
          commitCount >= nextRetryLockCommitCount && nowMillis >= slowRetryLockEndMillis;
      case BUDGET_WITH_RESERVE ->
          nextRetryLockCommitCount - commitCount
              <= (nowMillis - waiter.startMillis() > 0.8 * TIMEOUT_MILLIS ? 64 * 256 : 0);
      case BUDGET_OR_NEAR_TIMEOUT ->
          commitCount >= nextRetryLockCommitCount
              || nowMillis - waiter.startMillis() > 0.8 * TIMEOUT_MILLIS;
    };
  }

  private void runWithRetryLock(Transaction holder) {
    Key key = holder.key();
    key.isLocked = true;
    key.arrivalsMillis.clear();
    double holdMillis = beginAttempt(holder);
    if (holder.isSlow()) {
      slowRetryLockEndMillis = nowMillis + holdMillis;
    }
    scheduleEvent(
        holdMillis,
        () -> {
          commitTransaction(holder);
          if (holder.isSlow()) {
            long delayedCount =
                key.arrivalsMillis.stream().filter(arrival -> nowMillis - arrival > 10).count();
            nextRetryLockCommitCount =
                Math.max(commitCount, nextRetryLockCommitCount) + 256 * delayedCount;
            key.cooldownEndMillis = nowMillis + 3 * holdMillis;
          }
          key.isLocked = false;
          promoteWaiters(key);
        });
  }

  /** Returns the duration of the attempt. */
  private double beginAttempt(Transaction transaction) {
    slowAttemptCount += transaction.isSlow() ? 1 : 0;
    return latencyMillis * Math.exp(0.2 * random.nextGaussian())
        + (transaction.isSlow() ? delayMillis : 0);
  }

  private void commitTransaction(Transaction transaction) {
    transaction.key().changeMillis = nowMillis;
    commitCount++;
    if (transaction.isSlow()) {
      slowCommitCount++;
    } else {
      healthyMillis.add(nowMillis - transaction.startMillis());
    }
  }

  private void scheduleEvent(double afterMillis, Runnable action) {
    events.add(new Event(nowMillis + afterMillis, action));
  }
}
