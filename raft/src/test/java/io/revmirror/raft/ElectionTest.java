package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.raft.simulation.Cluster;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All durations are simulated time. */
class ElectionTest {
  private static final int SEED_COUNT = 100;

  private final Cluster cluster = Cluster.createSettled(5, 1);

  @Test
  void commitsResumeSoonAfterTheLeaderIsKilled() {
    assertFailoverWithin(
        500,
        faulty -> {
          faulty.getNode(1).crash();
          IntStream.rangeClosed(2, 5).forEach(id -> faulty.getRaft(id).onPeerDisconnected(1));
        });
  }

  @Test
  void commitsResumeSoonAfterTheLeaderIsPaused() {
    assertFailoverWithin(1000, faulty -> faulty.getNode(1).pause(10_000));
  }

  @Test
  void commitsResumeSoonAfterTheLeaderIsIsolated() {
    assertFailoverWithin(1000, faulty -> faulty.getNetwork().isolateNode(1));
  }

  @Test
  void commitsResumeSoonAfterTheLeaderCanOnlySend() {
    assertFailoverWithin(
        1000, faulty -> faulty.getNetwork().dropPackets(packet -> packet.recipientId() == 1));
  }

  private static void assertFailoverWithin(long limitMillis, Consumer<Cluster> fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Cluster faulty = Cluster.createSettled(5, seed);
      faulty.runFor(seed);
      faulty.getDriver(1).proposeCommand();
      faulty.runFor(seed % 5);
      long startMillis = faulty.getNowMillis();
      fault.accept(faulty);
      faulty.waitForLeaderOtherThan(1);
      faulty.commitCommand();
      assertThat(faulty.getNowMillis() - startMillis).as("seed %d", seed).isLessThan(limitMillis);
    }
  }

  @Test
  void electionsEndEvenIfEveryNewLeaderStallsBeyondTheTimeout() {
    long initialTerm = cluster.getRaft(1).getTerm();
    long stalledTerm = 0;
    for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += 10) {
      for (int id = 1; id <= 5; id++) {
        if (cluster.getRaft(id).isLeaderReady() && cluster.getRaft(id).getTerm() > stalledTerm) {
          stalledTerm = cluster.getRaft(id).getTerm();
          cluster.getNode(id).pause(1200);
        }
      }
      cluster.runFor(10);
    }
    assertThat(stalledTerm - initialTerm).isBetween(1L, 4L);

    int leaderId = cluster.getRaft(1).getLeaderId();
    long startMillis = cluster.getNowMillis();
    cluster.getNode(leaderId).pause(10_000);
    cluster.waitForLeaderOtherThan(leaderId);
    assertThat(cluster.getNowMillis() - startMillis)
        .as("failover of a stable leader")
        .isLessThan(1000);
  }

  @Test
  void followerWithoutALinkToTheLeaderCausesNoElection() {
    long term = cluster.getRaft(1).getTerm();
    cluster.getNetwork().dropPackets(packet -> packet.involves(1) && packet.involves(2));
    cluster.getRaft(2).onPeerDisconnected(1);
    cluster.runFor(5000);
    cluster.getNetwork().clearFilters();
    cluster.waitForConvergence();
    assertThat(cluster.getRaft(1).getTerm()).isEqualTo(term);
  }

  @Test
  void shortLeaderPauseOrPauseOfAllNodesCausesNoElection() {
    long term = cluster.getRaft(1).getTerm();
    cluster.getNode(1).pause(400);
    cluster.runFor(1000);
    cluster.getNodes().forEach(node -> node.pause(5200 - 40L * node.getId()));
    cluster.runFor(8000);
    assertThat(cluster.waitForLeader().getRaft().getTerm()).isEqualTo(term);
  }

  @Test
  void electionFinishesWhenSyncsAreSlowerThanTheTimeout() {
    IntStream.rangeClosed(3, 5).forEach(id -> cluster.getNode(id).setSyncMillis(3000));
    cluster.getNode(1).crash();
    assertThat(cluster.commitCommand()).isPositive();
  }

  @Test
  void followerThatIsReplayingItsLogLetsAnotherWin() {
    IntStream.range(0, 2000).forEach(count -> cluster.commitCommand());
    cluster.getNode(2).crash();
    cluster.getNode(2).start();
    cluster.runFor(200);
    cluster.getNode(1).crash();
    assertThat(cluster.waitForLeader().getId()).isEqualTo(3);
  }

  @Test
  void transferCommitsPendingProposalsFirst() {
    long index = cluster.getDriver(1).proposeCommand();
    cluster.getRaft(1).transferLeadership(4);
    assertThat(cluster.getRaft(1).isAcceptingProposals()).isFalse();
    cluster.runUntil(() -> !cluster.getRaft(1).isLeader());
    assertThat(cluster.getDriver(1).getAppliedIndex()).isEqualTo(index);
    assertThat(cluster.waitForLeader().getId()).isEqualTo(4);
  }

  @Test
  void transferToACrashedNodeIsAbandoned() {
    cluster.getNode(4).crash();
    cluster.getRaft(1).transferLeadership(4);
    cluster.runFor(1000);
    assertThat(cluster.getRaft(1).isAcceptingProposals()).isTrue();
    assertThatThrownBy(() -> cluster.getRaft(1).transferLeadership(4))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void leaderWithAStalledDiskCommitsAndThenTransfers() {
    cluster.getNode(1).setSyncMillis(1_000_000);
    assertThat(cluster.commitCommand()).isGreaterThan(cluster.getRaft(1).getDurableIndex());
    long term = cluster.waitForLeaderOtherThan(1).getRaft().getTerm();
    cluster.runFor(10_000);
    assertThat(cluster.waitForLeader().getRaft().getTerm()).isEqualTo(term);
  }

  @Test
  void leaderResignsIfItsDiskWithholdsEntriesFromAMajority() {
    Cluster threeVoters = startLaggingFollower(/* leaderReadMillis= */ 1_000_000);
    long index = threeVoters.getDriver(1).proposeCommand();
    threeVoters.runFor(20_000);

    assertThat(threeVoters.getDriver(3).getAppliedIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void leaderWithSlowReadsStays() {
    Cluster threeVoters = startLaggingFollower(/* leaderReadMillis= */ 2500);
    threeVoters.getDriver(1).proposeCommand();
    threeVoters.runFor(20_000);

    assertThat(threeVoters.getRaft(1).isLeader()).isTrue();
  }

  @Test
  void leaderStaysIfNoOtherDiskCanWin() {
    Cluster threeVoters = startLaggingFollower(/* leaderReadMillis= */ 16_000);
    threeVoters.getNode(2).setSyncMillis(1_000_000);
    threeVoters.getDriver(1).proposeCommand();
    threeVoters.runFor(20_000);

    assertThat(threeVoters.getRaft(1).isLeader()).isTrue();
  }

  @Test
  void leaderWithVerySlowReadsCommitsInItsTermWhileAFollowersSyncHangs() {
    Cluster threeVoters = startLaggingFollower(/* leaderReadMillis= */ 16_000);
    threeVoters.getNode(1).setSyncMillis(1);
    threeVoters.getNode(2).setSyncMillis(100_000_000);
    long term = threeVoters.getRaft(1).getTerm();
    long index = threeVoters.getDriver(1).proposeCommand();
    threeVoters.runFor(100_000);
    threeVoters.getNode(1).setReadMillis(0);
    threeVoters.runFor(20_000);

    assertThat(threeVoters.getRaft(1).getTerm()).isEqualTo(term);
    assertThat(threeVoters.getDriver(3).getAppliedIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void leaderWithAHangingReadResignsAlthoughAFollowerSyncsSlowly() {
    Cluster threeVoters = startLaggingFollower(/* leaderReadMillis= */ 1_000_000);
    threeVoters.getNode(2).setSyncMillis(3000);
    for (int count = 0; count < 20 && threeVoters.getRaft(1).isLeader(); count++) {
      threeVoters.getDriver(1).proposeCommand();
      threeVoters.runFor(1000);
    }

    assertThat(threeVoters.getRaft(1).isLeader()).isFalse();
    assertThat(threeVoters.commitCommand()).isPositive();
  }

  @Test
  void singleNodeSurvivesAPowerLoss() {
    Cluster single = Cluster.createSettled(1, 1);
    long index = single.commitCommand();
    single.getNode(1).powerOff();
    single.getNode(1).start();
    assertThat(single.commitCommand()).isEqualTo(index + 2);
  }

  private static Cluster startLaggingFollower(long leaderReadMillis) {
    Cluster threeVoters = Cluster.createSettled(3, 1);
    threeVoters.getNode(3).crash();
    for (int count = 0; count < 1000; count++) {
      threeVoters.commitCommand();
    }
    threeVoters.getNode(1).setSyncMillis(1_000_000);
    threeVoters.getNode(1).setReadMillis(leaderReadMillis);
    threeVoters.getNode(3).start();
    return threeVoters;
  }
}
