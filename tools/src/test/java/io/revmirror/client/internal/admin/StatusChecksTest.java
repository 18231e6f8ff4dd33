package io.revmirror.client.internal.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
import io.revmirror.protocol.admin.UpgradeState;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusChecksTest {
  private static final long LOG_REVISION = 5547;

  @Test
  void nodeThatHasSyncedButNotAppliedTheLogHasNotCaughtUp() {
    ClusterStatus status = createCluster(LOG_REVISION, 1267, LOG_REVISION);

    StatusChecks.requireNodeCaughtUp(status, 3, StatusChecks.getLeaderStatus(status));
    assertThatThrownBy(
            () -> StatusChecks.requireNodeCaughtUp(status, 2, StatusChecks.getLeaderStatus(status)))
        .hasMessageContaining("has applied revision 1267 of 5547");
    assertThatThrownBy(
            () -> StatusChecks.requireReady(status, StatusChecks.getLeaderStatus(status)))
        .hasMessageContaining("has applied revision 1267 of 5547");
    assertThat(StatusChecks.requireSuccessorIds(status, StatusChecks.getLeaderStatus(status)))
        .containsExactly(3);
  }

  @Test
  void laggingVoterCountsTowardNoMajority() {
    ClusterStatus status = createCluster(LOG_REVISION, 1267, LOG_REVISION, LOG_REVISION);

    StatusChecks.requireMajorityWithout(
        status, 2, /* isRemoved= */ false, StatusChecks.getLeaderStatus(status));
    StatusChecks.requireMajorityWithout(
        status, 4, /* isRemoved= */ true, StatusChecks.getLeaderStatus(status));
    assertThatThrownBy(
            () ->
                StatusChecks.requireMajorityWithout(
                    status, 4, /* isRemoved= */ false, StatusChecks.getLeaderStatus(status)))
        .hasMessageContaining("without node 4, no majority");
  }

  @Test
  void statusThatPrecedesASnapshotDoesNotSupplyItsRevokedNames() {
    ClusterStatus status = createCluster(LOG_REVISION);

    assertThat(StatusChecks.getRevokedNames(status, LOG_REVISION)).isEmpty();
    assertThatThrownBy(() -> StatusChecks.getRevokedNames(status, LOG_REVISION + 1))
        .hasMessageContaining("revision 5548 is newer");
  }

  @Test
  void replyOfAnotherNodeDoesNotVerifyAMember() {
    VerifyReply reply = new VerifyReply(1, 10, 0, 100, List.of());

    assertThatThrownBy(
            () -> StatusChecks.requireReplyOfEachNode(createCluster(10, 10), List.of(reply, reply)))
        .hasMessageContaining("node 2 was not verified");
  }

  @Test
  void comparesDigestsOnlyAtEqualRevisions() {
    List<VerifyReply> replies =
        List.of(
            new VerifyReply(1, 10, 0, 100, List.of()),
            new VerifyReply(2, 10, 0, 200, List.of()),
            new VerifyReply(3, 11, 0, 300, List.of()));

    assertThat(StatusChecks.compareDigests(replies))
        .extracting(reply -> reply.problems().size())
        .containsExactly(1, 1, 0);
  }

  @Test
  void compactionWaitsForAVoterButNotForAReplica() {
    StatusChecks.requireCompacted(createClusterWithUncompactedNode(Member.Kind.REPLICA), 10);
    assertThatThrownBy(
            () ->
                StatusChecks.requireCompacted(
                    createClusterWithUncompactedNode(Member.Kind.VOTER), 10))
        .hasMessageContaining("node 2 has not yet compacted");
  }

  private static ClusterStatus createClusterWithUncompactedNode(Member.Kind kind) {
    Member leader = new Member(1, new Endpoint("127.0.0.1", 1), true);
    Member other = new Member(2, new Endpoint("127.0.0.1", 2), kind);
    Topology topology = new Topology(1, 1, List.of(leader, other));
    return new ClusterStatus(
        List.of(createReport(leader, topology, 10), createReport(other, topology, 1)));
  }

  /** Returns ready voters that have synced the whole log. Node 1 leads. */
  private static ClusterStatus createCluster(long... appliedRevisions) {
    List<Member> members =
        IntStream.rangeClosed(1, appliedRevisions.length)
            .mapToObj(id -> new Member(id, new Endpoint("127.0.0.1", id), true))
            .toList();
    return new ClusterStatus(
        members.stream()
            .map(
                member ->
                    createReport(
                        member, new Topology(1, 1, members), appliedRevisions[member.id() - 1]))
            .toList());
  }

  private static NodeReport createReport(Member member, Topology topology, long appliedRevision) {
    return createReport(member, topology, appliedRevision, 0);
  }

  /** {@code appliedRevision} is also the applied index. */
  static NodeReport createReport(
      Member member, Topology topology, long appliedRevision, long timeMillis) {
    NodeRole role = member.id() == topology.leaderId() ? NodeRole.LEADER : NodeRole.FOLLOWER;
    NodeStatus status =
        new NodeStatus(
            new UUID(0, 1),
            member.id(),
            role,
            true,
            "",
            topology,
            new ReplicaStatus(
                appliedRevision, appliedRevision, appliedRevision, 0, 0, 0, 0, 0, List.of()),
            CommitLatency.NONE,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new LogStatus(1, LOG_REVISION, LOG_REVISION),
            UpgradeState.COMPLETE,
            null,
            false,
            0,
            0,
            List.of(),
            List.of(),
            timeMillis,
            "");
    return new DefaultNodeReport(member.id(), member.endpoint(), role, "", status);
  }
}
