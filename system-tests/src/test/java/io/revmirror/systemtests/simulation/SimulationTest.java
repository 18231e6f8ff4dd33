package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.systemtests.simulation.runtime.SimulationLog.Verbosity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs seeds on all cores. The system properties {@code simulation.firstSeed}, {@code
 * simulation.seedCount} and {@code simulation.verbosity} (EVENTS or FRAMES) select others than the
 * fixed ones, or replay one with its log.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);
  private static final Verbosity VERBOSITY =
      Verbosity.valueOf(System.getProperty("simulation.verbosity", "NONE"));

  @Test
  void keepsEveryGuaranteeUnderFaults() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    List<Simulation.Result> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runAndCount(seed, totals))
            .filter(result -> result.failure() != null)
            .toList();
    System.out.println(
        SEED_COUNT + " seeds, " + failures.size() + " failed: " + new TreeMap<>(totals));
    if (!failures.isEmpty()) {
      throw new AssertionError(
          "replay with -Dsimulation.seedCount=1 -Dsimulation.verbosity=EVENTS -Dsimulation.firstSeed="
              + failures.getFirst().seed(),
          failures.getFirst().failure());
    }
  }

  @Test
  void repeatsASeedExactly() {
    assertThat(computeFingerprints()).doesNotHaveDuplicates().isEqualTo(computeFingerprints());
  }

  private static List<Long> computeFingerprints() {
    return LongStream.range(0, 8)
        .parallel()
        .mapToObj(seed -> Simulation.runSeed(seed, Verbosity.NONE).fingerprint())
        .toList();
  }

  private static Simulation.Result runAndCount(long seed, Map<String, Long> totals) {
    Simulation.Result result = Simulation.runSeed(seed, VERBOSITY);
    result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (result.failure() != null) {
      System.out.println("seed " + seed + " failed: " + result.failure());
    }
    return result;
  }
}
