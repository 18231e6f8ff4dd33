package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNetwork;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 moves to a new host. Its former host returns with a disk that its marker verifies. */
class FormerHostTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final SimulatedNetwork network = cluster.getNetwork();
  private final SimulatedNode node = cluster.getNode(3);

  @Test
  void formerHostElectsNobodyAfterAllPeersRestart() {
    startOnNewHost();
    cluster.waitForConvergence();
    cluster.getDriver(2).compactLog(0);
    network.isolateNode(2);
    assertCommitSurvivesTheFormerHost();
  }

  @Test
  void formerHostElectsNobodyAfterAColdStartAdmittedTheNewHost() {
    network.dropPackets(
        packet -> packet.recipientId() == 2 && packet.message() instanceof AppendRequest);
    cluster.commitCommand();
    cluster.getNode(1).powerOff();
    startOnNewHost();
    cluster.getNode(1).start();
    assertCommitSurvivesTheFormerHost();
  }

  @Test
  void formerHostIsAdmittedAgainWithoutAnElection() {
    long term = cluster.getRaft(1).getTerm();
    startOnNewHost();
    cluster.waitForConvergence();
    startOnFormerHost();
    cluster.runUntil(() -> !node.getRaft().isVerified());
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isFalse();
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(1).isSafeToStop(2)).isTrue();
    assertThat(node.getRaft().getTerm()).isEqualTo(term);
  }

  @Test
  void formerHostCountsTowardADamagedMajority() {
    startOnNewHost();
    cluster.waitForConvergence();
    network.isolateNode(2);
    cluster.commitCommand();
    cluster.getNode(1).replaceDisk(new DiskImage());
    cluster.runFor(10);
    cluster.getNode(1).start();
    startOnFormerHost();
    network.clearFilters();
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  void delayedResponseDoesNotReinstateTheFormerHost() {
    network.holdPackets(
        packet -> packet.message() instanceof AppendResponse response && !response.verified());
    node.powerOff();
    node.start();
    cluster.runFor(100);
    List<SimulatedNetwork.Packet> responses = network.takeHeldPackets();
    network.clearFilters();
    cluster.waitForConvergence();
    startOnNewHost();
    cluster.waitForConvergence();

    RaftStatus before = cluster.getRaft(1).getStatus();
    network.deliverPacket(responses.getLast());
    cluster.runFor(200);
    assertThat(cluster.getRaft(1).getStatus()).isEqualTo(before);
  }

  /** Commits an entry that node 2 does not receive, and leaves node 2 with the former host. */
  private void assertCommitSurvivesTheFormerHost() {
    long index = cluster.commitCommand();
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(10);
    network.clearFilters();
    cluster.getNode(2).start();
    startOnFormerHost();
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.getNode(1).start();
    cluster.waitForConvergence();
    assertThat(node.getDriver().getAppliedIndex()).isGreaterThan(index);
  }

  private void startOnNewHost() {
    node.crash();
    node.moveToNewHost(new DiskImage());
    node.start();
  }

  private void startOnFormerHost() {
    node.crash();
    node.returnToFormerHost();
    node.start();
  }
}
