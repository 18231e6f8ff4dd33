package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedDriver;
import io.revmirror.raft.simulation.SimulatedNetwork;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Followers learn of commits from each other, so the leader may be the last to know. */
class SyncNoticeTest {
  private final Cluster cluster = Cluster.createSettled(5, 1);
  private final SimulatedNetwork network = cluster.getNetwork();
  private final SimulatedDriver leader = cluster.getDriver(1);
  private final SimulatedDriver follower = cluster.getDriver(2);

  @Test
  void readIncludesACommitThatOnlyFollowersKnowOf() {
    IntStream.of(4, 5).forEach(id -> cluster.getNode(id).setSyncMillis(200));
    network.dropPackets(packet -> packet.senderId() <= 3 && packet.recipientId() == 1);
    long index = leader.proposeCommand();
    cluster.runFor(20);
    assertThat(follower.getAppliedIndex()).isEqualTo(index);
    assertThat(leader.getAppliedIndex()).isLessThan(index);

    leader.requestRead();
    cluster.runUntil(() -> leader.getLastReadIndex() != null);
    assertThat(leader.getLastReadIndex().index()).isEqualTo(index);
  }

  @Test
  void readIncludesACommitThatFollowersAnnouncedBeforeTheyRestarted() {
    IntStream.of(4, 5).forEach(id -> cluster.getNode(id).setSyncMillis(200));
    network.dropPackets(packet -> packet.message() instanceof AppendResponse);
    long index = leader.proposeCommand();
    cluster.runUntil(() -> follower.getAppliedIndex() == index);
    for (int id = 2; id <= 3; id++) {
      cluster.getNode(id).crash();
      cluster.getNode(id).setSyncMillis(200);
      cluster.getNode(id).start();
    }
    network.clearFilters();

    leader.requestRead();
    cluster.runUntil(() -> leader.getLastReadIndex() != null);
    assertThat(leader.getLastReadIndex().index()).isEqualTo(index);
  }

  @Test
  void readDoesNotWaitForStalledDisks() {
    IntStream.of(3, 4, 5).forEach(id -> cluster.getNode(id).setSyncMillis(5000));
    long index = leader.proposeCommand();
    leader.requestRead();
    cluster.runFor(20);
    assertThat(leader.getLastReadIndex().index()).isEqualTo(index - 1);
  }

  @Test
  void followerWithoutNoticesLearnsOfACommitAtTheNextTick() {
    network.dropPackets(packet -> packet.message() instanceof SyncNotice);
    for (int count = 0; count < 10; count++) {
      long index = cluster.commitCommand();
      cluster.runFor(14);
      assertThat(follower.getAppliedIndex()).isEqualTo(index);
    }
  }

  @Test
  void noticeOfAnotherIncarnationDoesNotCount() {
    IntStream.of(4, 5).forEach(id -> cluster.getNode(id).crash());
    network.holdPackets(packet -> packet.senderId() == 3);
    long index = leader.proposeCommand();
    cluster.runFor(20);
    RaftNode raft = cluster.getRaft(2);
    long incarnation = raft.getMembership().incarnationsById().get(3);

    raft.onMessage(3, new SyncNotice(raft.getTerm(), incarnation + 1, index));
    cluster.runFor(20);
    assertThat(follower.getAppliedIndex()).isLessThan(index);
    raft.onMessage(3, new SyncNotice(raft.getTerm(), incarnation, index));
    cluster.runFor(20);
    assertThat(follower.getAppliedIndex()).isEqualTo(index);
  }
}
