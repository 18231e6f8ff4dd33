package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.TransferTimeout;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.DelayMonitor;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.client.internal.cluster.ReceiveTimer;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.security.CertificateStatus;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams the committed batches to a {@link Subscriber}: each once, in order, and only from the
 * history that the process has seen (P12). It also probes the store's current revision, and moves
 * to another node when its source fails, lags or is slow. Loop-confined.
 *
 * <p>The stream has its own connection, so commit replies never queue behind it and closing it ends
 * the subscription. Discovery and the checks of terms and histories are those of {@link
 * ClusterConnections}. It never gives up: the subscriber decides which failures are final.
 */
final class Subscription implements RpcListener {
  private static final long SUBSCRIBE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** How long a dial may take before another node is tried as well. */
  private static final long DIAL_HEDGE_NANOS = MILLISECONDS.toNanos(300);

  private static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(Subscription.class);

  private record Source(
      NodeLink link,
      RpcConnection connection,
      Optional<CertificateStatus> certificate,
      Subscribe request,
      SourceMonitor monitor,
      ReceiveTimer receiveTimer) {}

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Subscriber subscriber;
  private final Prober prober;
  private final BatchBurst burst;
  private final long seed;
  private final DelayMonitor delayMonitor;
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private final List<NodeLink> dialedLinks = new ArrayList<>();

  /** The nodes dialed since the stream last worked. */
  private final Set<Integer> triedNodeIds = new HashSet<>();

  private volatile int sourceNodeId;
  private @Nullable Source source;
  private boolean isPaused;
  private int abortedTransferCount;
  private @Nullable RpcException historyRefusal;
  private long lastDialNanos;

  Subscription(ClientContext context, ClusterConnections cluster, Subscriber subscriber) {
    this.context = context;
    this.cluster = cluster;
    this.subscriber = subscriber;
    this.burst = new BatchBurst(context.getLoop(), subscriber::getRevision, subscriber::onBatches);
    this.seed = context.getEnvironment().getRandom().nextLong();
    delayMonitor =
        new DelayMonitor(
            context,
            cluster,
            seed,
            () ->
                Optional.ofNullable(source)
                    .filter(_ -> subscriber.getState() != Subscriber.State.CATCHING_UP)
                    .map(Source::link));
    context.addComponent(this::onTick, this::disconnect);
    prober = new Prober(context, cluster, this, subscriber);
  }

  /** Returns the sequence of a probe that is sent after this call. */
  long requestProbe() {
    delayMonitor.recordWait();
    return prober.requestProbe();
  }

  /** Stops or resumes reading from the source, which is not blamed for the lag meanwhile. */
  void setPaused(boolean shouldPause) {
    context.checkLoopThread();
    if (source != null && isPaused != shouldPause) {
      source.connection().setReadEnabled(!shouldPause);
    }
    isPaused = shouldPause;
  }

  /** Thread-safe. */
  int getSourceNodeId() {
    return sourceNodeId;
  }

  @Nullable RpcConnection getConnection() {
    return source == null ? null : source.connection();
  }

  boolean isSourceSilent() {
    return source != null && source.receiveTimer().isSilent();
  }

  /** Returns the seed of this client's order of preference among nodes. */
  long getSeed() {
    return seed;
  }

  DelayMonitor getDelayMonitor() {
    return delayMonitor;
  }

  void onProbeAnswered(long revision, boolean isFromSource) {
    if (source != null) {
      source.monitor().onProbeAnswered(revision, isFromSource);
      if (isFromSource && revision <= source.monitor().getStreamedRevision()) {
        resetTriedNodes(); // An idle store sends no batch that would show that the stream works.
      }
    }
  }

  void sendDemand(StreamDemand demand) {
    context.checkLoopThread();
    if (source != null) {
      source.connection().push(demand);
    }
  }

  /**
   * Applies the next batches of another follower, and yields whether they caused {@code arrival}.
   */
  CompletableFuture<Boolean> fetchBatches(CompletableFuture<?> arrival) {
    Optional<NodeLink> alternative = delayMonitor.findAlternative();
    if (isIdle() || alternative.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    if (source != null && source.monitor().getStreamedRevision() < subscriber.getRevision()) {
      // The source has not even sent what the previous fetch returned.
      delayMonitor.requestRound();
    }
    RpcConnection connection = alternative.get().getConnection();
    return connection
        .call(
            new FetchRequest(subscriber.getRevision(), subscriber.getScope()),
            FetchReply.class,
            FETCH_TIMEOUT_NANOS)
        .thenApply(
            reply -> {
              burst.flushBatches();
              boolean wasWaiting = !arrival.isDone();
              if (cluster.isCurrent(connection)) {
                // The subscriber may have lost or changed its position.
                reply.batches().stream()
                    .takeWhile(
                        batch ->
                            !isIdle() && batch.getBaseRevision() <= burst.getReceivedRevision())
                    .takeWhile(batch -> cluster.tryRecordRevision(connection, batch.getRevision()))
                    .forEach(burst::addBatch);
                burst.flushBatches();
              }
              return wasWaiting && arrival.isDone();
            });
  }

  void connectIfNeeded() {
    context.checkLoopThread();
    if (source != null
        || isPaused
        || isIdle()
        || !cluster.isDiscoveryComplete()
        || context.isClosed()) {
      return;
    }
    if (dialedLinks.isEmpty() || context.hasPassed(lastDialNanos + DIAL_HEDGE_NANOS)) {
      dialedLinks.forEach(NodeLink::markSuspected);
      findUntriedNode().ifPresentOrElse(this::dialNode, this::onAllNodesTried);
    }
  }

  void disconnect() {
    context.checkLoopThread();
    burst.discardBatches();
    RpcConnection connection = getConnection();
    source = null;
    sourceNodeId = 0;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onPush(RpcConnection connection, Message message) {
    if (source == null || !source.connection().equals(connection)) {
      return;
    }
    switch (message) {
      case BatchFrame frame -> receiveBatch(connection, frame.batch());
      case CompressedBatchFrame frame ->
          frame.batches().forEach(batch -> receiveBatch(connection, batch));
      case Topology topology -> source.link().expectTopology(topology);
      case Failure failure ->
          onStreamFailed(
              connection,
              new RpcException(failure.code(), RpcException.Delivery.ANSWERED, failure.message()));
      default -> subscriber.onPush(connection, message);
    }
  }

  @Override
  public void onClose(RpcConnection connection) {
    if (source != null && source.connection().equals(connection)) {
      abandonSource(source, "the connection closed");
      connectIfNeeded();
    }
  }

  private void receiveBatch(RpcConnection connection, ChangeBatch batch) {
    // An earlier batch of the same frame may have ended the subscription.
    if (source == null || !source.connection().equals(connection)) {
      return;
    }
    if (!cluster.tryRecordRevision(connection, batch.getRevision())) {
      abandonSource(source, "its history contradicts what this process has seen");
      return;
    }
    source.monitor().onBatch(batch.getRevision());
    transferTimeout.onBatch();
    abortedTransferCount = 0;
    resetTriedNodes();
    burst.addBatch(batch);
  }

  private boolean isIdle() {
    return subscriber.getState() == Subscriber.State.IDLE;
  }

  private void onTick() {
    // A stream has the rights of the certificate that opened it, and ends when that expires.
    if (source != null && source.link().hasReplacedCertificate(source.certificate())) {
      disconnect();
      resetTriedNodes();
    }
    if (source != null && isPaused) {
      source.monitor().resetTimers();
    } else if (source != null) {
      source.receiveTimer().countTick();
      boolean isServing = subscriber.getState() == Subscriber.State.CURRENT;
      if (isServing && context.hasPassed(lastDialNanos + SUBSCRIBE_TIMEOUT_NANOS)) {
        resetTriedNodes();
      }
      if (context.isLoopStarved()) {
        source.monitor().resetLag();
      }
      if (transferTimeout.isRunning(context.getNanoTime())
          && source.connection().isReceivingMessage(ClientContext.TICK_NANOS)) {
        source.monitor().resetTimers();
      }
      if (source.monitor().countTick(isServing)) {
        abandonSource(source, "it is silent or lagging");
      } else if (isServing && dialedLinks.isEmpty()) {
        delayMonitor.claimReplacement(source.link()).ifPresent(this::dialNode);
      }
    }
    connectIfNeeded();
  }

  private Optional<NodeLink> findUntriedNode() {
    return cluster.rankNodes(seed).stream()
        .filter(link -> !dialedLinks.contains(link) && !triedNodeIds.contains(link.getNodeId()))
        .findFirst();
  }

  private void dialNode(NodeLink link) {
    Source replaced = source;
    dialedLinks.add(link);
    if (replaced == null) {
      triedNodeIds.add(link.getNodeId());
    }
    lastDialNanos = context.getNanoTime();
    Optional<CertificateStatus> certificate = link.getCertificate();
    Futures.addCallback(
        link.openConnection(cluster.getClusterId(), this),
        (connection, _) -> {
          dialedLinks.remove(link);
          if (connection == null) {
            link.markSuspected();
          } else if (source == null || source.equals(replaced)) {
            subscribe(link, connection, certificate);
          } else {
            connection.close();
          }
        });
  }

  private void subscribe(
      NodeLink link, RpcConnection connection, Optional<CertificateStatus> certificate) {
    context.checkLoopThread();
    link.expectTopology(connection.getTopology());
    if (isPaused || isIdle() || context.isClosed() || !cluster.isCurrent(connection)) {
      connection.close();
      return;
    }
    disconnect();
    source =
        new Source(
            link,
            connection,
            certificate,
            subscriber.createRequest(connection),
            new SourceMonitor(subscriber.getRevision()),
            new ReceiveTimer(connection));
    sourceNodeId = link.getNodeId();
    Futures.handleReply(
        connection.call(source.request(), Subscribed.class, SUBSCRIBE_TIMEOUT_NANOS),
        _ -> {
          prober.requestProbe();
          link.claimStreamSlot(connection);
        },
        failure -> onStreamFailed(connection, failure));
    subscriber.onSourceChanged(connection);
  }

  private void onStreamFailed(RpcConnection connection, RpcException failure) {
    if (source == null || !source.connection().equals(connection)) {
      return;
    }
    if (failure.getCode() == ErrorCode.COMPACTED
        || failure.getCode() == ErrorCode.HISTORY_MISMATCH) {
      long _ = cluster.recordFailureRevision(connection, failure);
      onHistoryRefused(failure, source.request().isReplica());
      return;
    }
    abandonSource(source, String.valueOf(failure.getMessage()));
    if (Failures.isAccessDenied(failure.getCode())) {
      subscriber.onAccessDenied(failure);
    }
  }

  /** Another node may retain more history, but an empty replica rather loads a snapshot. */
  private void onHistoryRefused(RpcException failure, boolean isReplica) {
    disconnect();
    historyRefusal = failure;
    if (!isReplica || subscriber.getRevision() > Engine.INITIAL_REVISION) {
      connectIfNeeded();
    } else {
      onAllNodesTried();
    }
  }

  private void onAllNodesTried() {
    RpcException refusal = historyRefusal;
    resetTriedNodes();
    if (refusal != null) {
      subscriber.onHistoryUnavailable(refusal);
    }
  }

  private void resetTriedNodes() {
    triedNodeIds.clear();
    historyRefusal = null;
  }

  private void abandonSource(Source failed, String cause) {
    LOGGER.debug("Leaving the stream of node {}: {}", sourceNodeId, cause);
    failed.link().markSuspected();
    // The client's own link is suspected only once every node has been slow.
    if (failed.connection().isReceivingMessage(Long.MAX_VALUE)
        && ++abortedTransferCount >= cluster.rankNodes(seed).size()) {
      transferTimeout.onTransferAborted(context.getNanoTime());
    }
    disconnect();
  }
}
