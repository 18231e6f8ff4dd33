package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A mirror that shares two processors with threads that never read, in simulated time. The fleet
 * commits 200 times a second, and each commit costs as much as 100 real ones.
 */
class StarvedMirrorTest {
  private static final long APPLY_NANOS = MICROSECONDS.toNanos(200);
  private static final int PROCESSOR_COUNT = 2;

  @AutoClose private final SimulatedFleet fleet;
  private long chargedRevision;

  StarvedMirrorTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 2, MILLISECONDS.toNanos(2));
  }

  @Test
  void mirrorServesWhileItsShareOfTheProcessorsSuffices() {
    assertThat(runBesideBusyThreads(16)).isEqualTo(MirrorState.READY);
  }

  @Test
  void mirrorServesBesideAnyNumberOfBusyThreads() {
    MirrorState state = runBesideBusyThreads(128);

    ExpectedFailure.assertFails(
        "but was: STALE", () -> assertThat(state).isEqualTo(MirrorState.READY));
  }

  /** Returns the state of the mirror after 10 s with a fair share of the processors. */
  private MirrorState runBesideBusyThreads(int threadCount) {
    SimulatedProcess process = new Machine("busy", fleet.scheduler, fleet.network).startProcess();
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(1);
    assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
    chargedRevision = mirror.getStatistics().revision();
    process.setAfterEachTask(
        () -> {
          long commitCount = mirror.getStatistics().revision() - chargedRevision;
          chargedRevision += commitCount;
          process.pauseFor(commitCount * APPLY_NANOS * (threadCount + 1) / PROCESSOR_COUNT);
        });
    fleet.runInterval(10);
    return mirror.getStatistics().state();
  }
}
