package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mirror that sends its own probes loses some or all of its nodes. Node 1 leads. */
class MirrorIsolationTest {
  private static final Identity PEER = new Identity("peer", Role.READER, List.of());

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final MirrorSync sync =
      new MirrorSync(
          cluster.context,
          cluster.connections,
          new RetainedState(new LoadOptions(Scope.ALL, null, null, CompressionPolicy.DEFAULT)));

  @BeforeEach
  void startMirror() {
    cluster.commitRow();
    cluster.startClient();
    cluster.scheduler.runForMillis(3000);
    assertThat(cluster.connections.findPeerRefusal(PEER)).isNull();
  }

  @Test
  void refusesPeersWhileNoNodeCanReportARevocation() {
    cluster.nodes.forEach(node -> node.getMachine().killProcess());

    assertPeersRefusedAfterTwoSeconds();
  }

  @Test
  void refusesPeersIfOnlyASilentLeaderKeepsItsConnection() {
    cluster.getNode(1).makeConnectionsHalfOpen();
    cluster.getNode(1).setFixedReply(Hello.class, new Failure(ErrorCode.UNAUTHENTICATED, ""));
    List.of(2, 3).forEach(this::refuseConnections);

    assertPeersRefusedAfterTwoSeconds();
  }

  @Test
  void refusesPeersIfOnlyAnIsolatedFollowerKeepsItsConnection() {
    List.of(1, 2).forEach(this::refuseConnections);
    Failure refusal = new Failure(ErrorCode.NO_QUORUM, "");
    cluster.getNode(3).setFixedReply(Probe.class, refusal);
    cluster.getNode(3).setFixedReply(DelayProbe.class, refusal);

    assertPeersRefusedAfterTwoSeconds();
  }

  @Test
  void keepsItsCopyAcrossARecoveryThatClosesNoConnection() {
    cluster.nodes.forEach(ScriptedNode::makeLinksHalfOpen);
    cluster.nodes.forEach(cluster::recoverNode);
    cluster.scheduler.runForMillis(10_000);
    cluster.commitRow();

    assertThat(sync.getStatistics().state()).isEqualTo(MirrorState.READY);
    assertThat(sync.getStatistics().revision()).isEqualTo(ScriptedCluster.RECOVERED_REVISION + 1);
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  private void refuseConnections(int nodeId) {
    cluster.getNode(nodeId).setFixedReply(Hello.class, new Failure(ErrorCode.UNAUTHENTICATED, ""));
    cluster.getNode(nodeId).restartInCluster(ScriptedCluster.CLUSTER_ID);
  }

  private void assertPeersRefusedAfterTwoSeconds() {
    cluster.scheduler.runForMillis(2000);
    assertThat(cluster.connections.findPeerRefusal(PEER))
        .extracting(Failure::code)
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
