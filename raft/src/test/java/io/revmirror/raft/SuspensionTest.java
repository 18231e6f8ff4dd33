package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.simulation.Cluster;
import io.revmirror.raft.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The restrictions with which a recovery keeps nodes from voting. */
class SuspensionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void suspendedNodeKeepsItsTermAndLogAndCompletesNoMajority(int id) {
    Cluster cluster = Cluster.createSettled(3, 1);
    RaftNode node = cluster.getRaft(id);
    long term = node.getTerm();
    LogPosition lastPosition = node.getLastPosition();
    node.setSuspended(true);
    cluster.commitCommand();
    cluster.getNode(3).crash();
    cluster.runFor(10_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(node.getTerm()).isEqualTo(term);
    assertThat(node.getLastPosition()).isEqualTo(lastPosition);
    assertThat(node.isFullyPersisted()).isTrue();

    node.setSuspended(false);
    cluster.commitCommand();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, true", "1, 1, false", "3, 0, true", "3, 1, false"})
  void coldStartElectsNoLogBelowTheMinLogTermOfOneMember(
      int voterCount, int termIncrement, boolean expectsLeader) {
    Cluster cluster = new Cluster(voterCount, 1);
    restartWithMinLogTerm(cluster.getNode(voterCount), termIncrement);
    cluster.runFor(10_000);

    assertThat(cluster.findLeader().isPresent()).isEqualTo(expectsLeader);
  }

  @ParameterizedTest
  @CsvSource({"0, DAMAGED", "1, UNVERIFIED"})
  void logBelowTheMinLogTermSupersedesNoDisk(int termIncrement, DiskState expectedState) {
    SimulatedNode node = Cluster.createSettled(3, 1).getNode(3);
    restartWithMinLogTerm(node, termIncrement);
    RaftNode raft = node.getRaft();
    raft.checkLineage(1, raft.getLastPosition(), raft.getIncarnation() + 1);

    assertThat(raft.getStatus().diskState()).isEqualTo(expectedState);
  }

  private static void restartWithMinLogTerm(SimulatedNode node, int termIncrement) {
    node.setMinLogTerm(node.getRaft().getLastPosition().term() + termIncrement);
    node.powerOff();
    node.start();
  }
}
