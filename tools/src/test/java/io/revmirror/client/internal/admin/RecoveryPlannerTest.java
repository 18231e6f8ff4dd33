package io.revmirror.client.internal.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.LogHistory;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.SkippedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryPlannerTest {
  private static final UUID CLUSTER_ID = new UUID(0, 1);
  private static final List<Member> MEMBERS =
      IntStream.rangeClosed(1, 3)
          .mapToObj(id -> new Member(id, new Endpoint("store" + id, Endpoint.DEFAULT_PORT), true))
          .toList();

  /** Node 1 ends at term 5 and index 100, with incarnations 7, and has committed revision 80. */
  @ParameterizedTest
  @CsvSource({
    // term, index, incarnationsHash, sourceId, retiredId, committedRevision
    "5, 100, 7, 1,  , 90",
    "5,  95, 7, 1,  , 90",
    "5, 101, 7, 2,  , 90",
    "4, 200, 7, 1, 2, 80",
    "6,  95, 7, 2, 1, 90",
    "5,  95, 8, 1, 2, 80"
  })
  void keepsOnlyPrefixesOfTheMostCurrentLog(
      long term,
      long index,
      long incarnationsHash,
      int sourceId,
      Integer retiredId,
      long committedRevision) {
    RecoveryPlan plan =
        createPlan(
            createStatus(1, CLUSTER_ID, new LogStatus(5, 100, 100), 7, 80),
            createStatus(2, CLUSTER_ID, new LogStatus(term, index, index), incarnationsHash, 90));

    assertThat(plan.sourceId()).isEqualTo(sourceId);
    assertThat(plan.retiredIds()).isEqualTo(retiredId == null ? List.of() : List.of(retiredId));
    assertThat(plan.committedRevision()).isEqualTo(committedRevision);
    assertThat(plan.term() - 1).isGreaterThan(Math.max(5, term));
  }

  @Test
  void refusesLogsOfUnrelatedClusters() {
    LogStatus log = new LogStatus(5, 100, 100);

    assertThatThrownBy(
            () ->
                createPlan(
                    createStatus(1, CLUSTER_ID, log, 7, 80),
                    createStatus(2, new UUID(0, 2), log, 7, 80)))
        .hasMessageContaining("logs of different clusters");
  }

  @Test
  void refusesTheHigherTermOfAnotherVouch() {
    List<RecoveryStatus> nodes =
        List.of(
            createStatus(1, CLUSTER_ID, new LogStatus(5, 100, 1010), 7, 1005),
            createStatus(2, CLUSTER_ID, new LogStatus(9, 100, 2010), 8, 2005));
    Map<Integer, LogHistory> historiesById =
        Map.of(1, createVouchedHistory(1000), 2, createVouchedHistory(2000));

    assertThatThrownBy(() -> new RecoveryPlanner(nodes, historiesById, List.of(3)).createPlan())
        .hasMessageContaining("lacks saved commits of nodes [1]");
  }

  /** The source has dropped the epochs of the revisions up to 77. */
  @Test
  void nodeThatMissedMoreLeadersThanTheSourceRemembersIsNoOtherCopy() {
    assertThat(planWithLaggingNodes(List.of(2), 77, 0).retiredIds()).containsExactly(2);
    assertThatThrownBy(() -> planWithLaggingNodes(List.of(2), 78, 1))
        .hasMessageContaining("lacks saved commits of nodes [2]");
    assertThatThrownBy(() -> planWithLaggingNodes(List.of(2, 3), 5, 0))
        .hasMessageContaining("nodes [2, 3] are most voters but over 1024 leaders behind");
  }

  private static RecoveryPlan planWithLaggingNodes(
      List<Integer> laggingIds, long revision, long epochIdOffset) {
    List<RecoveryStatus> nodes = new ArrayList<>();
    nodes.add(createStatus(1, CLUSTER_ID, new LogStatus(2000, 3000, 1101), 7, 1101));
    Map<Integer, LogHistory> historiesById = new HashMap<>(Map.of(1, createHistory(1101, 0)));
    for (int id : laggingIds) {
      nodes.add(createStatus(id, CLUSTER_ID, new LogStatus(100, 200, revision), 7, revision));
      historiesById.put(id, createHistory(revision, epochIdOffset));
    }
    return new RecoveryPlanner(nodes, historiesById, List.of()).createPlan();
  }

  /** Returns a history in which each leader has made one commit. */
  private static LogHistory createHistory(long lastRevision, long epochIdOffset) {
    ClusterHistory history = ClusterHistory.EMPTY;
    for (long revision = 1; revision < lastRevision; revision++) {
      history = history.withEpoch(new ClusterHistory.Epoch(revision + epochIdOffset, revision));
    }
    return new LogHistory(history, List.of());
  }

  private static LogHistory createVouchedHistory(long firstRevision) {
    return new LogHistory(
        ClusterHistory.EMPTY.withSkippedRanges(List.of(new SkippedRange(50, firstRevision))),
        List.of());
  }

  @Test
  void refusesNodesWithoutALog() {
    assertThatThrownBy(() -> createPlan(createStatus(1, CLUSTER_ID, new LogStatus(0, 0, 1), 0, 1)))
        .hasMessageContaining("restore a backup");
  }

  private static RecoveryPlan createPlan(RecoveryStatus... nodes) {
    LogHistory history = new LogHistory(ClusterHistory.EMPTY, List.of());
    return new RecoveryPlanner(List.of(nodes), Map.of(1, history, 2, history), List.of(3))
        .createPlan();
  }

  private static RecoveryStatus createStatus(
      int nodeId, UUID clusterId, LogStatus log, long incarnationsHash, long committedRevision) {
    return new RecoveryStatus(
        nodeId,
        /* instanceId= */ nodeId,
        clusterId,
        List.of(),
        null,
        new Topology(log.term(), 0, MEMBERS),
        MEMBERS,
        List.of(),
        List.of(),
        log,
        incarnationsHash,
        committedRevision,
        /* isDamaged= */ false,
        /* isIntact= */ true,
        /* timeMillis= */ 0);
  }
}
