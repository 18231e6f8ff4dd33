package io.revmirror.client.internal.cluster;

import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.OTHER_CLUSTER_ID;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.runtime.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SilentLinkTest {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final ClusterConnections connections = cluster.connections;

  @BeforeEach
  void startClient() {
    cluster.startClient();
  }

  @Test
  void findsANewLeaderAfterAllConnectionsBecameHalfOpen() {
    cluster.nodes.forEach(ScriptedNode::makeLinksHalfOpen);
    cluster.announceLeader(2, 2);
    cluster.scheduler.runForMillis(6000);

    assertThat(connections.getLeader().getWelcome().nodeId()).isEqualTo(2);
  }

  @Test
  void followsARecoveryWhileTheFormerLeaderIsSilent() {
    makeUnreachable(cluster.getNode(1));
    for (ScriptedNode node : cluster.nodes.subList(1, 3)) {
      node.announceLeader(1, 2);
      cluster.recoverNode(node);
    }
    cluster.scheduler.runForMillis(10_000);

    assertThat(connections.getClusterId()).isEqualTo(OTHER_CLUSTER_ID);
  }

  @Test
  void staysWithASilentClusterWhoseFormerEndpointIsInAnotherCluster() {
    try (ScriptedCluster partial = new ScriptedCluster(1)) {
      partial.announceLeader(2, 2);
      partial.startClient();
      partial.getNode(1).restartInCluster(OTHER_CLUSTER_ID);
      partial.scheduler.runForMillis(1000);

      partial.nodes.subList(1, 3).forEach(SilentLinkTest::makeUnreachable);
      partial.scheduler.runForMillis(30_000);

      assertThat(partial.connections.getClusterId()).isEqualTo(CLUSTER_ID);
      assertThat(partial.connections.createNoQuorumFailure().getCode())
          .isEqualTo(ErrorCode.NO_QUORUM);
    }
  }

  @Test
  void reusesAConnectionThatResumesBeforeItsReplacement() {
    RpcConnection leader = connections.getLeader();
    makeUnreachable(cluster.getNode(1));
    cluster.scheduler.runForMillis(30_000);
    assertThat(connections.getLeader()).isNull();

    long messageCount = leader.getReceivedMessageCount();
    pushUploadProgress();
    assertThat(
            cluster.scheduler.runUntil(
                () -> leader.getReceivedMessageCount() > messageCount, SECONDS.toNanos(1)))
        .isTrue();
    assertThat(connections.isQuorumLost()).isFalse();
    cluster.runTwoTicks();

    assertThat(connections.getLeader()).isSameAs(leader);
  }

  @Test
  void keepsAConnectionThatResumesJustAfterANewHandshake() {
    RpcConnection leader = connections.getLeader();
    cluster.getNode(1).makeLinksHalfOpen();
    assertThat(
            cluster.scheduler.runUntil(
                () -> cluster.getMessages(Hello.class).size() > 3, SECONDS.toNanos(6)))
        .isTrue();
    cluster.runTwoTicks();

    pushUploadProgress();
    cluster.scheduler.runForMillis(1000);

    assertThat(connections.getLeader()).isSameAs(leader);
  }

  @Test
  void keepsAConnectionWhoseHeartbeatIsQueuedBehindAnUpload() {
    cluster.getNode(1).makeLinksHalfOpen();
    for (int second = 0; second < 30; second++) {
      pushUploadProgress();
      cluster.scheduler.runForMillis(1000);
    }

    assertThat(cluster.getMessages(Hello.class)).hasSize(3);
  }

  @Test
  void keepsIdleConnectionsWhetherHeartbeatsSucceedOrFail() {
    cluster
        .getNode(2)
        .setFixedReply(DelayProbe.class, new Failure(ErrorCode.NOT_READY, "recovering"));
    cluster.scheduler.runForMillis(60_000);

    assertThat(cluster.getMessages(Hello.class)).hasSize(3);
  }

  @Test
  void keepsOnlyTheLatestReplacedConnectionsOpen() {
    List<RpcConnection> replacedConnections = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      replacedConnections.add(connections.getLeader());
      cluster.getNode(1).makeLinksHalfOpen();
      cluster.scheduler.runForMillis(6000);
    }

    assertThat(replacedConnections)
        .map(RpcConnection::isOpen)
        .containsExactly(false, false, true, true, true, true);
  }

  private void pushUploadProgress() {
    Connection connection = cluster.getNode(1).getRequests(Hello.class).getFirst().connection();
    connection.send(Connection.PUSH_REQUEST_ID, new Success());
  }

  private static void makeUnreachable(ScriptedNode node) {
    node.makeLinksHalfOpen();
    node.setFixedReply(Hello.class, new Failure(ErrorCode.UNAVAILABLE, "unreachable"));
  }
}
