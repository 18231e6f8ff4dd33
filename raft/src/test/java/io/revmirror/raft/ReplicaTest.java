package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);

  @Test
  void replicaAppliesCommitsAndServesReads() {
    SimulatedNode replica = cluster.addReplica();
    long index = cluster.commitCommand();
    replica.getDriver().requestRead();
    cluster.runUntil(() -> replica.getDriver().getLastReadIndex() != null);

    assertThat(replica.getDriver().getLastReadIndex().index()).isGreaterThanOrEqualTo(index);
    assertThat(replica.getRaft().getStatus().role()).isEqualTo(RaftStatus.Role.REPLICA);
  }

  @Test
  void replicaCannotBePromotedAndLeavesRoomForALearner() {
    cluster.addReplica();
    assertThatThrownBy(() -> cluster.getRaft(1).promoteLearner(4))
        .hasMessage("node 4 is a replica and cannot vote");
    assertThat(cluster.addVoter().getRaft().getMembership().countVoters(_ -> true)).isEqualTo(4);
  }

  @Test
  void seventeenthReplicaIsRefused() {
    for (int count = 0; count < 16; count++) {
      cluster.addReplica();
    }
    assertThatThrownBy(() -> cluster.getRaft(1).addReplica(20, "node-20"))
        .hasMessageContaining("may have 16 replicas");
  }

  @Test
  void stoppedReplicasCostNoToleratedFailure() {
    addStoppedReplicas();
    cluster.getNodes().forEach(SimulatedNode::crash);
    List.of(2, 3).forEach(id -> cluster.getNode(id).start());
    cluster.runFor(300);
    assertThat(cluster.findLeader()).isPresent();
  }

  @Test
  void coldStartNeedsNoReplica() {
    addStoppedReplicas();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    List.of(1, 2, 3).forEach(id -> cluster.getNode(id).start());
    cluster.commitCommand();

    cluster.getNode(4).start();
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(4).getStatus().role()).isEqualTo(RaftStatus.Role.REPLICA);
  }

  @Test
  void replicasDoNotReplaceAMajority() {
    cluster.addReplica();
    cluster.addReplica();
    List.of(2, 3).forEach(id -> cluster.getNode(id).crash());
    long index = cluster.getDriver(1).proposeCommand();
    cluster.runFor(5000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getRaft(4).getDurableIndex()).isEqualTo(index);
    assertThat(cluster.getDriver(4).getAppliedIndex()).isLessThan(index);
  }

  @Test
  void isolatedReplicaNamesNoLeaderConfirmsNoReadAndDoesNotCampaign() {
    SimulatedNode replica = cluster.addReplica();
    List<VoteRequest> requests = new ArrayList<>();
    cluster
        .getNetwork()
        .dropPackets(
            packet -> {
              if (packet.message() instanceof VoteRequest request) {
                requests.add(request);
              }
              return packet.involves(4);
            });
    replica.getDriver().requestRead();
    cluster.runFor(5000);

    assertThat(replica.getRaft().getLeaderId()).isEqualTo(Member.NONE);
    assertThat(replica.getDriver().getLastReadIndex()).isNull();
    assertThat(requests).isEmpty();
  }

  @Test
  void replicaWithAnEmptyDiskIsRecoveringUntilItHasCaughtUp() {
    SimulatedNode replica = cluster.addReplica();
    replica.replaceDisk(new DiskImage());
    replica.start();
    assertThat(replica.getRaft().isVerified()).isFalse();
    cluster.waitForConvergence();
    assertThat(replica.getRaft().getStatus().role()).isEqualTo(RaftStatus.Role.REPLICA);
  }

  @Test
  void reportsOfReplicasSupersedeNoDisk() {
    cluster.addReplica();
    cluster.addReplica();
    RaftNode voter = cluster.getRaft(2);
    LogPosition position = voter.getLastPosition();
    voter.checkLineage(1, position, 77);
    List.of(4, 5).forEach(id -> voter.checkLineage(id, position, 77));
    assertThat(voter.isVerified()).isTrue();
  }

  @Test
  void replicaGrantsCandidatesThatLackItsSecondEntry() {
    cluster.addEmptyNode().start();
    restartFollowers();
    long index = cluster.getRaft(1).addReplica(4, "node-4");
    cluster
        .getNetwork()
        .dropPackets(
            packet ->
                packet.recipientId() != 4
                    && packet.message() instanceof AppendRequest request
                    && request.previous().index() + request.entries().size() > index);
    cluster.runUntil(() -> cluster.getRaft(4).getDurableIndex() > index);
    cluster.getNode(1).crash();
    cluster.runFor(10);
    cluster.getNetwork().clearFilters();

    assertThat(cluster.waitForLeader().getId()).isIn(2, 3);
    cluster.waitForConvergence();
  }

  @Test
  void leaderCrashBetweenTheEntriesOfAStoppedReplicaBlocksNoElection() {
    crashLeaderBetweenTheEntriesOfAStoppedReplica();

    assertThat(cluster.waitForLeader().getId()).isIn(2, 3);
  }

  @Test
  void candidatesThatForgetTheCommitOfAStoppedReplicaElectALeader() {
    crashLeaderBetweenTheEntriesOfAStoppedReplica();
    for (int id : List.of(2, 3)) {
      cluster.getNode(id).crash();
      cluster.getNode(id).start();
    }

    // An expected failure: journal/bug-pending-replica-blocks-election.md.
    assertThatThrownBy(
            cluster::waitForLeader, "a known issue; if it is fixed, remove it from the manual")
        .isInstanceOf(AssertionError.class);
    cluster.getNode(4).start();
    assertThat(cluster.waitForLeader().getId()).isIn(2, 3);
  }

  private void crashLeaderBetweenTheEntriesOfAStoppedReplica() {
    cluster.addEmptyNode();
    restartFollowers();
    long index = cluster.getRaft(1).addReplica(4, "node-4");
    cluster
        .getNetwork()
        .dropPackets(
            packet ->
                packet.message() instanceof AppendRequest request
                    && request.previous().index() + request.entries().size() > index);
    cluster.runUntil(() -> cluster.getRaft(1).getLastPosition().index() > index);
    cluster.getNode(1).crash();
    cluster.runFor(10);
    cluster.getNetwork().clearFilters();
  }

  @Test
  void uncommittedAdditionExcusesNoVoter() {
    cluster.addEmptyNode().start();
    cluster.getNetwork().isolateNode(1);
    cluster.getRaft(1).addReplica(4, "node-4");
    RaftNode leader = cluster.waitForLeaderOtherThan(1).getRaft();
    leader.addLearner(4, "node-4");
    cluster.runFor(1000);
    leader.promoteLearner(4);
    cluster.commitCommand();

    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNetwork().clearFilters();
    cluster.getNode(1).start();
    cluster.runFor(5000);
    assertThat(cluster.getRaft(1).getMembership().isReplica(4)).isTrue();
    assertThat(cluster.getRaft(1).getStatus().unreachableIds()).contains(4);
  }

  @Test
  void replicaReceivesNoEntryUntilItsAdditionHasCommitted() {
    cluster.addEmptyNode().start();
    cluster.getNetwork().dropPackets(packet -> packet.involves(2) || packet.involves(3));
    cluster.getRaft(1).addReplica(4, "node-4");
    cluster.runFor(300);
    assertThat(cluster.getRaft(4).getLastPosition().index()).isZero();
  }

  @Test
  void removalOfAStoppedReplicaTakesOneEntry() {
    cluster.addReplica().crash();
    cluster.getRaft(1).removeMember(4);
    assertThat(cluster.getRaft(1).getMembership().removedIds()).containsExactly(4);
    assertThat(cluster.getRaft(1).getMembership().leavingId()).isEqualTo(Member.NONE);
  }

  private void addStoppedReplicas() {
    List.of(cluster.addReplica(), cluster.addReplica(), cluster.addReplica())
        .forEach(SimulatedNode::powerOff);
  }

  /** A restarted node has every node of the simulation in its configuration. */
  private void restartFollowers() {
    for (int id : List.of(2, 3)) {
      cluster.getNode(id).crash();
      cluster.getNode(id).start();
      cluster.waitForConvergence();
    }
  }
}
