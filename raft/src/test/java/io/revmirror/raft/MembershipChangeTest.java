package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.simulation.Cluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final RaftNode leader = cluster.getRaft(1);

  @Test
  void everyFoundingMemberCanBeReplaced() {
    for (int id = 1; id <= 3; id++) {
      cluster.addVoter();
      cluster.waitForLeader().getRaft().removeMember(id);
      cluster.waitForConvergence();
      cluster.getNode(id).crash();
    }
    cluster.commitCommand();
    assertThat(cluster.getRaft(6).getMembership().members())
        .extracting(Member::id)
        .containsExactly(4, 5, 6);
  }

  @Test
  void learnerCountsTowardNoMajority() {
    cluster.addEmptyNode().start();
    leader.addLearner(4, "node-4");
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(4).getStatus().role()).isEqualTo(RaftStatus.Role.LEARNER);
    cluster.getNode(2).crash();
    cluster.getNode(3).crash();
    long index = cluster.getDriver(1).proposeCommand();
    cluster.runFor(5000);
    assertThat(cluster.getRaft(4).getDurableIndex()).isEqualTo(index);
    assertThat(cluster.getDriver(1).getAppliedIndex()).isLessThan(index);
  }

  @Test
  void secondLearnerIsRefusedUntilTheFirstIsPromotedOrRemoved() {
    cluster.addLearner();
    assertRefused(() -> leader.addLearner(5, "node-5"), RefusedException.Reason.INVALID_ARGUMENT);

    leader.promoteLearner(4);
    cluster.waitForConvergence();
    cluster.addLearner();
    assertRefused(() -> leader.addLearner(6, "node-6"), RefusedException.Reason.INVALID_ARGUMENT);

    leader.removeMember(5);
    cluster.waitForConvergence();
    cluster.addLearner();
  }

  @Test
  void removedNodeThatKeepsRunningCausesNoElection() {
    long term = leader.getTerm();
    leader.removeMember(3);
    cluster.runFor(10_000);
    assertThat(cluster.waitForLeader().getRaft().getTerm()).isEqualTo(term);
  }

  @Test
  void changeIsRefusedUntilThePreviousOneCommits() {
    leader.addLearner(4, "node-4");
    assertRefused(() -> leader.removeMember(3), RefusedException.Reason.NOT_READY);
  }

  @Test
  void changeIsRefusedUntilTheLeaderCommitsInItsTerm() {
    cluster.getNodes().forEach(node -> node.setSyncMillis(50));
    leader.transferLeadership(2);
    cluster.runUntil(() -> cluster.getRaft(2).isLeader());
    cluster.runFor(20);
    assertThatThrownBy(() -> cluster.getRaft(2).removeMember(3))
        .hasMessageContaining("first entry");
  }

  @Test
  void changeThatWouldLoseTheMajorityIsRefused() {
    cluster.addEmptyNode();
    leader.addLearner(4, "node-4");
    cluster.getNode(3).crash();
    cluster.runFor(1000);
    assertRefused(() -> leader.removeMember(2), RefusedException.Reason.NOT_READY);
    assertRefused(() -> leader.promoteLearner(4), RefusedException.Reason.NOT_READY);
  }

  @Test
  void invalidChangesAreRefused() {
    for (int id = 2; id <= 3; id++) {
      leader.removeMember(id);
      cluster.waitForConvergence();
    }
    List<Runnable> changes =
        List.of(
            () -> leader.removeMember(1),
            () -> leader.removeMember(9),
            () -> leader.promoteLearner(1),
            () -> leader.addLearner(0, "zero"),
            () -> leader.addLearner(1, "current"),
            () -> leader.addLearner(3, "removed"));
    changes.forEach(change -> assertRefused(change, RefusedException.Reason.INVALID_ARGUMENT));
  }

  private void assertRefused(Runnable change, RefusedException.Reason expectedReason) {
    RaftStatus before = leader.getStatus();
    assertThatThrownBy(change::run)
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
    assertThat(leader.getStatus()).isEqualTo(before);
  }
}
