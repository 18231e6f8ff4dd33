package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNetwork;
import io.revmirror.raft.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

class RejoinTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final SimulatedNetwork network = cluster.getNetwork();
  private final SimulatedNode node = cluster.getNode(3);

  @Test
  void anyMajorityResumesAfterProcessCrashes() {
    long index = cluster.commitCommand();
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNode(2).start();
    node.start();
    assertThat(node.getRaft().isVerified()).isTrue();
    assertThat(cluster.commitCommand()).isGreaterThan(index);
  }

  @Test
  void processCrashDuringATruncationLeavesTheNodeVerified() {
    for (int seed = 0; seed < 50; seed++) {
      Cluster diverged = Cluster.createSettled(3, seed);
      diverged.getNetwork().isolateNode(1);
      long lostIndex = diverged.getDriver(1).proposeCommand();
      diverged.waitForLeaderOtherThan(1);
      diverged.getNode(1).setSyncMillis(20);
      diverged.getNetwork().clearFilters();
      diverged.runUntil(() -> diverged.getRaft(1).getDurableIndex() < lostIndex);
      diverged.runFor(2);
      diverged.getNode(1).crash();
      diverged.getNode(1).start();
      assertThat(diverged.getRaft(1).isVerified()).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void oldDiskCannotElectAFollowerThatLacksACommit() {
    DiskImage oldDisk = node.copyDisk();
    network.isolateNode(2);
    long index = cluster.commitCommand();
    cluster.getNode(1).crash();
    node.replaceDisk(oldDisk);
    node.start();
    network.clearFilters();
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(node.getRaft().getStatus().diskState()).isEqualTo(DiskState.DAMAGED);

    cluster.getNode(1).start();
    cluster.waitForConvergence();
    assertThat(node.getDriver().getAppliedIndex()).isGreaterThan(index);
  }

  @Test
  void wipedNodeRejoinsWithoutAnElection() {
    long term = cluster.getRaft(1).getTerm();
    cluster.commitCommand();
    cluster.getDriver(1).compactLog(0);
    node.replaceDisk(new DiskImage());
    node.start();
    assertThat(node.getRaft().getStatus().role()).isEqualTo(RaftStatus.Role.RECOVERING);
    cluster.waitForConvergence();
    assertThat(node.getRaft().getTerm()).isEqualTo(term);
  }

  @Test
  void catchingUpWithADeposedLeaderVerifiesNothingEvenAfterARestart() {
    network.isolateNode(1);
    cluster.getNode(1).pause(2000);
    cluster.runFor(2000);
    cluster.commitCommand();
    network.isolateNode(2);
    node.replaceDisk(new DiskImage());
    cluster.runFor(5);
    node.start();
    long staleIndex = cluster.getDriver(1).proposeCommand();
    cluster.runFor(300);
    assertThat(node.getRaft().getDurableIndex()).isEqualTo(staleIndex);
    assertLeaderLogVerifiesNothing(staleIndex);
  }

  @Test
  void uncommittedBarrierVerifiesNothingEvenAfterARestart() {
    cluster.getNode(2).setSyncMillis(1_000_000);
    node.replaceDisk(new DiskImage());
    cluster.runFor(5);
    node.start();
    long index = cluster.getDriver(1).proposeCommand();
    cluster.runFor(300);
    assertThat(node.getRaft().getDurableIndex()).isGreaterThan(index);
    assertLeaderLogVerifiesNothing(index);
  }

  private void assertLeaderLogVerifiesNothing(long uncommittedIndex) {
    assertThat(node.getRaft().getDurableIndex())
        .isEqualTo(cluster.getRaft(1).getLastPosition().index());
    assertThat(cluster.getDriver(1).getAppliedIndex()).isLessThan(uncommittedIndex);
    assertThat(node.getRaft().isVerified()).isFalse();
    node.crash();
    node.start();
    assertThat(node.getRaft().isVerified()).isFalse();
  }

  @Test
  void admissionOfAnEarlierIncarnationIsIgnored() {
    network.holdPackets(
        packet -> packet.message() instanceof AppendRequest request && request.admission() != null);
    node.powerOff();
    node.start();
    cluster.runFor(200);
    SimulatedNetwork.Packet admission = network.takeHeldPackets().getLast();
    node.crash();
    node.start();
    network.deliverPacket(admission);
    cluster.runFor(200);
    assertThat(node.getRaft().isVerified()).isFalse();
  }

  @Test
  void voteWithAnotherRoundsNonceIsIgnored() {
    network.holdPackets(
        packet -> packet.recipientId() == 3 && packet.message() instanceof VoteResponse);
    cluster.getRaft(1).transferLeadership(3);
    cluster.runFor(20);
    SimulatedNetwork.Packet response = network.takeHeldPackets().getFirst();
    VoteResponse vote = (VoteResponse) response.message();
    node.getRaft()
        .onMessage(
            response.senderId(),
            new VoteResponse(
                vote.term(),
                vote.nonce() + 1,
                true,
                vote.incarnation(),
                vote.diskState(),
                vote.configuredIds()));
    cluster.runFor(20);
    assertThat(node.getRaft().isLeader()).isFalse();
    node.getRaft().onMessage(response.senderId(), vote);
    cluster.runFor(20);
    assertThat(node.getRaft().isLeader()).isTrue();
  }

  @Test
  void followerThatVotesInALostColdStartIsAdmittedAgain() {
    // Node 3 answers the new leader, but has neither voted for it nor received its first entry.
    network.dropPackets(packet -> packet.recipientId() == 3 && !isProbe(packet.message()));
    cluster.transferLeadership(2);
    RaftNode raft = node.getRaft();
    LogPosition position = new LogPosition(raft.getStatus().lastIndex(), raft.getTerm() - 1);
    raft.onMessage(1, new VoteRequest(raft.getTerm(), VoteKind.COLD_START, 0, position));
    assertThat(raft.isVerified()).isFalse();
    network.clearFilters();
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(2).isSafeToStop(1)).isTrue();
  }

  private static boolean isProbe(RaftMessage message) {
    return message instanceof AppendRequest request && request.entries().isEmpty();
  }

  @Test
  void stoppingIsUnsafeAsSoonAsAnotherNodeDisconnects() {
    node.crash();
    cluster.getRaft(1).onPeerDisconnected(3);
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isFalse();
  }

  @Test
  void stoppingIsUnsafeUntilTheRebootedNodeIsVerified() {
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isTrue();
    node.powerOff();
    node.setSyncMillis(500);
    node.start();
    cluster.runFor(200);
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isFalse();
    assertThat(cluster.getRaft(1).isSafeToStop(3)).isTrue();
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isTrue();
  }
}
