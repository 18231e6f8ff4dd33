package io.revmirror.client.internal.cluster;

import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.OTHER_CLUSTER_ID;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.testkit.Machine;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConnectionsTest {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final ClusterConnections connections = cluster.connections;

  @BeforeEach
  void startClient() {
    cluster.startClient();
  }

  @Test
  void discoversTheLeaderThroughOneEndpoint() {
    try (ScriptedCluster partial = new ScriptedCluster(1)) {
      partial.announceLeader(2, 3);
      partial.startClient();

      assertThat(partial.connections.getLeader().getWelcome().nodeId()).isEqualTo(3);
      assertThat(partial.connections.rankNodes(0)).map(NodeLink::getNodeId).hasSize(3).endsWith(3);
    }
  }

  @Test
  void keepsMembersThatACatchingUpNodeOmits() {
    try (ScriptedCluster partial = new ScriptedCluster(1)) {
      partial.startClient();
      List<Member> outdatedMembers = List.of(new Member(1, partial.getNode(1).getEndpoint(), true));
      partial.getNode(3).pushMessage(new Topology(1, 1, outdatedMembers));
      partial.getNode(2).announceLeader(2, 0);
      partial.getNode(1).getMachine().killProcess();
      partial.runTwoTicks();

      partial.getNode(2).announceLeader(2, 2);
      partial.runTwoTicks();

      assertThat(partial.connections.getProblem()).isEmpty();
      assertThat(partial.connections.getLeader().getWelcome().nodeId()).isEqualTo(2);
    }
  }

  @Test
  void removesMembersThatTheLeaderOmits() {
    try (ScriptedCluster partial = new ScriptedCluster(1)) {
      partial.startClient();
      Member leader = new Member(1, partial.getNode(1).getEndpoint(), true);

      partial.getNode(1).pushMessage(new Topology(1, 1, List.of(leader)));
      partial.runTwoTicks();

      assertThat(partial.connections.getEndpoints()).containsExactly(leader.endpoint());
    }
  }

  @Test
  void followsAFailoverWithoutAHandshake() {
    cluster.announceLeader(2, 2);

    assertThat(getLeaderId()).isEqualTo(2);
    assertThat(cluster.getMessages(Hello.class)).hasSize(3);
  }

  @Test
  void keepsADisputedLeaderOnlyWhileANodeThatNamesItAnswers() {
    cluster.getNode(3).announceLeader(1, 0);
    assertThat(
            cluster.scheduler.runUntil(() -> connections.getLeader() == null, SECONDS.toNanos(10)))
        .isFalse();

    cluster.getNode(1).makeConnectionsHalfOpen();
    assertThat(
            cluster.scheduler.runUntil(() -> connections.getLeader() == null, SECONDS.toNanos(2)))
        .isFalse();

    cluster.getNode(2).announceLeader(1, 0);
    cluster.runTwoTicks();
    assertThat(connections.getLeader()).isNull();

    cluster.getNode(2).announceLeader(1, 1);
    cluster.runTwoTicks();
    assertThat(getLeaderId()).isEqualTo(1);
  }

  @Test
  void reportsALossOfQuorumOnlyAfterTheFailoverTimeout() {
    cluster.announceLeader(2, 0);
    cluster.scheduler.runForMillis(1800);
    assertThat(connections.isQuorumLost()).isFalse();

    cluster.scheduler.runForMillis(300);
    assertThat(connections.isQuorumLost()).isTrue();
    assertThat(connections.getProblem()).contains("no leader", "3 reachable nodes");

    cluster.announceLeader(3, 3);
    assertThat(connections.isQuorumLost()).isFalse();
    assertThat(connections.getProblem()).isEmpty();
  }

  @Test
  void doesNotReportNodesOfAnElectionAsIgnored() {
    cluster.announceLeader(2, 2);
    cluster.commitRow();
    cluster.recordSeenRevision(2);
    cluster.nodes.forEach(
        node -> node.setFixedReply(DelayProbe.class, new Failure(ErrorCode.NO_QUORUM, "")));
    cluster.getNode(1).announceLeader(1, 0);
    cluster.nodes.subList(1, 3).forEach(node -> node.announceLeader(3, 3));
    cluster.scheduler.runForMillis(3000);

    assertThat(connections.getProblem()).contains("no leader").doesNotContain("ignored");
  }

  @Test
  void ignoresALeaderOfAnEarlierTerm() {
    RpcConnection deposed = connections.getLeader();
    cluster.getNode(2).announceLeader(2, 2);
    cluster.runTwoTicks();

    cluster.getNode(2).getMachine().killProcess();
    cluster.runTwoTicks();

    assertThat(connections.getLeader()).isNull();
    assertThat(connections.isCurrent(deposed)).isFalse();
    assertThat(connections.getProblem())
        .contains("store1:7400, the leader of term 1, is ignored after term 2");
  }

  @Test
  void ignoresANewLeaderThatLackedTheSeenRevisionEvenOnceItReusesIt() {
    cluster.recordSeenRevision(2);

    cluster.announceLeader(2, 2);
    cluster.scheduler.runForMillis(2100);
    assertThat(connections.getLeader()).isNull();
    assertThat(connections.createNoQuorumFailure().getCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);

    cluster.commitRow();
    cluster.runTwoTicks();
    assertThat(connections.getLeader()).isNull();
  }

  @Test
  void staysWithAMinorityBesideAnotherCluster() {
    cluster.announceLeader(1, 0);
    cluster.nodes.subList(1, 3).forEach(node -> node.restartInCluster(OTHER_CLUSTER_ID));
    cluster.scheduler.runForMillis(10_000);

    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);
  }

  @Test
  void staysWithALeaderlessMajorityWhoseFormerEndpointIsInAnotherCluster() {
    try (ScriptedCluster partial = new ScriptedCluster(1)) {
      partial.startClient();
      partial.announceLeader(2, 0);
      partial.getNode(1).restartInCluster(OTHER_CLUSTER_ID);
      partial.scheduler.runForMillis(5000);

      assertThat(partial.connections.getClusterId()).isEqualTo(CLUSTER_ID);
    }
  }

  @Test
  void doesNotFollowAMinorityIntoAnotherCluster() {
    cluster.nodes.forEach(node -> node.getMachine().killProcess());
    cluster.getNode(1).restartInCluster(OTHER_CLUSTER_ID);
    cluster.scheduler.runForMillis(3000);

    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);
    assertThat(connections.getProblem()).contains("the store was replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsToItsNodeAfterAnotherHasAnsweredAtTheFormerAddress(boolean isOtherCluster) {
    Topology topology = connections.getLeader().getTopology();
    Machine formerMachine = cluster.getNode(1).getMachine();
    cluster.reassignEndpoint(
        1,
        isOtherCluster
            ? new Welcome(OTHER_CLUSTER_ID, 1, topology)
            : new Welcome(CLUSTER_ID, 2, topology));
    formerMachine.killProcess();
    cluster.scheduler.runForMillis(60_000);
    assertThat(connections.getLeader()).isNull();
    assertThat(cluster.getNode(1).getRequests(Hello.class)).hasSizeBetween(2, 30);

    cluster.reassignEndpoint(1, new Welcome(CLUSTER_ID, 1, topology));
    cluster.scheduler.runForMillis(11_000);

    assertThat(getLeaderId()).isEqualTo(1);
  }

  @Test
  void replacesAHalfOpenConnectionWhileThereIsNoLeader() {
    cluster.announceLeader(2, 0);
    cluster.getNode(2).getMachine().losePower();
    cluster.getNode(2).announceLeader(3, 2);
    cluster.getNode(2).restartInCluster(CLUSTER_ID);
    cluster.scheduler.runForMillis(1000);

    assertThat(getLeaderId()).isEqualTo(2);
  }

  @Test
  void reportsRefusedHandshakesInsteadOfNoQuorum() {
    for (ScriptedNode node : cluster.nodes) {
      node.setFixedReply(Hello.class, new Failure(ErrorCode.PERMISSION_DENIED, "revoked"));
      node.restartInCluster(CLUSTER_ID);
    }
    cluster.runTwoTicks();

    assertThat(connections.createNoQuorumFailure().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private int getLeaderId() {
    return connections.getLeader().getWelcome().nodeId();
  }
}
