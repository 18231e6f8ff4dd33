package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorSyncTest implements BatchSubscriber {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final RetainedState state =
      new RetainedState(new LoadOptions(Scope.ALL, null, null, CompressionPolicy.DEFAULT));
  private final MirrorSync sync = new MirrorSync(cluster.context, cluster.connections, state);
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void commitFirstRow() {
    state.getSubscribers().add(this);
    cluster.commitRow();
  }

  @Test
  void servesAndNotifiesOnlyAfterAProbeConfirmsTheCopy() {
    setProbeReply(new Failure(ErrorCode.NO_QUORUM, ""));
    cluster.startClient();
    assertState(MirrorState.STARTING, 2);
    assertThat(events).isEmpty();

    setProbeReply(null);
    cluster.scheduler.runForMillis(500);
    cluster.commitRow();

    assertState(MirrorState.READY, 3);
    assertThat(events).containsExactly("reload 2", "batch 3");
  }

  @Test
  void isStaleFromTwoSecondsAfterTheLastProbeUntilTheNext() {
    cluster.startClient();
    setProbeReply(new Failure(ErrorCode.NO_QUORUM, ""));
    cluster.scheduler.runForMillis(1500);
    assertState(MirrorState.READY, 2);

    cluster.scheduler.runForMillis(500);
    assertState(MirrorState.STALE, 2);

    setProbeReply(null);
    cluster.scheduler.runForMillis(500);
    assertState(MirrorState.READY, 2);
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resumesAfterAllConnectionsBecameHalfOpen(int reachableNodeCount) {
    cluster.startClient();
    cluster.nodes.subList(reachableNodeCount, 3).forEach(node -> node.getMachine().killProcess());
    cluster.scheduler.runForMillis(1000);
    int subscriptionCount = cluster.getMessages(Subscribe.class).size();

    cluster.nodes.forEach(ScriptedNode::makeConnectionsHalfOpen);
    cluster.scheduler.runForMillis(8000);

    assertState(MirrorState.READY, 2);
    assertThat(cluster.getMessages(Subscribe.class)).hasSize(subscriptionCount + 1);
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  @Test
  void probeOfAnUnappliedRevisionConfirmsNothing() {
    cluster.startClient();

    setProbeReply(new ProbeReply(3, 0, 0));
    cluster.scheduler.runForMillis(2000);

    assertState(MirrorState.STALE, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void halfOpenLinkAdmitsNoStreamOfAFork(boolean isStreamReopened) {
    cluster.startClient();
    cluster.recordSeenRevision(3);

    announceLeaderWithHalfOpenLinks(2, isStreamReopened);
    for (ScriptedNode node : cluster.nodes) {
      node.announceHistory(ClusterHistory.EMPTY.withEpoch(new ClusterHistory.Epoch(1, 2)));
      node.commitRow();
      node.commitRow();
    }
    cluster.scheduler.runForMillis(3000);

    assertState(MirrorState.STALE, 2);
    assertThat(events).containsExactly("reload 2");
    assertThat(cluster.connections.getMinReadRevision()).isEqualTo(3);
    assertThatThrownBy(() -> sync.createBackend().openView(0, 0))
        .hasMessageContaining("the store lacks the commit of revision 3");
  }

  @Test
  void keepsItsCopyAcrossARecovery() {
    cluster.startClient();

    cluster.nodes.forEach(cluster::recoverNode);
    cluster.scheduler.runForMillis(1000);
    cluster.commitRow();

    assertState(MirrorState.READY, 1001);
    assertThat(events).containsExactly("reload 2", "batch 1000", "batch 1001");
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  @Test
  void doesNotFollowARecoveryThatLostAProbedRevision() {
    cluster.startClient();
    setProbeReply(new ProbeReply(3, 0, 0));
    cluster.scheduler.runForMillis(300);

    setProbeReply(null);
    cluster.nodes.forEach(cluster::recoverNode);
    cluster.scheduler.runForMillis(3000);

    assertState(MirrorState.STALE, 2);
    assertThat(events).containsExactly("reload 2");
    assertThat(sync.getStatistics().digestMismatchCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsServingWithHalfOpenLinksIfNothingIsLost(boolean isStreamReopened) {
    cluster.startClient();
    cluster.recordSeenRevision(2);

    announceLeaderWithHalfOpenLinks(2, isStreamReopened);
    cluster.commitRow();

    assertStaysReady(SECONDS.toNanos(10));
    assertThat(events).containsExactly("reload 2", "batch 3");
  }

  @Test
  void laggingStreamKeepsServingAcrossALeaderTransfer() {
    cluster.startClient();

    for (int commitIndex = 0; commitIndex < 100; commitIndex++) {
      // A sudden delay would move the stream to another node.
      long delayNanos = MILLISECONDS.toNanos(Math.min(40L * commitIndex, 1500));
      cluster.nodes.forEach(node -> node.setStreamDelay(delayNanos));
      if (commitIndex == 60) {
        cluster.nodes.forEach(node -> node.announceLeader(2, 1));
      }
      cluster.nodes.forEach(ScriptedNode::commitRow);
      assertStaysReady(MILLISECONDS.toNanos(100));
    }
  }

  @Test
  void failoverReplacesNoConnection() {
    cluster.startClient();
    int connectionCount = cluster.getMessages(Hello.class).size();

    cluster.announceLeader(2, 1);
    cluster.scheduler.runForMillis(3000);

    assertThat(cluster.getMessages(Hello.class)).hasSize(connectionCount);
  }

  @Test
  void reloadsAfterADigestMismatch() {
    cluster.startClient();
    ProbeReply actual = cluster.getNode(1).getState();

    setProbeReply(new ProbeReply(actual.revision(), actual.historyHash(), actual.digest() + 1));

    assertReloadStarts();
    assertThat(sync.getStatistics().digestMismatchCount()).isEqualTo(1);
  }

  @Test
  void reloadsAfterItsHistoryIsCompacted() {
    cluster.startClient();

    compactHistory();

    assertReloadStarts();
    assertThat(sync.getStatistics().digestMismatchCount()).isZero();
  }

  @Test
  void keepsItsCopyWhileAnotherClusterAnswers() {
    cluster.startClient();

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.OTHER_CLUSTER_ID));
    cluster.scheduler.runForMillis(10_000);
    assertState(MirrorState.STALE, 2);

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.CLUSTER_ID));
    cluster.scheduler.runForMillis(1000);
    assertState(MirrorState.READY, 2);
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reloadFreesTheOldCopyBeforeItLoadsTheNext(boolean hasOpenView) {
    cluster.startClient();
    Engine oldEngine = requireNonNull(state.intactEngine);
    assertThat(oldEngine.getMemoryUsage().reservedBytes()).isPositive();
    int requestCount = cluster.getMessages(ManifestRequest.class).size();
    if (hasOpenView) {
      var _ = oldEngine.openView();
    }

    compactHistory();

    assertThat(
            cluster.scheduler.runUntil(
                () -> cluster.getMessages(ManifestRequest.class).size() > requestCount,
                SECONDS.toNanos(3)))
        .isTrue();
    assertThat(oldEngine.getMemoryUsage().reservedBytes()).isZero();
  }

  @Test
  void closeFailsWaitersAndEndsTheStream() {
    cluster.startClient();
    CompletableFuture<?> freshness = sync.waitUntilFresh(SECONDS.toNanos(60));

    cluster.close();
    cluster.runTwoTicks();

    assertState(MirrorState.CLOSED, 0);
    assertThat(freshness.exceptionNow()).hasMessageContaining("closed");
    assertThat(cluster.nodes).map(ScriptedNode::getStreamCount).containsOnly(0);
  }

  @Override
  public void onBatch(ChangeBatch batch, IndexCatalog catalog) {
    events.add("batch " + batch.getRevision());
  }

  @Override
  public void onReload(long revision) {
    events.add("reload " + revision);
  }

  @Override
  public void onTick() {}

  private void announceLeaderWithHalfOpenLinks(long term, boolean isStreamReopened) {
    for (ScriptedNode node : cluster.nodes) {
      node.makeLinksHalfOpen();
      if (isStreamReopened) {
        node.closeStreams();
      }
      node.announceLeader(term, 1);
    }
  }

  private void compactHistory() {
    for (ScriptedNode node : cluster.nodes) {
      node.setFixedReply(Subscribe.class, new Failure(ErrorCode.COMPACTED, ""));
      node.restartInCluster(ScriptedCluster.CLUSTER_ID);
    }
  }

  private void setProbeReply(@Nullable Message reply) {
    cluster.nodes.forEach(node -> node.setFixedReply(Probe.class, reply));
  }

  private void assertStaysReady(long durationNanos) {
    assertThat(
            cluster.scheduler.runUntil(
                () -> sync.getStatistics().state() != MirrorState.READY, durationNanos))
        .isFalse();
  }

  private void assertReloadStarts() {
    cluster.scheduler.runForMillis(500);
    assertState(MirrorState.RELOADING, 0);
    assertThat(sync.getStatistics().reloadCount()).isEqualTo(1);
    assertThat(cluster.getMessages(ManifestRequest.class)).isNotEmpty();
  }

  private void assertState(MirrorState expectedState, long expectedRevision) {
    assertThat(sync.getStatistics().state()).isEqualTo(expectedState);
    assertThat(sync.getStatistics().revision()).isEqualTo(expectedRevision);
  }
}
