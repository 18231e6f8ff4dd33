package io.revmirror.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads, and each node has its own certificate. */
class RevocationListTest {
  private static final Identity PEER = new Identity("peer", Role.READER, List.of());

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final ClusterConnections connections = cluster.connections;

  @BeforeEach
  void startClient() {
    cluster.nodes.forEach(
        node ->
            node.getMachine()
                .setIdentity(new Identity("node-" + node.getId(), Role.NODE, List.of())));
    cluster.startClient();
  }

  @Test
  void peersAreServedOnlyWithinTwoSecondsOfSendingAQuorumRead() {
    assertThat(connections.findPeerRefusal(PEER).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    LongPredicate read = startRead(2);
    cluster.scheduler.runForMillis(1900);

    assertThat(read.test(1)).isTrue();
    assertThat(connections.findPeerRefusal(PEER)).isNull();

    cluster.scheduler.runForMillis(101);
    assertThat(connections.getLeader()).isNotNull();
    assertThat(connections.findPeerRefusal(PEER).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(connections.findPeerRefusal(Identity.LOOPBACK)).isNull();
  }

  @Test
  void onlyALaterQuorumReadRemovesAName() {
    LongPredicate earlierRead = startRead(2);
    pushNames(1, "peer");
    cluster.getNode(1).getMachine().killProcess();
    cluster.runTwoTicks();

    assertThat(earlierRead.test(1)).isTrue();
    assertThat(connections.findPeerRefusal(PEER)).isEqualTo(RevokedIdentities.createRefusal(PEER));

    assertThat(startRead(2).test(1)).isTrue();
    assertThat(connections.findPeerRefusal(PEER)).isNull();
  }

  @Test
  void handshakeWithTheLeaderRemovesNoName() {
    pushNames(1, "peer");

    cluster.getNode(1).restartInCluster(ScriptedCluster.CLUSTER_ID);
    cluster.scheduler.runForMillis(1000);

    assertThat(connections.getLeader().getWelcome().nodeId()).isEqualTo(1);
    assertThat(connections.findPeerRefusal(PEER)).isEqualTo(RevokedIdentities.createRefusal(PEER));
  }

  @Test
  void nodeWithARevokedCertificateIsIgnored() {
    RpcConnection revoked = connections.getLeader();
    LongPredicate read = startRead(1);
    pushNames(2, "node-1");
    pushNames(3, "node-1");
    pushNames(1, "node-2", "node-3");
    cluster.scheduler.runForMillis(3000);

    assertThat(connections.getLeader()).isNull();
    assertThat(connections.rankNodes(0)).map(NodeLink::getNodeId).containsExactlyInAnyOrder(2, 3);
    assertThat(connections.getEndpoints()).doesNotContain(revoked.getEndpoint());
    assertThat(read.test(1)).isFalse();
    assertThat(connections.tryRecordRevision(revoked, 1)).isFalse();
    assertThat(connections.createNoQuorumFailure())
        .hasMessageContaining("store1:7400 has the revoked identity 'node-1'");
  }

  @Test
  void idleClientReturnsToAReinstatedLeaderOnceAMajorityConfirmsIt() {
    cluster.nodes.forEach(
        node -> node.setFixedReply(DelayProbe.class, new Failure(ErrorCode.NO_QUORUM, "")));
    pushNames(2, "node-1");
    pushNames(2);
    cluster.scheduler.runForMillis(1000);
    assertThat(connections.getLeader()).isNull();

    cluster.nodes.forEach(node -> node.setFixedReply(DelayProbe.class, null));
    cluster.scheduler.runForMillis(1000);
    assertThat(connections.getLeader().getWelcome().nodeId()).isEqualTo(1);
  }

  private LongPredicate startRead(int nodeId) {
    return connections.createReadCheck(
        connections.rankNodes(0).stream()
            .filter(link -> link.getNodeId() == nodeId)
            .findFirst()
            .orElseThrow()
            .getConnection());
  }

  private void pushNames(int nodeId, String... names) {
    cluster.getNode(nodeId).pushMessage(new RevokedIdentities(List.of(names)));
    cluster.runTwoTicks();
  }
}
