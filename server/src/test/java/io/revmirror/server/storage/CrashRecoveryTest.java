package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.Marker;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.Scheduler.TaskDelays;
import io.revmirror.testkit.SimulatedNetwork;
import java.io.IOException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops a node at every disk operation of a workload with appends, truncations, checkpoints,
 * compaction and a snapshot install, and again at a random operation of its recovery.
 */
class CrashRecoveryTest {
  private static final int SOURCE_REVISION = 55;

  enum Crash {
    PROCESS_CRASH,
    POWER_LOSS,
    /** Recovery reports page-cache content as durable, so it must have synced it. */
    PROCESS_CRASH_THEN_POWER_LOSS
  }

  private final TestHistory history = new TestHistory(600);

  @ParameterizedTest
  @EnumSource
  void keepsAcknowledgedWritesAfterCrashAtEveryOperation(Crash crash) throws IOException {
    int operationCount = 0;
    while (runWithCrash(crash, operationCount)) {
      operationCount++;
    }
    assertThat(operationCount).isGreaterThan(200);
  }

  /** Returns false if the workload ended before the crash. */
  private boolean runWithCrash(Crash crash, int operationCount) throws IOException {
    Scheduler scheduler = new Scheduler(operationCount, TaskDelays.NEGLIGIBLE);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, TestNode.ROUND_TRIP_NANOS);
    try (TestNode source = new TestNode(2, scheduler, network, history, TestNode.SMALL_CONFIG);
        TestNode node = new TestNode(1, scheduler, network, history, TestNode.SMALL_CONFIG)) {
      source.commitThrough(SOURCE_REVISION);
      source.writeCheckpoint(false);
      node.disk.failAfterOperations(operationCount);
      runIgnoringDiskFailure(() -> runWorkload(node, source));
      boolean hasCrashed = node.disk.hasFailedOperation();

      stopNode(node, crash == Crash.POWER_LOSS);
      node.disk.failAfterOperations(scheduler.getRandom().nextInt(8));
      runIgnoringDiskFailure(node::start);
      stopNode(node, crash == Crash.POWER_LOSS);
      node.start();
      if (crash == Crash.PROCESS_CRASH_THEN_POWER_LOSS) {
        node.acknowledged =
            new Marker(
                1, node.recovered.hardState().term(), 0, node.recovered.log().getLastPosition());
        stopNode(node, true);
        node.start();
      }
      verifyRecovery(node, crash, scheduler);
      return hasCrashed;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(crash + " after operation (and with seed) " + operationCount, e);
    }
  }

  private void runWorkload(TestNode node, TestNode source) {
    for (int termStart = 10; termStart <= 30; termStart += TestHistory.ENTRIES_PER_TERM) {
      node.commitThrough(termStart - 1);
      node.writeEntry(history.createUncommittedEntry(termStart));
      node.commitThrough(termStart + 3);
      node.writeCheckpoint(termStart == 20);
    }
    node.installCheckpointOf(source);
    node.commitThrough(SOURCE_REVISION + 3);
    node.writeCheckpoint(true);
  }

  private void verifyRecovery(TestNode node, Crash crash, Scheduler scheduler) {
    HardState hardState = node.recovered.hardState();
    LogPosition lastPosition = node.recovered.log().getLastPosition();
    assertThat(node.acknowledged.isReachedBy(hardState, lastPosition))
        .as("%s is reached by %s and %s", node.acknowledged, hardState, lastPosition)
        .isTrue();
    if (crash == Crash.PROCESS_CRASH && node.acknowledged.lastPosition().index() > 1) {
      assertThat(node.recovered.marker().lastPosition())
          .isGreaterThanOrEqualTo(node.acknowledged.lastPosition());
      assertThat(node.recovered.marker().isReachedBy(hardState, lastPosition)).isTrue();
    }
    assertThat(node.computeDigest()).isEqualTo(history.computeDigest(node.getRevision()));
    for (long index = node.getRevision() + 1; index <= lastPosition.index(); index++) {
      LogEntry entry =
          scheduler.runUntilDone(node.storage.readLog(new LogRead(1, index, index, 1))).getFirst();
      boolean isCommitted =
          index < lastPosition.index() || lastPosition.equals(TestHistory.getPosition(index));
      LogEntry expected =
          isCommitted ? history.getEntry(index) : history.createUncommittedEntry(index);
      assertThat(entry.getPosition()).isEqualTo(expected.getPosition());
      assertThat(entry.payload()).isEqualTo(expected.payload());
      node.applyThrough(isCommitted ? index : index - 1);
    }
    assertThat(node.scanHistory())
        .isEqualTo(
            history.getBatches(node.storage.getFeed().getStoredRevision(), node.getRevision()));
  }

  private static void stopNode(TestNode node, boolean losesPower) {
    node.close();
    if (losesPower) {
      node.disk.losePower();
    }
  }

  private static void runIgnoringDiskFailure(ThrowingCallable action) {
    Throwable error = catchThrowable(action);
    if (error != null) {
      assertThat(error).hasMessageContaining("simulated I/O error");
    }
  }
}
