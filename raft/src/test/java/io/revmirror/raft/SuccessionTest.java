package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.simulation.Cluster;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which node succeeds node 1, and how soon in simulated time. */
class SuccessionTest {
  private final Cluster cluster = Cluster.createSettled(5, 1);

  @Test
  void slowNodesCampaignLast() {
    setSlowIds(2, 3);
    killLeader();

    assertThat(cluster.waitForLeader().getId()).isEqualTo(4);
  }

  @Test
  void transferAvoidsSlowNodes() {
    setSlowIds(2, 3, 5);
    cluster.getRaft(1).transferLeadership(0);

    assertThat(cluster.waitForLeaderOtherThan(1).getId()).isEqualTo(4);
  }

  @Test
  void onlyTheSuccessorTakesOverFromAPausedLeader() {
    cluster.getNode(1).pause(10_000);

    assertThat(cluster.getRaft(2).tryReplaceLeader(3)).isFalse();
    assertThat(cluster.getRaft(3).tryReplaceLeader(3)).isTrue();
    assertSuccessorWithin(3, 30);
  }

  @Test
  void takeoverWithAnOutdatedLogIsCompletedByTheNextFastNode() {
    setSlowIds(1, 3);
    commitWithoutNode(2);

    assertThat(cluster.getRaft(2).tryReplaceLeader(2)).isTrue();
    assertSuccessorWithin(4, 50);
  }

  @Test
  void recoveringNodeDoesNotTakeOver() {
    cluster.getNode(2).powerOff();
    cluster.getNetwork().dropPackets(packet -> packet.senderId() == 2);
    cluster.getNode(2).start();
    cluster.runUntil(() -> cluster.getRaft(2).getLeaderId() == 1);

    assertThat(cluster.getRaft(2).getLocalLagNanos()).isEqualTo(Long.MAX_VALUE);
    assertThat(cluster.getRaft(2).tryReplaceLeader(2)).isFalse();
  }

  private void commitWithoutNode(int id) {
    cluster.getNetwork().dropPackets(packet -> packet.involves(1) && packet.involves(id));
    cluster.commitCommand();
  }

  private void killLeader() {
    cluster.getNode(1).crash();
    IntStream.rangeClosed(2, 5).forEach(id -> cluster.getRaft(id).onPeerDisconnected(1));
  }

  private void setSlowIds(Integer... ids) {
    cluster.getNodes().forEach(node -> node.getRaft().setSlowIds(Set.of(ids)));
  }

  private void assertSuccessorWithin(int expectedId, long limitMillis) {
    long startMillis = cluster.getNowMillis();
    assertThat(cluster.waitForLeaderOtherThan(1).getId()).isEqualTo(expectedId);
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(limitMillis);
  }
}
