package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.simulation.Cluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Voters that respond to node 1, the leader, but do not sync. All durations are simulated time. */
class StalledQuorumTest {
  private static final long STALL_MILLIS = 40_000;

  private final Cluster cluster = Cluster.createSettled(3, 1);
  private final RaftNode leader = cluster.getRaft(1);
  private final long term = leader.getTerm();

  @Test
  void leaderOfStalledFollowersConfirmsReadsButAcceptsNoProposal() {
    stallDisks(cluster, 2, 3);
    long index = cluster.getDriver(1).proposeCommand();
    cluster.runFor(1900);
    assertThat(leader.isAcceptingProposals()).isFalse();
    assertThat(leader.isWriteQuorumLost()).isFalse();
    cluster.runFor(1800);
    assertThat(leader.isWriteQuorumLost()).isTrue();
    assertThatThrownBy(() -> leader.setRevokedNames(List.of("app")))
        .hasMessageContaining("can store new entries");

    cluster.getDriver(1).requestRead();
    cluster.runFor(20);
    assertThat(cluster.getDriver(1).getLastReadIndex().index()).isEqualTo(index - 1);

    cluster.runUntil(leader::isAcceptingProposals);
    assertThat(leader.isWriteQuorumLost()).isFalse();
    assertThat(leader.getTerm()).isEqualTo(term);
  }

  @Test
  void soleVoterWithAStalledDiskAcceptsNoProposal() {
    Cluster single = Cluster.createSettled(1, 1);
    stallDisks(single, 1);
    single.getDriver(1).proposeCommand();
    single.runFor(3700);
    assertThat(single.getRaft(1).isWriteQuorumLost()).isTrue();
    single.runUntil(single.getRaft(1)::isAcceptingProposals);
  }

  @Test
  void idleLeaderDoesNotCountAFollowerThatCatchesUp() {
    cluster.getNode(3).crash();
    for (int count = 0; count < 1000; count++) {
      cluster.commitCommand();
    }
    cluster.getNode(1).setReadMillis(100);
    cluster.getNode(3).start();
    cluster.runFor(200);
    cluster.getNode(2).crash();
    cluster.runFor(3700);
    assertThat(leader.isWriteQuorumLost()).isTrue();

    cluster.getNode(1).setReadMillis(0);
    cluster.runUntil(leader::isAcceptingProposals);
    assertThat(leader.getTerm()).isEqualTo(term);
  }

  @Test
  void slowSyncsAndAStalledMinorityStopNoProposal() {
    cluster.runFor(10_000);
    stallDisks(cluster, 3);
    cluster.getNode(2).setSyncMillis(1500);
    for (int count = 0; count < 300; count++) {
      assertThat(leader.isAcceptingProposals()).isTrue();
      if (count % 10 == 0) {
        cluster.getDriver(1).proposeCommand();
      }
      cluster.runFor(100);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "1, true", "1, false"})
  void trailingVoterStopsNoProposalOnceTheMajorityNeedsIt(int trailingId, boolean isRemoval) {
    cluster.getNode(trailingId).setSyncMillis(50);
    proposeSteadily(5000);
    if (isRemoval) {
      leader.removeMember(2);
    } else {
      cluster.getNode(2).crash();
    }
    proposeSteadily(5000);
    assertThat(leader.getTerm()).isEqualTo(term);
  }

  @Test
  void stallAfterARemovalIsMeasuredFromTheLastCommit() {
    cluster.getNode(3).setSyncMillis(50);
    proposeSteadily(5000);
    stallDisks(cluster, 3);
    proposeSteadily(200);
    leader.removeMember(2);
    cluster.runFor(3500);
    assertThat(leader.isWriteQuorumLost()).isFalse();
    cluster.runFor(200);
    assertThat(leader.isWriteQuorumLost()).isTrue();
  }

  @Test
  void stalledLeaderResignsForAMajorityThatItCannotReach() {
    cutLinksToLeader(cluster, 3);
    stallDisks(cluster, 1);
    assertOtherLeaderCommitsWithin(cluster, 4500);
  }

  @Test
  void leaderResignsIfItStallsBeforeItCommitsAnInheritedEntry() {
    cluster.getNetwork().dropPackets(packet -> !(packet.message() instanceof AppendRequest));
    cluster.getDriver(1).proposeCommand();
    cluster.runFor(20);
    assertThat(cluster.getRaft(2).tryReplaceLeader(2)).isTrue();
    cluster.runUntil(cluster.getRaft(2)::isFullyPersisted);
    stallDisks(cluster, 2);
    cluster
        .getNetwork()
        .dropPackets(
            packet ->
                (packet.involves(2) && packet.involves(1)) || packet.message().term() == term);
    cluster.runUntil(cluster.getRaft(2)::isLeader);
    long startMillis = cluster.getNowMillis();

    cluster.runUntil(() -> !cluster.getRaft(2).isLeader());
    cluster.commitCommand();
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(5000);
  }

  @Test
  void stalledLeaderResignsBesideASecondStalledNode() {
    Cluster fiveVoters = Cluster.createSettled(5, 1);
    cutLinksToLeader(fiveVoters, 5);
    stallDisks(fiveVoters, 1, 2);
    assertOtherLeaderCommitsWithin(fiveVoters, 4500);
  }

  @Test
  void stalledLeaderResignsBesideALaggingFollower() {
    Cluster fiveVoters = Cluster.createSettled(5, 1);
    fiveVoters.getNode(2).crash();
    for (int count = 0; count < 1000; count++) {
      fiveVoters.commitCommand();
    }
    fiveVoters.getNode(1).setReadMillis(1000);
    fiveVoters.getNode(2).start();
    cutLinksToLeader(fiveVoters, 5);
    stallDisks(fiveVoters, 1);
    assertOtherLeaderCommitsWithin(fiveVoters, 4500);
  }

  @Test
  void leaderResignsIfItsOnlyMajorityIncludesAStalledFollower() {
    Cluster fiveVoters = Cluster.createSettled(5, 1);
    cutLinksToLeader(fiveVoters, 4, 5);
    stallDisks(fiveVoters, 2);
    assertOtherLeaderCommitsWithin(fiveVoters, 9000);
  }

  @Test
  void equallySlowDisksBesideACrashedNodeCauseNoElection() {
    cluster.getNode(3).crash();
    cluster.getNode(1).setSyncMillis(6000);
    cluster.getNode(2).setSyncMillis(5000);
    for (int count = 0; count < 5; count++) {
      cluster.commitCommand();
    }
    assertThat(leader.getTerm()).isEqualTo(term);
  }

  private void proposeSteadily(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      assertThat(leader.isAcceptingProposals()).isTrue();
      cluster.getDriver(1).proposeCommand();
      cluster.runFor(10);
    }
  }

  private static void assertOtherLeaderCommitsWithin(Cluster target, long limitMillis) {
    long startMillis = target.getNowMillis();
    target.getDriver(1).proposeCommand();
    target.waitForLeaderOtherThan(1);
    target.commitCommand();
    assertThat(target.getNowMillis() - startMillis).isLessThan(limitMillis);
  }

  private static void cutLinksToLeader(Cluster target, int... ids) {
    target
        .getNetwork()
        .dropPackets(packet -> packet.involves(1) && IntStream.of(ids).anyMatch(packet::involves));
    target.runFor(1000);
  }

  private static void stallDisks(Cluster target, int... ids) {
    for (int id : ids) {
      target.getNode(id).setSyncMillis(STALL_MILLIS);
    }
  }
}
