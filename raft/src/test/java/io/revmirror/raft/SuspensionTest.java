package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.simulation.Cluster;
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
    RaftNode node = cluster.getRaft(voterCount);
    node.setMinLogTerm(node.getLastPosition().term() + termIncrement);
    cluster.runFor(10_000);

    assertThat(cluster.findLeader().isPresent()).isEqualTo(expectsLeader);
  }
}
