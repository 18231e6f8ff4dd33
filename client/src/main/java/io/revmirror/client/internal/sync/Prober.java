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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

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
  private final StreamFollower follower;
  private final MinRevisionReporter minRevisionReporter;
  private final Supplier<Probe> probeFactory;
  private final Consumer<AnsweredProbe> answerHandler;
  private long lastSentSequence;
  private long lastAnsweredSequence;
  private long tickCount;
  private long lastSourceAnswerTick;
  private boolean isProbeRequested;

  Prober(
      ClientContext context,
      ClusterConnections cluster,
      StreamFollower follower,
      MinRevisionReporter minRevisionReporter,
      Supplier<Probe> probeFactory,
      Consumer<AnsweredProbe> answerHandler) {
    this.context = context;
    this.cluster = cluster;
    this.follower = follower;
    this.minRevisionReporter = minRevisionReporter;
    this.probeFactory = probeFactory;
    this.answerHandler = answerHandler;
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
      follower.getDelayMonitor().requestRound();
    }
  }

  private void sendProbe() {
    isProbeRequested = false;
    lastSentSequence++;
    RpcConnection source = follower.getConnection();
    if (source != null) {
      sendProbeTo(source);
    }
    if (source == null || tickCount - lastSourceAnswerTick >= HEDGE_DELAY_TICKS) {
      List<NodeLink> others =
          cluster.rankNodes(follower.getSeed()).stream()
              .filter(
                  link ->
                      link.getNodeId() != follower.getSourceNodeId() || follower.isSourceSilent())
              .toList();
      if (!others.isEmpty()) {
        sendProbeTo(others.get(Math.floorMod(lastSentSequence, others.size())).getConnection());
      }
    }
  }

  private void sendProbeTo(RpcConnection connection) {
    minRevisionReporter.registerConnection(connection);
    long sequence = lastSentSequence;
    long sentNanos = context.getNanoTime();
    Probe probe = probeFactory.get();
    LongPredicate readCheck = cluster.createReadCheck(connection);
    Futures.addCallback(
        connection.call(probe, ProbeReply.class, PROBE_TIMEOUT_NANOS),
        (reply, _) -> {
          if (reply != null && readCheck.test(reply.revision())) {
            onAnswered(
                connection, new AnsweredProbe(sequence, sentNanos, probe.appliedRevision(), reply));
          }
        });
  }

  private void onAnswered(RpcConnection connection, AnsweredProbe probe) {
    context.checkLoopThread();
    boolean isFromSource = connection.equals(follower.getConnection());
    boolean isNewest = probe.sequence() > lastAnsweredSequence;
    if (isFromSource) {
      lastSourceAnswerTick = tickCount;
      follower.getDelayMonitor().recordRead(context.getNanoTime() - probe.sentNanos());
    }
    if (isFromSource || isNewest) {
      follower.onProbeAnswered(probe.reply().revision(), isFromSource);
    }
    if (isNewest) {
      lastAnsweredSequence = probe.sequence();
      answerHandler.accept(probe);
    }
  }
}
