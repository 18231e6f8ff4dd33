package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedNetwork.Packet;
import io.revmirror.raft.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 3 has commits of a clone, whose cold start has used the original's next term. */
class DivergenceTest {
  private static final int CLONE_COMMIT_COUNT = 20;

  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final Cluster clone = cluster.createClone(2);

  @ParameterizedTest
  @CsvSource({"100, 1, 100", "0, 1, 100", "0, 40, 100", "100, 5, 0", "5, 5, 0", "5, 16, 0"})
  void nodeWithEntriesOfTheLeadersTermIsDivergent(
      int retainedCount, int newCommitCount, int leaderRetainedCount) {
    startOnClonedDisk(1, retainedCount, newCommitCount, leaderRetainedCount);
    assertNodeIsDivergent(cluster);
  }

  @ParameterizedTest
  @CsvSource({"100, 1, 100", "0, 1, 100", "0, 40, 100", "100, 5, 0", "5, 5, 0", "5, 16, 0"})
  void nodeWithEntriesOfAnEarlierTermIsDivergent(
      int retainedCount, int newCommitCount, int leaderRetainedCount) {
    startOnClonedDisk(2, retainedCount, newCommitCount, leaderRetainedCount);
    assertNodeIsDivergent(cluster);
  }

  /** Here the clone has the leader, and node 3 has the original's commits of an earlier term. */
  @ParameterizedTest
  @CsvSource({"100, 1, 100", "0, 1, 100", "0, 40, 100", "100, 5, 0", "5, 5, 0", "5, 16, 0"})
  void nodeWithCommitsThatALaterTermReplacedIsDivergent(
      int retainedCount, int newCommitCount, int leaderRetainedCount) {
    commitCommands(cluster, CLONE_COMMIT_COUNT);
    cluster.getDriver(3).compactLog(retainedCount);
    clone.transferLeadership(2);
    commitCommands(clone, newCommitCount);
    clone.getDriver(2).compactLog(leaderRetainedCount);
    clone.markDivergent(3);
    clone.getNode(3).copyHost(cluster.getNode(3));
    clone.getNode(3).start();

    assertNodeIsDivergent(clone);
  }

  @Test
  void nodeWhoseOwnCommitsNoCheckpointCoversIsDivergent() {
    commitCommands(cluster, CLONE_COMMIT_COUNT);
    clone.markDivergent(3);
    clone.transferLeadership(2);
    clone.getNode(3).replaceDisk(cluster.getNode(3).copyDisk());
    clone.getNode(3).start();

    assertNodeIsDivergent(clone);
  }

  @Test
  void verifiedNodeOfTheCloneConfirmsNoReadAndReportsItsHistory() {
    commitCommands(clone, CLONE_COMMIT_COUNT);
    clone.getDriver(3).compactLog(0);
    cluster.transferLeadership(2);
    commitCommands(cluster, 1);
    cluster.markDivergent(3);
    cluster.getNode(3).copyHost(clone.getNode(3));
    cluster.getNode(3).start();
    assertThat(cluster.getRaft(3).isVerified()).isTrue();

    assertNodeIsDivergent(cluster);
  }

  @Test
  void leaderThatRestartedAfterACheckpointStillRecognizesAShorterLog() {
    commitCommands(clone, 1);
    cluster.transferLeadership(2);
    commitCommands(cluster, 40);
    cluster.getNodes().forEach(node -> node.getDriver().compactLog(100));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    startNodeOnClonedDisk();

    assertNodeIsDivergent(cluster);
  }

  @Test
  void copyThatNeverRanRejoins() {
    cluster.getDriver(3).compactLog(0);
    var copy = cluster.getNode(3).copyDisk();
    commitCommands(cluster, CLONE_COMMIT_COUNT);

    cluster.getNode(3).replaceDisk(copy);
    cluster.getNode(3).start();
    commitCommands(cluster, 1);
    assertThat(cluster.getRaft(3).isVerified()).isTrue();
  }

  @Test
  void nodeThatHasALeaderIgnoresTheLeaderOfTheClone() {
    commitCommands(cluster, CLONE_COMMIT_COUNT);
    clone.transferLeadership(3);
    clone.getNetwork().holdPackets(packet -> packet.recipientId() == 2);
    long term = cluster.getRaft(2).getTerm();
    for (int count = 0; count < 100; count++) {
      clone.runFor(100);
      for (Packet packet : clone.getNetwork().takeHeldPackets()) {
        RaftMessage message = packet.message();
        if (message instanceof AppendRequest) {
          cluster.getRaft(2).onMessage(packet.senderId(), message);
        }
      }
      cluster.runFor(100);
    }

    assertThat(cluster.getRaft(2).getTerm()).isEqualTo(term);
    assertThat(cluster.getRaft(2).isVerified()).isTrue();
  }

  private void startOnClonedDisk(
      int termCount, int retainedCount, int newCommitCount, int leaderRetainedCount) {
    commitCommands(clone, CLONE_COMMIT_COUNT);
    clone.getDriver(3).compactLog(retainedCount);
    cluster.transferLeadership(2);
    assertThat(cluster.getRaft(2).getTerm()).isEqualTo(clone.getRaft(3).getTerm());
    commitCommands(cluster, newCommitCount);
    cluster.transferLeadership(termCount == 1 ? 2 : 1);
    cluster.waitForLeader().getDriver().compactLog(leaderRetainedCount);
    startNodeOnClonedDisk();
  }

  private void startNodeOnClonedDisk() {
    cluster.markDivergent(3);
    cluster.getNode(3).replaceDisk(clone.getNode(3).copyDisk());
    cluster.getNode(3).start();
  }

  private static void assertNodeIsDivergent(Cluster cluster) {
    cluster.getDriver(3).requestRead();
    cluster.runFor(5000);
    assertThat(cluster.getDriver(3).getLastReadIndex()).isNull();
    assertThat(cluster.getRaft(3).hasDivergentHistory()).isTrue();
    assertThat(cluster.getRaft(3).getStatus().diskState()).isEqualTo(DiskState.DAMAGED);
    cluster.commitCommand();

    cluster.getNode(3).crash();
    cluster.getNode(3).start();
    assertThat(cluster.getRaft(3).isVerified()).isFalse();
  }

  private static void commitCommands(Cluster target, int count) {
    for (int index = 0; index < count; index++) {
      target.commitCommand();
    }
    target.runFor(1000);
  }
}
