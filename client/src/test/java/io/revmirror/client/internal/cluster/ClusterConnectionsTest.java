package io.revmirror.client.internal.cluster;

import io.revmirror.testkit.Machine;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.OTHER_CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.RESTORED_CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void ignoresALeaderOfAnEarlierTerm() {
    RpcConnection deposed = connections.getLeader();
    cluster.getNode(2).announceLeader(2, 2);
    cluster.runTwoTicks();

    cluster.getNode(2).getMachine().killProcess();
    cluster.runTwoTicks();

    assertThat(connections.getLeader()).isNull();
    assertThat(connections.isCurrent(deposed)).isFalse();
    assertThat(connections.getProblem()).contains("store1:7400 in term 1 is ignored after term 2");
  }

  @Test
  void ignoresANewLeaderUntilItHasTheRevisionFloor() {
    connections.raiseRevisionFloor(2);

    cluster.announceLeader(2, 2);
    cluster.scheduler.runForMillis(2100);
    assertThat(connections.getLeader()).isNull();
    assertThat(connections.hasLostCommits()).isTrue();

    cluster.commitRow();
    assertThat(getLeaderId()).isEqualTo(2);
  }

  @Test
  void followsAnotherClusterOnlyOnceNoNodeOfTheFirstAnswers() {
    connections.raiseRevisionFloor(7);
    cluster.nodes.subList(1, 3).forEach(node -> node.restartInCluster(OTHER_CLUSTER_ID));
    cluster.scheduler.runForMillis(3000);
    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);
    assertThat(connections.getEndpoints()).containsExactly(cluster.getNode(1).getEndpoint());

    cluster.getNode(1).getMachine().killProcess();
    cluster.runTwoTicks();
    assertThat(connections.getClusterId()).isEqualTo(OTHER_CLUSTER_ID);
    assertThat(connections.getRevisionFloor()).isEqualTo(7);
  }

  @Test
  void followsAnotherClusterWhileAMinorityOfTheFirstAnswersWithoutALeader() {
    connections.raiseRevisionFloor(7);
    cluster.getNode(1).announceLeader(1, 0);
    cluster.nodes.subList(1, 3).forEach(node -> node.restartInCluster(RESTORED_CLUSTER_ID));
    cluster.getNode(2).announceLeader(1, 2);
    cluster.getNode(3).announceLeader(1, 2);
    cluster.scheduler.runForMillis(1800);
    assertThat(connections.getClusterId()).isEqualTo(CLUSTER_ID);

    cluster.scheduler.runForMillis(10_000);
    assertThat(connections.getClusterId()).isEqualTo(RESTORED_CLUSTER_ID);
    assertThat(getLeaderId()).isEqualTo(2);
  }

  @Test
  void followsARestoreThatStartedBesideTheOldLeader() {
    cluster.getNode(3).restartInCluster(RESTORED_CLUSTER_ID);
    cluster.scheduler.runForMillis(3000);
    cluster.getNode(1).announceLeader(1, 0);
    cluster.getNode(2).restartInCluster(RESTORED_CLUSTER_ID);
    cluster.nodes.subList(1, 3).forEach(node -> node.announceLeader(1, 2));
    cluster.scheduler.runForMillis(10_000);

    // A known issue: journal/bug-old-node-blocks-following-a-restore.md.
    ExpectedFailure.assertFails(
        RESTORED_CLUSTER_ID.toString(),
        () -> assertThat(connections.getClusterId()).isEqualTo(RESTORED_CLUSTER_ID));
  }

  @Test
  void staysWithAMinorityIfTheOtherClusterIsNotRestored() {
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

  @Test
  void refusesPeersWhileNoNodeCanReportARevocation() {
    Identity identity = new Identity("peer", Role.READER, List.of());
    assertThat(connections.findPeerRefusal(identity)).isNull();

    cluster.nodes.forEach(node -> node.getMachine().killProcess());
    cluster.runTwoTicks();

    assertThat(connections.findPeerRefusal(identity))
        .extracting(Failure::code)
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusesPeersIfOnlyASilentLeaderKeepsTheConnectionOfARevokedClient() {
    cluster.getNode(1).makeConnectionsHalfOpen();
    for (ScriptedNode node : cluster.nodes.subList(1, 3)) {
      node.setFixedReply(Hello.class, new Failure(ErrorCode.PERMISSION_DENIED, "revoked"));
      node.restartInCluster(CLUSTER_ID);
    }
    cluster.scheduler.runForMillis(3000);
    Identity identity = new Identity("peer", Role.READER, List.of());

    // A known issue: journal/bug-silent-links-delay-peer-revocation.md.
    ExpectedFailure.assertFails(
        "the refusal",
        () -> assertThat(connections.findPeerRefusal(identity)).as("the refusal").isNotNull());
  }

  @Test
  void refusesPeersIfOnlyAFollowerKeepsTheConnectionOfARevokedClient() {
    for (ScriptedNode node : cluster.nodes.subList(0, 2)) {
      node.setFixedReply(Hello.class, new Failure(ErrorCode.PERMISSION_DENIED, "revoked"));
      node.restartInCluster(CLUSTER_ID);
    }
    cluster.scheduler.runForMillis(1000);

    assertThat(connections.findPeerRefusal(new Identity("peer", Role.READER, List.of())))
        .isNotNull();
  }

  @Test
  void floorOfTheFormerClusterMayBeLostInTheRestoredOne() {
    connections.raiseRevisionFloor(7);
    cluster.nodes.forEach(node -> node.restartInCluster(OTHER_CLUSTER_ID));
    cluster.scheduler.runForMillis(3000);
    connections.recordSkippedRange(new SkippedRange(5, 100, new SkippedRange.Tail(5, 0, 0, false)));

    connections.requireNotLost(connections.getRevisionFloor());
    assertThatThrownBy(() -> connections.requireUnambiguous(7)).hasMessageContaining("revision 7");
  }

  @Test
  void usesARestoredClusterOnlyOnceALeaderHasReportedItsRanges() {
    cluster.announceLeader(1, 0);
    cluster.nodes.forEach(node -> node.restartInCluster(RESTORED_CLUSTER_ID));
    cluster.scheduler.runForMillis(3000);
    assertThat(connections.getClusterId()).isEqualTo(RESTORED_CLUSTER_ID);
    assertThat(connections.rankNodes(0)).isEmpty();

    cluster.announceLeader(2, 2);
    assertThat(connections.rankNodes(0)).hasSize(3);
  }

  @Test
  void lateReplyOfTheFormerClusterDoesNotPreventFollowingARestore() {
    DelayProbe reply = new DelayProbe(100, List.of(new SkippedRange(5, 100).toRestoredRange()));
    for (ScriptedNode node : cluster.nodes) {
      node.setFixedReply(DelayProbe.class, reply);
      node.restartInCluster(RESTORED_CLUSTER_ID);
    }
    cluster.scheduler.runForMillis(3000);

    connections.raiseRevisionFloor(7);
    cluster.announceLeader(2, 2);

    assertThat(getLeaderId()).isEqualTo(2);
    connections.requireNotLost(connections.getRevisionFloor());
    assertThatThrownBy(() -> connections.requireUnambiguous(7))
        .hasMessageContaining("lacks revision 7");
  }

  @Test
  void keepsARevokedNameUntilTheLeaderOmitsIt() {
    Identity identity = new Identity("peer", Role.READER, List.of());
    cluster.getNode(1).pushMessage(new RevokedIdentities(List.of("peer")));
    cluster.runTwoTicks();

    cluster.getNode(1).getMachine().killProcess();
    cluster.runTwoTicks();
    assertThat(connections.isRevoked(identity)).as("with only nodes that lag").isTrue();

    Topology topology =
        new Topology(
            1,
            1,
            cluster.nodes.stream()
                .map(node -> new Member(node.getId(), node.getEndpoint(), true))
                .toList());
    cluster.getNode(1).setFixedReply(Hello.class, new Welcome(CLUSTER_ID, 1, topology));
    cluster.getNode(1).restartInCluster(CLUSTER_ID);
    cluster.scheduler.runForMillis(1000);
    assertThat(getLeaderId()).isEqualTo(1);
    assertThat(connections.isRevoked(identity)).as("right after the handshake").isTrue();

    cluster
        .getNode(1)
        .getRequests(Hello.class)
        .getLast()
        .connection()
        .send(0, new CommitWindow(CommitWindow.MAX_SIZE, 0));
    cluster.runTwoTicks();
    assertThat(connections.isRevoked(identity)).isFalse();
  }

  private int getLeaderId() {
    return connections.getLeader().getWelcome().nodeId();
  }
}
