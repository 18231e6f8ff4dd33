package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.VouchedLog;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest {
  private final Cluster cluster = new Cluster(3, 1, false);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void vouchStoresItsMinRevisionIfAllRemainingNodesRunTheCurrentVersion(boolean isCurrent) {
    Cluster previous = new Cluster(3, 1, /* isUpgraded= */ false);
    previous.waitForConvergence();
    previous.getNodes().forEach(SimulatedNode::powerOff);
    for (int id : List.of(1, 2)) {
      previous.getNode(id).start();
      previous.getRaft(id).upgradeCluster(peerId -> isCurrent && peerId != 3);
      previous.getRaft(id).vouch(List.of(3), 0, VouchedLog.NONE.withMinRevision(1000));
    }

    Membership membership = previous.waitForLeader().getRaft().getMembership();
    assertThat(membership.isUpgraded()).isEqualTo(isCurrent);
    assertThat(membership.minRevision()).isEqualTo(isCurrent ? 1000 : 0);
  }

  @Test
  void waitsForEveryMemberIncludingLearners() {
    cluster.waitForConvergence();
    int learnerId = cluster.addLearner().getId();
    RaftNode leader = cluster.waitForLeader().getRaft();
    leader.upgradeCluster(id -> id != learnerId);

    assertThat(leader.getMembership().isUpgraded()).isFalse();
  }

  @Test
  void waitsForAnUncommittedRemoval() {
    cluster.waitForConvergence();
    cluster.transferLeadership(1);
    RaftNode leader = cluster.getRaft(1);
    leader.removeMember(3);
    leader.upgradeCluster(id -> id != 3);
    assertThat(leader.getMembership().isUpgraded()).isFalse();

    cluster.waitForConvergence();
    leader.upgradeCluster(id -> id != 3);
    assertThat(leader.getMembership().isUpgraded()).isTrue();
  }

  @Test
  void appendsOneEntryThatSurvivesCompactionAndAColdStart() {
    cluster.waitForConvergence();
    long lastIndex = cluster.getRaft(1).getStatus().lastIndex();
    for (int round = 0; round < 3; round++) {
      cluster.getNodes().forEach(node -> node.getRaft().upgradeCluster(_ -> true));
      cluster.waitForConvergence();
    }
    assertThat(cluster.getRaft(1).getStatus().lastIndex()).isEqualTo(lastIndex + 1);

    for (SimulatedNode node : cluster.getNodes()) {
      node.getDriver().compactLog(0);
      node.powerOff();
      node.start();
    }
    cluster.waitForConvergence();
    cluster.addVoter();
    assertThat(cluster.getNodes()).allMatch(node -> node.getRaft().getMembership().isUpgraded());
  }
}
