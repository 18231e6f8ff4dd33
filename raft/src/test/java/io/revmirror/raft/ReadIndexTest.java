package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Most of these scenarios have produced stale reads in etcd or MicroRaft. */
class ReadIndexTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final SimulatedNetwork network = cluster.getNetwork();

  @Test
  void concurrentFollowerReadsShareOneRequest() {
    long index = cluster.commitCommand();
    network.holdPackets(packet -> packet.message() instanceof ReadIndexRequest);
    IntStream.range(0, 100).forEach(count -> cluster.getDriver(2).requestRead());
    cluster.runFor(10);
    List<SimulatedNetwork.Packet> requests = network.takeHeldPackets();
    assertThat(requests).hasSize(1);
    network.deliverPacket(requests.getFirst());
    cluster.runFor(10);
    assertThat(cluster.getDriver(2).getLastReadIndex())
        .isEqualTo(new RaftOutput.ReadIndex(100, index));
  }

  @Test
  void responsesFromBeforeAPauseConfirmNoRead() {
    network.holdPackets(packet -> packet.recipientId() == 1);
    cluster.runFor(120);
    List<SimulatedNetwork.Packet> oldResponses = network.takeHeldPackets();
    cluster.getNode(1).pause(2000);
    cluster.runFor(2000);
    long index = cluster.commitCommand();

    cluster.getDriver(1).requestRead();
    oldResponses.forEach(network::deliverPacket);
    cluster.runFor(100);
    assertThat(cluster.getRaft(1).isLeader()).isTrue();
    assertThat(cluster.getDriver(1).getLastReadIndex()).isNull();

    network.clearFilters();
    assertThat(waitForReadIndex(1)).isGreaterThanOrEqualTo(index);
  }

  @Test
  void duplicatedRequestAndResponsesConfirmNoLaterRead() {
    network.holdPackets(packet -> packet.recipientId() == 1);
    cluster.getDriver(2).requestRead();
    List<SimulatedNetwork.Packet> oldPackets = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      cluster.runFor(10);
      oldPackets.addAll(network.takeHeldPackets());
      oldPackets.forEach(network::deliverPacket);
    }
    cluster.getDriver(2).requestRead();
    cluster.getDriver(1).requestRead();
    cluster.runFor(10);
    oldPackets.forEach(network::deliverPacket);
    cluster.runFor(100);
    assertThat(cluster.getDriver(2).getLastReadIndex().readId()).isEqualTo(1);
    assertThat(cluster.getDriver(1).getLastReadIndex()).isNull();
  }

  @Test
  void responseToAnEarlierProcessConfirmsNoRead() {
    network.holdPackets(packet -> packet.message() instanceof ReadIndexResponse);
    cluster.getDriver(2).requestRead();
    cluster.runFor(20);
    SimulatedNetwork.Packet oldResponse = network.takeHeldPackets().getFirst();
    cluster.getNode(2).crash();
    cluster.getNode(2).start();
    cluster.commitCommand();
    cluster.getDriver(2).requestRead();
    network.deliverPacket(oldResponse);
    cluster.runFor(100);
    assertThat(cluster.getDriver(2).getLastReadIndex()).isNull();
  }

  @Test
  void newLeaderConfirmsNoReadBeforeItsFirstCommit() {
    cluster.getNodes().forEach(node -> node.setSyncMillis(50));
    long index = cluster.commitCommand();
    cluster.getNode(1).crash();
    cluster.getDriver(2).requestRead();
    assertThat(waitForReadIndex(2)).isGreaterThan(index);
  }

  @Test
  void restartedSoleVoterConfirmsNoReadBeforeItsFirstCommit() {
    for (int id = 2; id <= 3; id++) {
      cluster.getRaft(1).removeMember(id);
      cluster.waitForConvergence();
    }
    long index = cluster.commitCommand();
    cluster.getNode(1).crash();
    cluster.getNode(1).start();
    cluster.getDriver(1).requestRead();
    assertThat(waitForReadIndex(1)).isGreaterThan(index);
  }

  @Test
  void leaderThatRemovedItselfNeedsTheRemainingVoter() {
    cluster.getRaft(1).removeMember(3);
    cluster.waitForConvergence();
    network.isolateNode(1);
    cluster.getRaft(1).removeMember(1);
    cluster.getDriver(1).requestRead();
    cluster.runFor(2000);
    assertThat(cluster.getDriver(1).getLastReadIndex()).isNull();
  }

  @Test
  void recoveringFollowerConfirmsNoRead() {
    cluster.getNode(2).crash();
    cluster.getNode(3).powerOff();
    cluster.getNode(3).start();
    cluster.getDriver(1).requestRead();
    cluster.runFor(2000);
    assertThat(cluster.getDriver(1).getLastReadIndex()).isNull();
  }

  private long waitForReadIndex(int id) {
    cluster.runUntil(() -> cluster.getDriver(id).getLastReadIndex() != null);
    return cluster.getDriver(id).getLastReadIndex().index();
  }
}
