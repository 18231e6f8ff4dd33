package io.revmirror.client.internal.cluster;

import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.OTHER_CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ClusterHistory.Epoch;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client has seen revision 2 under the leader of term 5. */
class ClusterBindingTest {
  private static final Failure NO_QUORUM = new Failure(ErrorCode.NO_QUORUM, "");

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final ClusterConnections connections = cluster.connections;

  @BeforeEach
  void startClient() {
    cluster.commitRow();
    cluster.announceLeader(5, 1);
    cluster.startClient();
    cluster.recordSeenRevision(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6})
  void refusesAStoreBehindTheSeenRevisionEvenAfterItHasPassedIt(long term) {
    cluster.recordSeenRevision(3);

    cluster.nodes.forEach(node -> node.restartInCluster(CLUSTER_ID));
    cluster.announceLeader(term, 1);
    assertFailsWith(ErrorCode.HISTORY_MISMATCH);

    cluster.commitRow();
    assertFailsWith(ErrorCode.HISTORY_MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6})
  void refusesAForkAboveTheSeenRevisionUntilItsOwnHistoryReturns(long term) {
    cluster.commitRow();
    restartNodes(term, ClusterHistory.EMPTY.withEpoch(new Epoch(7, 1)));
    assertFailsWith(ErrorCode.HISTORY_MISMATCH);
    assertThat(connections.rankNodes(0)).isEmpty();

    restartNodes(7, ClusterHistory.EMPTY.withEpoch(new Epoch(8, 2)));
    assertThat(connections.getLeader()).isNotNull();
    assertThat(connections.findHistoryMismatch()).isNull();
  }

  @Test
  void laggingAndDeposedNodesCauseNoMismatch() {
    cluster.getNode(2).announceHistory(ClusterHistory.EMPTY.withEpoch(new Epoch(7, 2)));
    cluster.getNode(2).commitRow();
    cluster.getNode(2).announceLeader(6, 2);
    cluster.runTwoTicks();
    cluster.recordSeenRevision(3);

    cluster.getNode(2).getMachine().killProcess();
    for (int nodeId : new int[] {1, 3}) {
      cluster.getNode(nodeId).setFixedReply(DelayProbe.class, NO_QUORUM);
      cluster.getNode(nodeId).restartInCluster(CLUSTER_ID);
    }

    assertFailsWith(ErrorCode.NO_QUORUM);
  }

  @Test
  void neverFollowsAnotherClusterAndReturnsToItsOwn() {
    cluster.nodes.forEach(node -> node.restartInCluster(OTHER_CLUSTER_ID));
    assertFailsWith(ErrorCode.CLUSTER_MISMATCH);
    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);

    restartNodes(6, ClusterHistory.EMPTY);
    assertThat(connections.getLeader()).isNotNull();
  }

  @Test
  void waitsForAnotherClusterThatHasNoQuorumYet() {
    for (ScriptedNode node : cluster.nodes) {
      node.setFixedReply(DelayProbe.class, NO_QUORUM);
      node.restartInCluster(OTHER_CLUSTER_ID);
    }

    assertFailsWith(ErrorCode.NO_QUORUM);
  }

  @Test
  void followsARecoveryOnAMinorityOfItsEndpointsBesideAnOldNode() {
    RpcConnection formerLeader = connections.getLeader();
    cluster.getNode(1).announceLeader(5, 0);
    cluster.getNode(3).getMachine().killProcess();
    cluster.recoverNode(cluster.getNode(2));
    cluster.getNode(2).announceLeader(1, 2);
    cluster.scheduler.runForMillis(1000);

    assertThat(connections.getLeader().getWelcome().clusterId()).isEqualTo(OTHER_CLUSTER_ID);
    assertThat(connections.getMinReadRevision()).isEqualTo(2);
    assertThat(connections.tryRecordRevision(formerLeader, 3)).as("a late reply").isFalse();
    connections.requireKeptRevision(2);
    assertThatThrownBy(() -> connections.requireKeptRevision(3)).hasMessageContaining("revision 3");
  }

  @Test
  void staysWithItsLeaderBesideARecoveredCopy() {
    cluster.recoverNode(cluster.getNode(2));
    cluster.getNode(2).announceLeader(6, 2);
    cluster.scheduler.runForMillis(5000);

    assertThat(connections.getLeader().getWelcome().clusterId()).isEqualTo(CLUSTER_ID);
  }

  @Test
  void refusesARecoveryThatLostTheSeenRevision() {
    cluster.recordSeenRevision(3);

    cluster.nodes.forEach(cluster::recoverNode);

    assertFailsWith(ErrorCode.HISTORY_MISMATCH);
    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);
  }

  private void restartNodes(long term, ClusterHistory history) {
    for (ScriptedNode node : cluster.nodes) {
      node.restartInCluster(CLUSTER_ID);
      node.announceHistory(history);
      node.announceLeader(term, 1);
    }
    cluster.scheduler.runForMillis(500);
  }

  private void assertFailsWith(ErrorCode expectedCode) {
    cluster.scheduler.runForMillis(3000);
    assertThat(connections.getLeader()).isNull();
    assertThat(connections.createNoQuorumFailure().getCode()).isEqualTo(expectedCode);
  }
}
