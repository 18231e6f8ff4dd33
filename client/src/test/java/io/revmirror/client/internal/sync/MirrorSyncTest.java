package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.SkippedRange;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorSyncTest implements BatchSubscriber {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final RetainedState state = new RetainedState(new LoadOptions(null, null));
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

  @Test
  void probeOfARevisionThatAVouchLostDoesNotBlockLaterProbes() {
    cluster.startClient();
    setProbeReply(new ProbeReply(3, 0, 0));
    cluster.scheduler.runForMillis(300);

    setProbeReply(null);
    cluster.announceLeader(Topology.TERMS_PER_VOUCH, 1);
    cluster.scheduler.runForMillis(3000);
    assertState(MirrorState.READY, 2);

    cluster.commitRow();
    assertState(MirrorState.READY, 3);
    assertThat(sync.getStatistics().reloadCount()).isZero();
  }

  @Test
  void probeOfALostRevisionIsNotComparedWithTheHistoryAfterTheVouch() {
    cluster.startClient();
    setProbeReply(new ProbeReply(3, 0, 0));
    cluster.scheduler.runForMillis(300);

    setProbeReply(new Failure(ErrorCode.NO_QUORUM, ""));
    cluster.announceLeader(Topology.TERMS_PER_VOUCH, 1);
    cluster.commitRow();
    setProbeReply(null);
    cluster.scheduler.runForMillis(1000);

    assertState(MirrorState.READY, 3);
    assertThat(sync.getStatistics().digestMismatchCount()).isZero();
  }

  @Test
  void listenerDoesNotRaiseAFloorThatAVouchHasLost() {
    cluster.startClient();
    cluster.connections.raiseRevisionFloor(3);

    cluster.nodes.forEach(node -> node.commitRowAt(1000));
    cluster.commitRow();

    assertThat(events).contains("batch 1001");
    assertThat(cluster.connections.getRevisionFloor()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void halfOpenLinkAdmitsNoStreamAfterAVouchHasLostTheFloor(boolean isStreamReopened) {
    cluster.startClient();
    cluster.connections.raiseRevisionFloor(3);
    SkippedRange.Tail tail = new SkippedRange.Tail(2, 1, Topology.TERMS_PER_VOUCH, false);
    DelayProbe reply = new DelayProbe(1000, List.of(new SkippedRange(2, 1000, tail)));
    cluster.nodes.forEach(node -> node.setFixedReply(DelayProbe.class, reply));

    announceLeaderWithHalfOpenLinks(Topology.TERMS_PER_VOUCH, isStreamReopened);
    cluster.nodes.forEach(node -> node.commitRowAt(1000));
    cluster.scheduler.runForMillis(2500);

    assertThat(sync.getStatistics().state()).isNotEqualTo(MirrorState.READY);
    assertThat(events).containsExactly("reload 2");
    assertThat(cluster.connections.createNoQuorumFailure())
        .hasMessageContaining("a vouch has lost the commit of revision 3");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsServingWithHalfOpenLinksIfNothingIsLost(boolean isVouch, boolean isStreamReopened) {
    cluster.startClient();
    cluster.connections.raiseRevisionFloor(2);

    announceLeaderWithHalfOpenLinks(isVouch ? Topology.TERMS_PER_VOUCH : 2, isStreamReopened);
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

    for (ScriptedNode node : cluster.nodes) {
      node.setFixedReply(Subscribe.class, new Failure(ErrorCode.COMPACTED, ""));
      node.restartInCluster(ScriptedCluster.CLUSTER_ID);
    }

    assertReloadStarts();
    assertThat(sync.getStatistics().digestMismatchCount()).isZero();
  }

  @Test
  void reloadsAfterTheClusterIsReplaced() {
    cluster.startClient();

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.OTHER_CLUSTER_ID));

    assertReloadStarts();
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

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.OTHER_CLUSTER_ID));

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
