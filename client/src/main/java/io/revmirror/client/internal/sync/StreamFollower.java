package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.TransferTimeout;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.DelayMonitor;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.client.internal.cluster.ReceiveTimer;
import io.revmirror.client.internal.replica.Replica;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.propagation.MinRevisionRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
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
 * Holds the subscription that feeds a replica, and moves it when its node fails or a better one is
 * available. The stream has its own connection, so commit replies never queue behind it and closing
 * it ends the subscription. Loop-confined.
 *
 * <p>Batches come from several nodes. Those of known revisions are dropped, and the engine checks
 * that each other one continues its history.
 */
final class StreamFollower implements RpcListener {
  private static final long SUBSCRIBE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** How long a dial may take before another node is tried as well. */
  private static final long DIAL_HEDGE_NANOS = MILLISECONDS.toNanos(300);

  private static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(StreamFollower.class);

  /** Receives the events of the stream. */
  interface Observer {
    /** Returns what callers wait for, which a new source has to know. */
    StreamDemand getDemand();

    void onSubscribed();

    void onMinRevisionRequested(RpcConnection connection, long revision);

    /** Receives consecutive batches that arrived together. */
    void onBatches(List<ChangeBatch> batches);

    /** No reachable node can continue the history of the replica. */
    void onHistoryUnavailable(RpcException cause);

    void onAccessDenied(RpcException cause);
  }

  private record Source(
      NodeLink link, RpcConnection connection, SourceMonitor monitor, ReceiveTimer receiveTimer) {}

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Replica replica;
  private final Observer observer;
  private final BatchBurst burst;
  private final long seed;
  private final DelayMonitor delayMonitor;
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private final List<NodeLink> dialedLinks = new ArrayList<>();

  /** The nodes dialed since the stream last worked. */
  private final Set<Integer> triedNodeIds = new HashSet<>();

  private volatile int sourceNodeId;
  private @Nullable Source source;
  private int abortedTransferCount;
  private @Nullable RpcException historyRefusal;
  private long lastDialNanos;

  StreamFollower(
      ClientContext context, ClusterConnections cluster, Replica replica, Observer observer) {
    this.context = context;
    this.cluster = cluster;
    this.replica = replica;
    this.observer = observer;
    this.burst = new BatchBurst(context.getLoop(), replica::getRevision, observer::onBatches);
    this.seed = context.getEnvironment().getRandom().nextLong();
    delayMonitor =
        new DelayMonitor(
            context,
            cluster,
            seed,
            () ->
                Optional.ofNullable(source)
                    .filter(_ -> replica.hasConfirmedCopy())
                    .map(Source::link));
    context.addComponent(this::onTick, this::disconnect);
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

  /** Returns the seed of this mirror's order of preference among nodes. */
  long getSeed() {
    return seed;
  }

  DelayMonitor getDelayMonitor() {
    return delayMonitor;
  }

  void onProbeAnswered(long revision, boolean isFromSource) {
    if (source != null) {
      source.monitor().onProbeAnswered(revision, isFromSource);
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
    Engine engine = replica.getEngine();
    Optional<NodeLink> alternative = delayMonitor.findAlternative();
    if (engine == null || alternative.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    if (source != null && source.monitor().getStreamedRevision() < engine.getRevision()) {
      // The source has not even sent what the previous fetch returned.
      delayMonitor.requestRound();
    }
    RpcConnection connection = alternative.get().getConnection();
    return connection
        .call(new FetchRequest(engine.getRevision()), FetchReply.class, FETCH_TIMEOUT_NANOS)
        .thenApply(
            reply -> {
              burst.flushBatches();
              boolean wasWaiting = !arrival.isDone();
              if (cluster.isCurrent(connection)) {
                // A batch that cannot be applied discards the engine.
                reply.batches().stream()
                    .takeWhile(_ -> engine.equals(replica.getEngine()))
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
        || replica.getEngine() == null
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
      case MinRevisionRequest(long revision) ->
          observer.onMinRevisionRequested(connection, revision);
      case Topology topology -> source.link().expectTopology(topology);
      case Failure failure ->
          onStreamFailed(
              connection,
              new RpcException(failure.code(), RpcException.Delivery.ANSWERED, failure.message()));
      default -> {}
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

  private void onTick() {
    if (source != null) {
      source.receiveTimer().countTick();
      boolean isServing = replica.getState(context.getNanoTime()) == MirrorState.READY;
      if (isServing && context.hasPassed(lastDialNanos + SUBSCRIBE_TIMEOUT_NANOS)) {
        resetTriedNodes();
      }
      if (context.isLoopStarved()) {
        source.monitor().resetLag();
      }
      if (transferTimeout.isRunning(context.getNanoTime())
          && source.connection().isReceivingMessage(ClientContext.TICK_NANOS)) {
        source.monitor().onPartialBatch();
      }
      if (source.monitor().countTick(isServing)) {
        abandonSource(source, "it is silent or lagging");
      } else if (isServing && dialedLinks.isEmpty()) {
        delayMonitor.findReplacement().ifPresent(this::dialNode);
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
    Futures.addCallback(
        link.openConnection(cluster.getClusterId(), this),
        (connection, _) -> {
          dialedLinks.remove(link);
          if (connection == null) {
            link.markSuspected();
          } else if (source == null || source.equals(replaced)) {
            subscribe(link, connection);
          } else {
            connection.close();
          }
        });
  }

  private void subscribe(NodeLink link, RpcConnection connection) {
    context.checkLoopThread();
    link.expectTopology(connection.getTopology());
    Engine engine = replica.getEngine();
    if (engine == null || context.isClosed() || !cluster.isCurrent(connection)) {
      connection.close();
      return;
    }
    disconnect();
    source =
        new Source(
            link,
            connection,
            new SourceMonitor(engine.getRevision()),
            new ReceiveTimer(connection));
    sourceNodeId = link.getNodeId();
    // On loopback, receiving a byte costs less than decompressing it.
    Subscribe.Mode mode =
        connection.isLoopback() ? Subscribe.Mode.REPLICA : Subscribe.Mode.COMPRESSED_REPLICA;
    Subscribe request =
        new Subscribe(engine.getRevision(), engine.getWriterView().getHistoryHash(), mode);
    Futures.handleReply(
        connection.call(request, Subscribed.class, SUBSCRIBE_TIMEOUT_NANOS),
        _ -> observer.onSubscribed(),
        failure -> onStreamFailed(connection, failure));
    connection.push(observer.getDemand());
  }

  private void onStreamFailed(RpcConnection connection, RpcException failure) {
    if (source == null || !source.connection().equals(connection)) {
      return;
    }
    if (failure.getCode() == ErrorCode.COMPACTED
        || failure.getCode() == ErrorCode.HISTORY_MISMATCH) {
      onHistoryRefused(failure);
      return;
    }
    abandonSource(source, String.valueOf(failure.getMessage()));
    if (Failures.isAccessDenied(failure.getCode())) {
      observer.onAccessDenied(failure);
    }
  }

  /** Another node may retain more history, which is worth asking for if there is data to keep. */
  private void onHistoryRefused(RpcException failure) {
    disconnect();
    historyRefusal = failure;
    if (replica.getRevision() > Engine.INITIAL_REVISION) {
      connectIfNeeded();
    } else {
      onAllNodesTried();
    }
  }

  private void onAllNodesTried() {
    RpcException refusal = historyRefusal;
    resetTriedNodes();
    if (refusal != null) {
      observer.onHistoryUnavailable(refusal);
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
