package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.ScriptedNode;
import io.revmirror.client.internal.replica.AnsweredProbe;
import io.revmirror.client.internal.replica.Replica;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.stream.Subscribe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SubscriptionTest implements Subscriber {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);

  /** A replica that gets no probes never calls its observer. */
  @AutoClose("closeEngine")
  private final Replica replica = new Replica(cluster.context, null, /* isPartial= */ false);

  private final Subscription subscription =
      new Subscription(cluster.context, cluster.connections, this);
  private final List<Long> appliedRevisions = new ArrayList<>();
  private final List<ErrorCode> historyRefusals = new ArrayList<>();
  private final List<ErrorCode> accessDenials = new ArrayList<>();

  @BeforeEach
  void installEngine() {
    replica.installEngine(OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0));
  }

  @Test
  void subscribesToOneFollowerUntilDisconnected() {
    cluster.startClient();
    ScriptedNode source = getSource();
    assertThat(source.getId()).isIn(2, 3);
    assertThat(cluster.getMessages(Subscribe.class)).hasSize(1);

    replica.closeEngine();
    subscription.disconnect();
    cluster.commitRow();

    assertThat(source.getStreamCount()).isZero();
    assertThat(appliedRevisions).isEmpty();
  }

  @Test
  void resumesWithoutAGapFromTheOtherFollowerAndThenTheLeader() {
    cluster.startClient();
    cluster.commitRow();

    getSource().getMachine().killProcess();
    cluster.commitRow();
    assertThat(getSource().getId()).isIn(2, 3);
    assertThat(getSource().getRequests(Subscribe.class).getFirst().message().revision())
        .isEqualTo(2);
    getSource().getMachine().killProcess();
    cluster.commitRow();

    assertThat(getSource().getId()).isEqualTo(1);
    assertThat(appliedRevisions).containsExactly(2L, 3L, 4L);
  }

  @Test
  void leavesASourceThatWithholdsAProbedRevision() {
    cluster.startClient();
    getSource().getMachine().getProcess().pauseForever();
    cluster.nodes.stream()
        .filter(node -> !node.equals(getSource()))
        .forEach(ScriptedNode::commitRow);

    cluster.scheduler.runForMillis(3000);

    assertThat(appliedRevisions).containsExactly(2L);
  }

  @Test
  void reportsCompactionAfterOneRefusalIfTheReplicaIsEmpty() {
    refuseSubscriptions(ErrorCode.COMPACTED);

    cluster.startClient();

    assertThat(historyRefusals).containsExactly(ErrorCode.COMPACTED);
    assertThat(cluster.getMessages(Subscribe.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPACTED", "HISTORY_MISMATCH"})
  void keepsDataWhileAnyNodeContinuesItsHistory(ErrorCode code) {
    cluster.startClient();
    cluster.commitRow();
    refuseSubscriptions(code);
    cluster.getNode(1).setFixedReply(Subscribe.class, null);

    getSource().restartInCluster(ScriptedCluster.CLUSTER_ID);
    cluster.commitRow();
    assertThat(appliedRevisions).containsExactly(2L, 3L);
    assertThat(historyRefusals).isEmpty();

    cluster.getNode(1).getMachine().killProcess();
    cluster.runTwoTicks();
    assertThat(historyRefusals).containsExactly(code);
  }

  @Test
  void reportsADenialWithoutDiscardingData() {
    refuseSubscriptions(ErrorCode.PERMISSION_DENIED);

    cluster.startClient();

    assertThat(accessDenials).containsOnly(ErrorCode.PERMISSION_DENIED);
    assertThat(historyRefusals).isEmpty();
  }

  @Override
  public State getState() {
    return replica.getEngine() == null ? State.IDLE : State.CATCHING_UP;
  }

  @Override
  public Scope getScope() {
    return Scope.ALL;
  }

  @Override
  public void onProbeFailed(long sequence, RpcException cause, long failureRevision) {}

  @Override
  public long getRevision() {
    return replica.getRevision();
  }

  @Override
  public Subscribe createRequest(RpcConnection connection) {
    return new Subscribe(getRevision(), 0, Subscribe.Mode.REPLICA);
  }

  @Override
  public Probe createProbe(RpcConnection connection) {
    return new Probe(getRevision(), "READY", 0, 0);
  }

  @Override
  public void onSourceChanged(RpcConnection connection) {}

  @Override
  public void onPush(RpcConnection connection, Message message) {}

  @Override
  public void onProbeAnswered(RpcConnection connection, AnsweredProbe probe) {}

  @Override
  public void onBatches(List<ChangeBatch> batches) {
    replica.applyBatches(batches);
    batches.forEach(batch -> appliedRevisions.add(batch.getRevision()));
  }

  @Override
  public void onHistoryUnavailable(RpcException cause) {
    historyRefusals.add(cause.getCode());
    replica.closeEngine();
  }

  @Override
  public void onAccessDenied(RpcException cause) {
    accessDenials.add(cause.getCode());
  }

  private ScriptedNode getSource() {
    return cluster.getNode(subscription.getSourceNodeId());
  }

  private void refuseSubscriptions(ErrorCode code) {
    cluster.nodes.forEach(node -> node.setFixedReply(Subscribe.class, new Failure(code, "")));
  }
}
