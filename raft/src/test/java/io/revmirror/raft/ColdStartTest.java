package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNetwork;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColdStartTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final SimulatedNetwork network = cluster.getNetwork();

  @Test
  void electsTheOnlyDiskThatStillHasACommit() {
    DiskImage oldDisk = cluster.getNode(1).copyDisk();
    cluster.getNode(2).powerOff();
    cluster.commitCommand();
    cluster.getNode(1).replaceDisk(oldDisk);
    rebootOnly(1, 2, 3);
    assertThat(cluster.waitForLeader().getId()).isEqualTo(3);
  }

  @Test
  void waitsForAMissingMember() {
    long index = cluster.commitCommand();
    rebootOnly(1, 2);
    assertNoLeader();
    assertThat(cluster.getRaft(1).getStatus().unreachableIds()).containsExactly(3);
    cluster.getNode(3).start();
    assertThat(cluster.commitCommand()).isGreaterThan(index);
  }

  @Test
  void damagedMajorityElectsNoLeader() {
    cluster.commitCommand();
    cluster.waitForConvergence();
    cluster.getNode(1).replaceDisk(new DiskImage());
    cluster.getNode(2).replaceDisk(new DiskImage());
    rebootOnly(1, 2, 3);
    assertNoLeader();
  }

  @Test
  void emptyDisksNeverFormACluster() {
    cluster.getNodes().forEach(node -> node.replaceDisk(new DiskImage()));
    rebootOnly(1, 2, 3);
    assertNoLeader();
  }

  @Test
  void doesNotWaitForARemovedNodeThatIsStillConfigured() {
    cluster.getRaft(1).removeMember(3);
    cluster.waitForConvergence();
    rebootOnly(1, 2);
    assertThat(cluster.waitForLeader().getRaft().getMembership().removedIds()).containsExactly(3);
  }

  @Test
  void uncommittedRemovalDoesNotExcuseTheOnlyNodeWithACommit() {
    network.isolateNode(1);
    cluster.getRaft(1).removeMember(2);
    cluster.waitForLeaderOtherThan(1);
    cluster.commitCommand();
    cluster.getNode(3).replaceDisk(new DiskImage());
    rebootOnly(1, 3);
    network.clearFilters();
    assertNoLeader();
    cluster.getNode(2).start();
    assertThat(cluster.waitForLeader().getId()).isEqualTo(2);
  }

  @Test
  void outdatedMembershipIsCheckedAgainstThePeersConfiguration() {
    DiskImage firstDisk = cluster.getNode(1).copyDisk();
    DiskImage secondDisk = cluster.getNode(2).copyDisk();
    network.isolateNode(3);
    cluster.addVoter();
    cluster.addVoter();
    cluster.getNode(1).replaceDisk(firstDisk);
    cluster.getNode(2).replaceDisk(secondDisk);
    IntStream.of(1, 2, 4, 5).forEach(id -> cluster.getNode(id).powerOff());
    cluster.runFor(10);
    IntStream.of(1, 2).forEach(id -> cluster.getNode(id).start());
    network.clearFilters();
    assertNoLeader();
  }

  @Test
  void voteFromANodeThatRestartedAfterThePreVoteDoesNotCount() {
    // Node 1 starts a cold-start election; node 2 votes, and the request to node 3 is delayed.
    long coldStartTerm = cluster.getRaft(1).getTerm() + 1;
    network.dropPackets(
        packet -> packet.senderId() != 1 && packet.message() instanceof VoteRequest);
    network.holdPackets(
        packet -> packet.recipientId() == 3 && packet.message().term() == coldStartTerm);
    cluster.getNode(1).powerOff();
    cluster.getNode(1).start();
    cluster.runUntil(() -> cluster.getRaft(2).getTerm() == coldStartTerm);
    cluster.runFor(10);

    // Node 3 restarts and grants the request, so node 1 has a vote from every member.
    cluster.getNode(3).powerOff();
    cluster.getNode(3).start();
    network.holdPackets(
        packet -> packet.senderId() == 3 && packet.message() instanceof VoteResponse);
    cluster.runFor(10);
    SimulatedNetwork.Packet vote = network.takeHeldPackets().getFirst();
    assertThat(((VoteResponse) vote.message()).granted()).isTrue();
    assertThat(vote.message().term()).isEqualTo(coldStartTerm);
    network.deliverPacket(vote);
    network.clearFilters();
    assertThat(cluster.waitForLeader().getRaft().getTerm()).isGreaterThan(coldStartTerm);
  }

  @Test
  void verifiedMajorityElectsALeaderBeforeARecoveringNodeDoes() {
    cluster.getNode(1).powerOff();
    cluster.getNode(1).start();
    assertThat(cluster.waitForLeader().getId()).isEqualTo(2);
  }

  /** Cuts the power of all nodes and starts those with the given ids. */
  private void rebootOnly(int... ids) {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.runFor(10);
    Arrays.stream(ids).forEach(id -> cluster.getNode(id).start());
  }

  private void assertNoLeader() {
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
  }
}
