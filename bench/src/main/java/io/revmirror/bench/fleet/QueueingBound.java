package io.revmirror.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.system.Timing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Simulates the commit protocol on five nodes that take no time, with the measured round trips and
 * sync time. Transactions that change the same row still wait for each other. Conflicts on index
 * entries and with direct writers are left out, so the result is a lower bound on the latency.
 */
final class QueueingBound {
  private static final int TRANSACTION_COUNT = 100_000;
  private static final int FOLLOWER_COUNT = 4;
  private static final int MAJORITY_COUNT = 3;

  private static final class Row {
    final Queue<Transaction> waiters = new ArrayDeque<>(1);
    long visibleNanos;
  }

  private record Transaction(long startNanos, List<Row> rows) {}

  private record Event(long timeNanos, LongConsumer action) {}

  private final RandomGenerator random;
  private final long[] sortedRoundTripNanos;
  private final long syncNanos;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
  private final Latencies latencies = new Latencies();

  QueueingBound(RandomGenerator random, long[] roundTripNanos, long syncNanos) {
    this.random = random;
    this.sortedRoundTripNanos = Arrays.stream(roundTripNanos).sorted().toArray();
    this.syncNanos = syncNanos;
  }

  /** Runs once. {@code rowSampler} draws the distinct rows that a transaction reads and changes. */
  Latencies simulateLoad(double ratePerSecond, Supplier<List<Integer>> rowSampler) {
    Map<Integer, Row> rowsById = new HashMap<>();
    long startNanos = 0;
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      startNanos += 1 + (long) (random.nextExponential() * Timing.NANOS_PER_SECOND / ratePerSecond);
      Transaction transaction =
          new Transaction(
              startNanos,
              rowSampler.get().stream()
                  .map(id -> rowsById.computeIfAbsent(id, _ -> new Row()))
                  .toList());
      events.add(
          new Event(startNanos + sampleTripNanos(), now -> validateFirstAttempt(transaction, now)));
    }
    while (!events.isEmpty()) {
      Event event = events.remove();
      event.action().accept(event.timeNanos());
    }
    return latencies;
  }

  private void validateFirstAttempt(Transaction transaction, long nowNanos) {
    boolean hasConflict =
        transaction.rows().stream()
            .anyMatch(row -> row.visibleNanos > transaction.startNanos() || !row.waiters.isEmpty());
    transaction.rows().forEach(row -> row.waiters.add(transaction));
    if (hasConflict) {
      retryIfFirst(transaction, nowNanos);
    } else {
      commitTransaction(transaction, nowNanos);
    }
  }

  private void retryIfFirst(Transaction transaction, long nowNanos) {
    if (transaction.rows().stream().allMatch(row -> transaction.equals(row.waiters.peek()))) {
      long rerunNanos = nowNanos + sampleTripNanos();
      for (Row row : transaction.rows()) {
        rerunNanos = Math.max(rerunNanos, row.visibleNanos);
      }
      events.add(
          new Event(rerunNanos + sampleTripNanos(), now -> commitTransaction(transaction, now)));
    }
  }

  private void commitTransaction(Transaction transaction, long nowNanos) {
    long visibleNanos = nowNanos + sampleReplicationNanos() + sampleTripNanos();
    latencies.recordNanos(visibleNanos - transaction.startNanos());
    for (Row row : transaction.rows()) {
      row.visibleNanos = visibleNanos;
      row.waiters.remove();
    }
    transaction.rows().stream()
        .filter(row -> !row.waiters.isEmpty())
        .map(row -> requireNonNull(row.waiters.peek()))
        .distinct()
        .forEach(successor -> retryIfFirst(successor, nowNanos));
  }

  /** Returns the time until one follower has a batch and knows that a majority has synced it. */
  private long sampleReplicationNanos() {
    long arrivalNanos = sampleTripNanos();
    long[] noticeNanos = new long[1 + FOLLOWER_COUNT];
    noticeNanos[0] = sampleTripNanos();
    noticeNanos[1] = arrivalNanos;
    for (int index = 2; index < noticeNanos.length; index++) {
      noticeNanos[index] = sampleTripNanos() + sampleTripNanos();
    }
    Arrays.sort(noticeNanos);
    return Math.max(arrivalNanos, syncNanos + noticeNanos[MAJORITY_COUNT - 1]);
  }

  /** Draws a one-way delay. A round trip's excess over the median arose in one direction. */
  private long sampleTripNanos() {
    long medianNanos = sortedRoundTripNanos[sortedRoundTripNanos.length / 2];
    long sampleNanos = sortedRoundTripNanos[random.nextInt(sortedRoundTripNanos.length)];
    long excessNanos = Math.max(0, sampleNanos - medianNanos);
    return (sampleNanos - excessNanos) / 2 + (random.nextBoolean() ? excessNanos : 0);
  }
}
