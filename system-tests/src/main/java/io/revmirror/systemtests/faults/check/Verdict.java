package io.revmirror.systemtests.faults.check;

import io.revmirror.systemtests.faults.history.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The number of checks and violations of each promise, and statistics. Not thread-safe. */
public final class Verdict {
  private static final int MAX_EXAMPLES_PER_PROMISE = 5;
  private static final int MAX_EXAMPLE_LENGTH = 1500;

  private final Map<Promise, Long> checkCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<String, Long> statistics = new TreeMap<>();
  private final Map<String, List<Integer>> rateSamples = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private final Set<String> defects = new TreeSet<>();

  public boolean isClean() {
    return violationCounts.isEmpty() && defects.isEmpty();
  }

  public long getCheckCount(Promise promise) {
    return checkCounts.getOrDefault(promise, 0L);
  }

  public Set<Promise> getViolatedPromises() {
    return Set.copyOf(violationCounts.keySet());
  }

  public long getStatistic(String name) {
    return statistics.getOrDefault(name, 0L);
  }

  public void addStatistic(String name, long count) {
    statistics.merge(name, count, Long::sum);
  }

  /** Adds the number of transactions that were saved in one second of the type {@code name}. */
  void addRateSample(String name, int commitCount) {
    rateSamples.computeIfAbsent(name, _ -> new ArrayList<>()).add(commitCount);
  }

  /** Counts one check, and a violation with its {@code evidence} unless {@code isSatisfied}. */
  void recordCheck(Promise promise, boolean isSatisfied, String violation, Object... evidence) {
    checkCounts.merge(promise, 1L, Long::sum);
    if (!isSatisfied && violationCounts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
      String example = promise + ": " + violation + ": " + Arrays.toString(evidence);
      examples.add(example.substring(0, Math.min(example.length(), MAX_EXAMPLE_LENGTH)));
    }
  }

  void recordDefect(Event.Defect defect) {
    defects.add(defect.process() + ": " + defect.description());
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    statistics.forEach((name, count) -> text.append("%-52s %,12d%n".formatted(name, count)));
    text.append(
        "%n%-26s %12s %12s %12s %12s%n"
            .formatted("transactions saved in", "mean", "median", "p90", "maximum"));
    rateSamples.forEach((name, samples) -> text.append(formatRates(name, samples)));
    text.append("%n%-26s %12s %12s%n".formatted("promise", "checks", "violations"));
    for (Promise promise : Promise.values()) {
      text.append(
          "%-26s %,12d %,12d%n"
              .formatted(
                  promise, getCheckCount(promise), violationCounts.getOrDefault(promise, 0L)));
    }
    examples.forEach(example -> text.append("VIOLATION ").append(example).append('\n'));
    defects.stream()
        .limit(20)
        .forEach(defect -> text.append("DEFECT ").append(defect).append('\n'));
    return text.append(isClean() ? "PASSED" : "FAILED").toString();
  }

  private static String formatRates(String name, List<Integer> samples) {
    List<Integer> sorted = samples.stream().sorted().toList();
    long mean = sorted.stream().mapToLong(Integer::longValue).sum() / sorted.size();
    return "%-26s %,12d %,12d %,12d %,12d%n"
        .formatted(
            name,
            mean,
            sorted.get(sorted.size() / 2),
            sorted.get(sorted.size() * 9 / 10),
            sorted.getLast());
  }
}
