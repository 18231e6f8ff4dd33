package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private final Cluster cluster = new Cluster(3, 1, false);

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
