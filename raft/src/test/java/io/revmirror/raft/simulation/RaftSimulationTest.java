package io.revmirror.raft.simulation;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs seeded simulations. Select them with {@code -Draft.firstSeed} and {@code -Draft.seedCount}.
 */
class RaftSimulationTest {
  @Test
  void keepsInvariantsUnderRandomFaults() {
    runSeeds(seed -> new RandomRun(seed).run());
  }

  @Test
  void keepsInvariantsUnderFaultsDuringElections() {
    runSeeds(seed -> new RandomRun(seed).enableFaultsAfterVotes().run());
  }

  @Test
  void keepsInvariantsWhenFoundersReturnAfterAGrowth() {
    runSeeds(seed -> RandomRun.createWithReturningFounders(seed).run());
  }

  @Test
  void keepsInvariantsWithReplicas() {
    runSeeds(seed -> new RandomRun(seed).enableReplicas().run());
  }

  @Test
  void keepsItsHistoryBesideDisksOfAClone() {
    runSeeds(seed -> new ClonedDiskRun(seed).run());
  }

  private static void runSeeds(Consumer<Long> simulation) {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 500))
        .parallel()
        .forEach(seed -> runSeed(simulation, seed));
  }

  private static void runSeed(Consumer<Long> simulation, long seed) {
    try {
      simulation.accept(seed);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + " failed: " + e.getMessage(), e);
    }
  }
}
