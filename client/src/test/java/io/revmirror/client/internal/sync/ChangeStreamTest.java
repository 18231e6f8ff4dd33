package io.revmirror.client.internal.sync;

import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.OTHER_CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.RECOVERED_REVISION;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is the only configured endpoint. */
class ChangeStreamTest implements StreamListener {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final List<Long> revisions = new ArrayList<>();
  private @Nullable UUID clusterId;
  private int confirmationCount;
  private StreamFeed feed;

  @Test
  void passesEachBatchOnceWhileEverySourceFails() {
    startFeed(null, 0, OptionalLong.empty());
    for (int index = 0; index < 6; index++) {
      cluster.nodes.forEach(ScriptedNode::closeStreams);
      cluster.commitRow();
    }
    cluster.scheduler.runForMillis(1000);

    assertThat(revisions).containsExactly(2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void refusalBeforeASubscriptionThatWorkedDoesNotEndTheFeed() {
    startFeed(null, 0, OptionalLong.empty());
    for (ScriptedNode retainingNode : cluster.nodes) {
      cluster.nodes.forEach(
          node -> node.setFixedReply(Subscribe.class, new Failure(ErrorCode.COMPACTED, "")));
      retainingNode.setFixedReply(Subscribe.class, null);
      cluster.nodes.forEach(ScriptedNode::closeStreams);
      cluster.commitRow();
    }
    assertThat(revisions).containsExactly(2L, 3L, 4L);

    cluster.getNode(3).setFixedReply(Subscribe.class, new Failure(ErrorCode.COMPACTED, ""));
    cluster.getNode(3).closeStreams();
    assertFailure(ErrorCode.COMPACTED);
  }

  @Test
  void idleStoreWithAnotherHistoryHashConfirmsNothing() {
    cluster.commitRow();
    startFeed(null, 2, OptionalLong.of(42));

    assertFailure(ErrorCode.HISTORY_MISMATCH);
    assertThat(confirmationCount).isZero();
  }

  @Test
  void revisionThatHasNotArrivedIsNotConfirmed() {
    cluster.nodes.forEach(node -> node.setFixedReply(Subscribe.class, new Subscribed()));
    cluster.commitRow();
    startFeed(null, 1, OptionalLong.empty());
    assertThat(confirmationCount).isZero();

    cluster.nodes.forEach(node -> node.setFixedReply(Subscribe.class, null));
    cluster.scheduler.runForMillis(5000);
    assertThat(confirmationCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsARecoveryThatKeptItsRevision(boolean isRunning) {
    cluster.commitRow();
    StreamPosition saved = new StreamPosition(CLUSTER_ID, ClusterHistory.EMPTY, 2);
    OptionalLong historyHash = OptionalLong.of(cluster.getNode(1).getState().historyHash());
    if (isRunning) {
      startFeed(saved, 2, historyHash);
    }
    cluster.nodes.forEach(cluster::recoverNode);
    if (!isRunning) {
      startFeed(saved, 2, historyHash);
    }
    cluster.scheduler.runForMillis(5000);

    assertThat(revisions).containsExactly(RECOVERED_REVISION);
    assertThat(clusterId).isEqualTo(OTHER_CLUSTER_ID);
  }

  @Test
  void recoveryThatLostTheSavedRevisionIsRefusedInsteadOfReportedAsCompacted() {
    cluster.nodes.forEach(cluster::recoverNode);
    cluster.nodes.forEach(
        node -> node.setFixedReply(Subscribe.class, new Failure(ErrorCode.COMPACTED, "")));
    startFeed(new StreamPosition(CLUSTER_ID, ClusterHistory.EMPTY, 2), 2, OptionalLong.of(42));

    assertFailure(ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void removedNodeDoesNotHideARevocation() {
    startFeed(null, 0, OptionalLong.empty());
    cluster.getNode(1).announceLeader(1, 0);
    List.of(2, 3).forEach(this::refuseConnections);

    assertFailure(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void revocationIsFinalIfOnlyTheConfiguredEndpointIsReachable() {
    startFeed(null, 0, OptionalLong.empty());
    List.of(2, 3).forEach(id -> cluster.getNode(id).getMachine().killProcess());
    refuseConnections(1);

    assertFailure(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void otherClusterAtAFormerEndpointCountsAsAnOutage() {
    startFeed(null, 0, OptionalLong.empty());
    List.of(2, 3).forEach(id -> cluster.getNode(id).getMachine().killProcess());
    cluster.getNode(1).restartInCluster(OTHER_CLUSTER_ID);
    cluster.scheduler.runForMillis(28_000);
    assertThat(feed.getCompletion()).isNotDone();

    assertFailure(ErrorCode.NO_QUORUM);
  }

  @Test
  void otherClusterAtEveryEndpointIsFinal() {
    startFeed(null, 0, OptionalLong.empty());
    cluster.nodes.forEach(node -> node.restartInCluster(OTHER_CLUSTER_ID));

    assertFailure(ErrorCode.CLUSTER_MISMATCH);
  }

  @Override
  public boolean onBatch(ChangeBatch batch) {
    return revisions.add(batch.getRevision());
  }

  @Override
  public void onConfirmed(long nanos) {
    confirmationCount++;
  }

  @Override
  public void onHistory(UUID currentId, ClusterHistory history) {
    clusterId = currentId;
  }

  private void startFeed(@Nullable StreamPosition saved, long revision, OptionalLong historyHash) {
    feed =
        new ChangeStream(
                cluster.context.getEnvironment(),
                cluster.context.getConfig().selector(),
                saved,
                "watch",
                null)
            .follow(revision, historyHash, this);
    cluster.scheduler.runForMillis(1000);
  }

  private void refuseConnections(int nodeId) {
    cluster.getNode(nodeId).setFixedReply(Hello.class, new Failure(ErrorCode.UNAUTHENTICATED, ""));
    cluster.getNode(nodeId).restartInCluster(CLUSTER_ID);
  }

  private void assertFailure(ErrorCode expectedCode) {
    cluster.scheduler.runForMillis(5000);
    assertThat(feed.getCompletion().exceptionNow())
        .isInstanceOfSatisfying(
            RevmirrorException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }
}
