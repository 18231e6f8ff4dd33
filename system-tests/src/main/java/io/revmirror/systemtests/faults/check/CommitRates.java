package io.revmirror.systemtests.faults.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Measures the load that a run achieved, which may be far below the load that it offered. */
final class CommitRates {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private CommitRates() {}

  /** Counts the saved transactions in each second, and in the second before each fault. */
  static void addSamples(History history, Verdict verdict) {
    List<Event.Write> commits =
        history.getEvents(Event.Write.class).stream()
            .filter(write -> write.outcome() == Outcome.COMMITTED)
            .toList();
    commits.stream()
        .collect(Collectors.groupingBy(Event.Call::parseWorkerName, Collectors.counting()))
        .forEach((worker, count) -> verdict.addStatistic("transactions saved by " + worker, count));
    long[] endNanos = commits.stream().mapToLong(Event.Write::endNanos).sorted().toArray();
    if (endNanos.length == 0) {
      return;
    }
    for (long timeNanos = endNanos[0] + WINDOW_NANOS;
        timeNanos <= endNanos[endNanos.length - 1];
        timeNanos += WINDOW_NANOS) {
      verdict.addRateSample("every second", countWindowBefore(endNanos, timeNanos));
    }
    for (Event.FaultStart fault : history.getEvents(Event.FaultStart.class)) {
      verdict.addRateSample(
          "the second before a fault", countWindowBefore(endNanos, fault.timeNanos()));
    }
  }

  private static int countWindowBefore(long[] sortedNanos, long timeNanos) {
    return countBefore(sortedNanos, timeNanos) - countBefore(sortedNanos, timeNanos - WINDOW_NANOS);
  }

  private static int countBefore(long[] sortedNanos, long timeNanos) {
    int index = Arrays.binarySearch(sortedNanos, timeNanos);
    return index < 0 ? -index - 1 : index;
  }
}
