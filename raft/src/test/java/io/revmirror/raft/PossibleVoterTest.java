package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.TimeoutNow;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.DiskImage;
import io.revmirror.raft.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PossibleVoterTest {
  @ParameterizedTest
  @CsvSource({
    "3, 0, 0, 2, true", "3, 1, 0, 2, true", "5, 1, 0, 3, true", "1, 1, 0, 1, true",
        "3, 0, 2, 3, true", "5, 0, 1, 4, true",
    "3, 2, 0, 2, false", "3, 1, 1, 2, false", "3, 0, 1, 2, false", "3, 0, 2, 2, false",
        "2, 0, 3, 2, false", "1, 0, 1, 1, false"
  })
  void restartedVotersMustOutnumberTheSilentPossibleVoters(
      int voterCount,
      int learnerCount,
      int unknownCount,
      int restartedCount,
      boolean expectsLeader) {
    Cluster cluster = Cluster.createSettled(voterCount, learnerCount, 1);
    restartWithUnknownNodes(cluster, unknownCount, restartedCount);
    cluster.runFor(expectsLeader ? 300 : 10_000);

    assertThat(cluster.findLeader().isPresent()).isEqualTo(expectsLeader);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, true", "1, 1, false", "2, 2, false"})
  void onlyASoleVoterDisregardsHostsThatRefuseTheConnection(
      int voterCount, int refusingCount, boolean expectsLeader) {
    Cluster cluster = Cluster.createSettled(voterCount, 1);
    restartWithUnknownNodes(cluster, 2, voterCount);
    for (SimulatedNode voter : cluster.getNodes().subList(0, voterCount)) {
      IntStream.rangeClosed(voterCount + 1, voterCount + refusingCount)
          .forEach(id -> voter.getRaft().setConnectionRefused(id, true));
    }
    cluster.runFor(10_000);

    assertThat(cluster.findLeader().isPresent()).isEqualTo(expectsLeader);
  }

  @Test
  void startingTheUnknownNodeEndsTheWait() {
    Cluster cluster = Cluster.createSettled(3, 1);
    restartWithUnknownNodes(cluster, 1, 2);
    cluster.getNode(4).start();

    assertThat(cluster.waitForLeader().getId()).isIn(1, 2);
  }

  @Test
  void transferToTheNewHostDoesNotLetTheFormerHostSkipThePreVote() {
    Cluster cluster = Cluster.createSettled(1, 1);
    SimulatedNode founder = cluster.getNode(1);
    founder.moveToNewHost(founder.copyDisk());
    founder.start();
    cluster.addVoter();
    cluster.addVoter();
    founder.returnToFormerHost();
    founder.start();
    cluster.getNetwork().isolateNode(1);
    founder.getRaft().onMessage(2, new TimeoutNow(cluster.getRaft(2).getTerm()));
    cluster.runFor(1000);

    assertThat(founder.getRaft().isLeader()).isFalse();
  }

  @Test
  void learnersWithLongerLogsDoNotPreventAnElection() {
    Cluster cluster = crashLeaderAfterOnlyLearnersGotAnEntry(1);

    assertThat(cluster.waitForLeader().getId()).isIn(2, 3);
    cluster.commitCommand();
  }

  @Test
  void learnersWithLongerLogsDoNotDelayAColdStart() {
    for (int seed = 0; seed < 50; seed++) {
      Cluster cluster = crashLeaderAfterOnlyLearnersGotAnEntry(seed);
      List<SimulatedNode> voters = cluster.getNodes().subList(0, 3);
      voters.forEach(SimulatedNode::powerOff);
      voters.getFirst().replaceDisk(new DiskImage());
      voters.subList(1, 3).forEach(SimulatedNode::start);
      cluster.runFor(5000);
      assertThat(cluster.findLeader()).isEmpty();

      voters.getFirst().start();
      cluster.runFor(5000);

      assertThat(cluster.findLeader()).as("leader with seed %d", seed).isPresent();
    }
  }

  private static Cluster crashLeaderAfterOnlyLearnersGotAnEntry(long seed) {
    Cluster cluster = Cluster.createSettled(3, /* learnerCount= */ 2, seed);
    cluster.waitForConvergence();
    cluster.getNetwork().dropPackets(packet -> packet.involves(2) || packet.involves(3));
    long index = cluster.getDriver(1).proposeCommand();
    cluster.runUntil(
        () -> IntStream.of(4, 5).allMatch(id -> cluster.getRaft(id).getDurableIndex() == index));
    cluster.getNode(1).crash();
    cluster.runFor(100);
    cluster.getNetwork().clearFilters();
    return cluster;
  }

  private static void restartWithUnknownNodes(
      Cluster cluster, int unknownCount, int restartedCount) {
    cluster.waitForConvergence();
    IntStream.range(0, unknownCount).forEach(_ -> cluster.addEmptyNode());
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(10);
    cluster.getNodes().subList(0, restartedCount).forEach(SimulatedNode::start);
  }
}
