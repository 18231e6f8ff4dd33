package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.VouchedLog;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 3 has applied commits that a vouch without it loses. */
class AbandonedHistoryTest {
  private static final int LOST_COMMIT_COUNT = 20;

  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final DiskImage oldDisk = cluster.getNode(1).copyDisk();

  @ParameterizedTest
  @CsvSource({"100, 1, 100", "0, 1, 100", "0, 40, 100", "100, 5, 0", "5, 5, 0", "5, 16, 0"})
  void restartedNodeConfirmsNoReadAndReportsItsHistory(
      int retainedCount, int newCommitCount, int leaderRetainedCount) {
    commitCommands(LOST_COMMIT_COUNT);
    cluster.getDriver(3).compactLog(retainedCount);
    cluster.getNode(3).crash();
    vouchForOldDisk();
    commitCommands(newCommitCount);
    cluster.waitForLeader().getDriver().compactLog(leaderRetainedCount);

    cluster.getNode(3).start();
    assertRefusesReads();

    cluster.getNode(3).crash();
    cluster.getNode(3).start();
    assertThat(cluster.getRaft(3).isVerified()).isFalse();
  }

  @Test
  void partitionedNodeConfirmsNoReadAndReportsItsHistory() {
    commitCommands(LOST_COMMIT_COUNT);
    cluster.getNetwork().isolateNode(3);
    vouchForOldDisk();
    commitCommands(1);

    cluster.getNetwork().clearFilters();
    assertRefusesReads();
  }

  @Test
  void absentNodeThatAppliedNoLostCommitRejoins() {
    cluster.getDriver(3).compactLog(0);
    cluster.getNode(3).crash();
    commitCommands(LOST_COMMIT_COUNT);
    vouchForOldDisk();

    cluster.getNode(3).start();
    commitCommands(1);
    assertThat(cluster.getRaft(3).isVerified()).isTrue();
    assertThat(cluster.getRaft(3).hasDivergentHistory()).isFalse();
  }

  private void assertRefusesReads() {
    cluster.getDriver(3).requestRead();
    cluster.runFor(5000);
    assertThat(cluster.getDriver(3).getLastReadIndex()).isNull();
    assertThat(cluster.getRaft(3).hasDivergentHistory()).isTrue();
    assertThat(cluster.getRaft(3).getStatus().diskState()).isEqualTo(DiskState.DAMAGED);
    cluster.commitCommand();
  }

  private void commitCommands(int count) {
    for (int index = 0; index < count; index++) {
      cluster.commitCommand();
    }
    cluster.runFor(1000);
  }

  private void vouchForOldDisk() {
    List.of(1, 2).forEach(id -> cluster.getNode(id).powerOff());
    cluster.runFor(1000);
    cluster.acceptAbandonedHistory();
    for (int id : List.of(1, 2)) {
      cluster.getNode(id).replaceDisk(id == 1 ? oldDisk : new DiskImage());
      cluster.getNode(id).start();
      cluster.getRaft(id).vouch(List.of(3), 0, VouchedLog.NONE);
    }
    cluster.waitForLeader();
  }
}
