package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.client.internal.replica.AnsweredProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Asks the store for its current revision, periodically and on demand. Probes go to the source of
 * the stream; while that one does not answer, each also goes to one other node. Once the stream's
 * connection is silent, the link to its own node qualifies too, which may be the only reachable
 * one. Loop-confined.
 */
final class Prober {
  private static final int PROBE_INTERVAL_TICKS = 2;
  private static final int HEDGE_DELAY_TICKS = 2 * PROBE_INTERVAL_TICKS;

  /** A later answer would already be stale. */
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Subscription subscription;
  private final Subscriber subscriber;
  private long lastSentSequence;
  private long lastAnsweredSequence;
  private long tickCount;
  private long lastSourceAnswerTick;
  private boolean isProbeRequested;

  Prober(
      ClientContext context,
      ClusterConnections cluster,
      Subscription subscription,
      Subscriber subscriber) {
    this.context = context;
    this.cluster = cluster;
    this.subscription = subscription;
    this.subscriber = subscriber;
    context.addComponent(this::onTick, () -> {});
  }

  /** Returns the sequence of a probe that all requests of this loop iteration share. */
  long requestProbe() {
    context.checkLoopThread();
    if (!isProbeRequested) {
      isProbeRequested = true;
      context.getLoop().execute(this::sendProbe);
    }
    return lastSentSequence + 1;
  }

  private void onTick() {
    if (++tickCount % PROBE_INTERVAL_TICKS == 0) {
      requestProbe();
    }
    if (tickCount - lastSourceAnswerTick > PROBE_INTERVAL_TICKS) {
      subscription.getDelayMonitor().requestRound();
    }
  }

  private void sendProbe() {
    isProbeRequested = false;
    lastSentSequence++;
    RpcConnection source = subscription.getConnection();
    if (source != null) {
      sendProbeTo(source);
    }
    if (source == null || tickCount - lastSourceAnswerTick >= HEDGE_DELAY_TICKS) {
      List<NodeLink> others =
          cluster.rankNodes(subscription.getSeed()).stream()
              .filter(
                  link ->
                      link.getNodeId() != subscription.getSourceNodeId()
                          || subscription.isSourceSilent())
              .toList();
      if (!others.isEmpty()) {
        sendProbeTo(others.get(Math.floorMod(lastSentSequence, others.size())).getConnection());
      }
    }
  }

  private void sendProbeTo(RpcConnection connection) {
    long sequence = lastSentSequence;
    long sentNanos = context.getNanoTime();
    Probe probe = subscriber.createProbe(connection);
    LongPredicate readCheck = cluster.createReadCheck(connection);
    Futures.addCallback(
        connection.call(probe, ProbeReply.class, PROBE_TIMEOUT_NANOS),
        (reply, failure) -> {
          if (reply != null && readCheck.test(reply.revision())) {
            onAnswered(
                connection, new AnsweredProbe(sequence, sentNanos, probe.appliedRevision(), reply));
          } else if (failure instanceof RpcException refusal
              && sequence > lastAnsweredSequence
              && cluster.isCurrent(connection)) {
            subscriber.onProbeFailed(
                sequence, refusal, cluster.recordFailureRevision(connection, refusal));
          }
        });
  }

  private void onAnswered(RpcConnection connection, AnsweredProbe probe) {
    context.checkLoopThread();
    boolean isFromSource = connection.equals(subscription.getConnection());
    boolean isNewest = probe.sequence() > lastAnsweredSequence;
    if (isFromSource) {
      lastSourceAnswerTick = tickCount;
      subscription.getDelayMonitor().recordRead(context.getNanoTime() - probe.sentNanos());
    }
    if (isFromSource || isNewest) {
      subscription.onProbeAnswered(probe.reply().revision(), isFromSource);
    }
    if (isNewest) {
      lastAnsweredSequence = probe.sequence();
      subscriber.onProbeAnswered(connection, probe);
    }
  }
}
