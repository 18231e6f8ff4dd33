package io.revmirror.bench.check;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and keeps the descriptions of the first few. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 10;

  /** A count of wrong answers, with descriptions of the first few. */
  public record Summary(long count, List<String> examples) {}

  private final List<String> examples = new ArrayList<>();
  private long count;

  public void addViolation(String description) {
    addSummary(new Summary(1, List.of(description)));
  }

  public synchronized void addSummary(Summary summary) {
    count += summary.count();
    summary.examples().stream().limit(MAX_EXAMPLE_COUNT - examples.size()).forEach(examples::add);
  }

  public synchronized Summary getSummary() {
    return new Summary(count, List.copyOf(examples));
  }
}
