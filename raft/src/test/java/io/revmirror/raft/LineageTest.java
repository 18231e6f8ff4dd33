package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineageTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "4,true", "5,false", "5,true"})
  void rebootedFormerHostsFormNoSecondCluster(int voterCount, boolean copiesDisks) {
    Cluster moved = Cluster.createSettled(voterCount, 1);
    for (SimulatedNode node : moved.getNodes()) {
      node.powerOff();
      moved.runFor(2000);
      node.moveToNewHost(copiesDisks ? node.copyDisk() : new DiskImage());
      node.start();
      moved.waitForConvergence();
    }
    moved.getNodes().forEach(SimulatedNode::returnToFormerHost);
    moved.runFor(10);
    moved.getNodes().forEach(SimulatedNode::start);
    moved.runFor(10_000);

    assertThat(moved.findLeader()).isEmpty();
    assertThat(moved.getNodes().subList(0, voterCount - 1))
        .map(LineageTest::getDiskState)
        .containsOnly(DiskState.DAMAGED);
  }

  @Test
  void powerLossBeforeTheFirstEntryOfAColdStartSupersedesNoDisk() {
    cluster.getNetwork().dropPackets(packet -> packet.message() instanceof AppendRequest);
    cluster.getNodes().forEach(LineageTest::rebootNode);
    cluster.runUntil(() -> cluster.getRaft(1).isLeader());
    cluster.runFor(20);
    cluster.getNodes().forEach(LineageTest::rebootNode);
    cluster.getNetwork().clearFilters();

    assertThat(cluster.waitForLeader().getId()).isEqualTo(1);
  }

  @Test
  void leaderNamesNoIncarnationThatAPowerLossCouldErase() {
    long incarnation = cluster.getRaft(3).getIncarnation();
    cluster.getNode(3).setSyncMillis(1000);
    rebootNode(cluster.getNode(3));
    cluster.runFor(900);

    assertThat(cluster.getRaft(1).getMembership().getIncarnation(3)).isEqualTo(incarnation);
  }

  @Test
  void leaderWithoutAVerifiedMajorityNamesNoIncarnation() {
    long incarnation = cluster.getRaft(3).getIncarnation();
    cluster.getNode(2).crash();
    rebootNode(cluster.getNode(3));
    cluster.runFor(400);
    assertThat(cluster.getRaft(1).getMembership().getIncarnation(3)).isEqualTo(incarnation);

    long term = cluster.getRaft(1).getTerm();
    cluster.getNode(2).start();
    cluster.runUntil(() -> cluster.getRaft(3).isVerified());
    assertThat(cluster.getRaft(3).getTerm()).isEqualTo(term);
  }

  @Test
  void rebootLoopKeepsTheLoggedIncarnationInTheLineage() {
    cluster.getNode(1).powerOff();
    for (int count = 0; count < 100; count++) {
      cluster.getNodes().subList(1, 3).forEach(LineageTest::rebootNode);
      cluster.runFor(30);
    }
    cluster.getNode(1).start();
    cluster.waitForConvergence();

    assertThat(cluster.getNodes()).map(LineageTest::getDiskState).containsOnly(DiskState.VERIFIED);
  }

  @Test
  void rebootLoopAfterAnInterruptedColdStartSupersedesNoDisk() {
    cluster.getNetwork().dropPackets(packet -> packet.message() instanceof AppendRequest);
    cluster.getNodes().forEach(LineageTest::rebootNode);
    cluster.runUntil(() -> cluster.getRaft(1).isLeader());
    cluster.runFor(20);
    cluster.getNode(1).powerOff();
    for (int count = 0; count < 64; count++) {
      cluster.getNodes().subList(1, 3).forEach(LineageTest::rebootNode);
      cluster.runFor(30);
    }
    cluster.getNetwork().clearFilters();
    cluster.getNode(1).start();
    cluster.runFor(10_000);

    assertThat(cluster.findLeader()).isPresent();
  }

  @Test
  void onlyLogsThatAreAsCurrentSupersedeADisk() {
    RaftNode leader = cluster.getRaft(1);
    long otherIncarnation = leader.getIncarnation() + 1;
    IntStream.of(2, 3)
        .forEach(id -> leader.checkLineage(id, new LogPosition(1, 1), otherIncarnation));
    assertThat(leader.isLeader()).isTrue();

    cluster.getNetwork().isolateNode(1);
    LogPosition laterPosition = new LogPosition(1, leader.getTerm() + 1);
    IntStream.of(2, 3).forEach(id -> leader.checkLineage(id, laterPosition, otherIncarnation));
    assertThat(leader.isLeader()).isFalse();
    cluster.runFor(100);
    rebootNode(cluster.getNode(1));
    assertThat(getDiskState(cluster.getNode(1))).isEqualTo(DiskState.DAMAGED);
  }

  @Test
  void reportOfOneDivergentNodeDoesNotStopARunningMajority() {
    cluster.getNode(3).powerOff();
    long lastIndex = cluster.commitCommand();
    // The handshake of node 3 on a copied disk, whose longer log names the copy's incarnations.
    LogPosition divergentPosition = new LogPosition(lastIndex + 10, cluster.getRaft(1).getTerm());
    for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
      node.getRaft().checkLineage(3, divergentPosition, node.getRaft().getIncarnation() + 1);
    }
    cluster.runFor(10_000);

    assertThat(cluster.findLeader()).isPresent();
  }

  @Test
  void reportOfADisconnectedPeerDoesNotAddToThatOfAnother() {
    RaftNode leader = cluster.getRaft(1);
    for (int peerId = 2; peerId <= 3; peerId++) {
      leader.checkLineage(peerId, leader.getLastPosition(), leader.getIncarnation() + 1);
      leader.onPeerDisconnected(peerId);
    }

    assertThat(leader.isVerified()).isTrue();
  }

  private static DiskState getDiskState(SimulatedNode node) {
    return node.getRaft().getStatus().diskState();
  }

  private static void rebootNode(SimulatedNode node) {
    node.powerOff();
    node.start();
  }
}
