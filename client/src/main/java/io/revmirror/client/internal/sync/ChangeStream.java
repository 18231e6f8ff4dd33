package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientConfig;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client that follows the committed batches without holding data, through a {@link Subscription}.
 * Thread-safe.
 *
 * <p>It keeps to one history from its saved position on, across all of its feeds (P12). So it moves
 * to a recovered cluster that has kept what it has seen, and otherwise fails with {@code
 * HISTORY_MISMATCH}. It also fails if the nodes refuse it, or are unavailable for 30 s.
 */
public final class ChangeStream implements AutoCloseable {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long START_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long MAX_OUTAGE_NANOS = SECONDS.toNanos(30);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final FeedSubscriber subscriber;
  private final WorkerPool listenerPool;
  private final List<PositionRead> reads = new ArrayList<>();
  private final long savedRevision;
  private volatile ClusterSelector selector;

  /**
   * Starts to connect.
   *
   * @param environment closed by the caller, after this stream
   * @param savedPosition what an earlier process has seen. Its cluster replaces the expected one.
   * @param name what {@code status} shows for this client
   * @param progressSupplier the revision that {@code status} shows, or null for the received one
   */
  public ChangeStream(
      Environment environment,
      ClusterSelector configuredSelector,
      @Nullable StreamPosition savedPosition,
      String name,
      @Nullable LongSupplier progressSupplier) {
    this(environment, configuredSelector, Scope.ALL, savedPosition, name, progressSupplier);
  }

  private ChangeStream(
      Environment environment,
      ClusterSelector configuredSelector,
      Scope scope,
      @Nullable StreamPosition savedPosition,
      String name,
      @Nullable LongSupplier progressSupplier) {
    ProcessHistory process = new ProcessHistory();
    selector = configuredSelector;
    savedRevision = savedPosition == null ? 0 : savedPosition.revision();
    if (savedPosition != null) {
      selector = new ClusterSelector(selector.endpoints(), savedPosition.clusterId());
      var _ =
          process
              .getClusterState(savedPosition.clusterId())
              .tryRecordRevision(savedPosition.history(), savedRevision);
    }
    listenerPool = environment.createWorkerPool("revmirror-stream", 1);
    context =
        new ClientContext(
            new ClientConfig(
                selector, name, CALL_TIMEOUT_NANOS, CALL_TIMEOUT_NANOS, listenerPool, process),
            environment,
            /* ownsEnvironment= */ false);
    cluster = new ClusterConnections(context);
    subscriber = new FeedSubscriber(context, cluster, scope, progressSupplier);
    cluster.addChangeHandler(this::onClusterChanged);
    context.addComponent(this::onTick, () -> failCalls(context.createClosedFailure()));
    context.start();
  }

  /** Creates a stream without a saved position, which {@code status} shows as a watch. */
  public ChangeStream(Environment environment, ClusterSelector selector) {
    this(environment, selector, Scope.ALL);
  }

  /** Creates a watch whose batches have only the changes in {@code scope}. */
  public ChangeStream(Environment environment, ClusterSelector selector, Scope scope) {
    this(environment, selector, scope, null, "watch", null);
  }

  /** Returns the failure of a consumer whose commit of {@code revision} is not the cluster's. */
  public static RevmirrorException createMismatchFailure(long revision) {
    return Failures.fromCode(
        ErrorCode.HISTORY_MISMATCH,
        "the cluster's history differs from the backup's or watch's at revision " + revision);
  }

  /** Returns the cluster that this stream follows now, and the known endpoints of its nodes. */
  public ClusterSelector getSelector() {
    return selector;
  }

  /** Reads the store's revision with a quorum. The future completes on the event loop. */
  public CompletableFuture<StreamPosition> readCurrentPosition() {
    return context.callOnLoop(this::startRead);
  }

  /**
   * Passes the batches after {@code afterRevision} to {@code listener}, and ends any earlier feed.
   * The feed fails with {@code COMPACTED} if no reachable node retains the next batch.
   *
   * @param afterRevision 0 for the current revision
   * @param historyHash that of {@code afterRevision}, if it is known and ends a batch
   */
  public StreamFeed follow(long afterRevision, OptionalLong historyHash, StreamListener listener) {
    StreamFeed feed = new StreamFeed(listenerPool, listener);
    CompletableFuture<StreamPosition> start =
        context.callOnLoop(
            read -> {
              feed.forwardFailure(
                  read.thenAccept(current -> startFeed(feed, current, afterRevision, historyHash)));
              startRead(read);
            });
    feed.forwardFailure(start); // A closed stream does not run the call.
    return feed;
  }

  /** Fails the current feed with {@code CLOSED}, without waiting for its listener. */
  @Override
  public void close() {
    context.close();
    listenerPool.close();
  }

  private void startFeed(
      StreamFeed feed, StreamPosition current, long afterRevision, OptionalLong historyHash) {
    if (afterRevision > current.revision()) {
      throw historyHash.isPresent()
          ? createMismatchFailure(afterRevision)
          : Failures.fromCode(
              ErrorCode.FUTURE_REVISION,
              "revision %d is above the current revision %d"
                  .formatted(afterRevision, current.revision()));
    }
    boolean isKept = afterRevision <= savedRevision;
    List<SkippedRange> ranges = current.history().skippedRanges();
    if (!isKept
        && historyHash.isEmpty()
        && (SkippedRange.isLost(afterRevision, ranges)
            || SkippedRange.isAmbiguous(afterRevision, ranges))) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH, SkippedRange.findLoss(afterRevision, ranges));
    }
    subscriber.startFeed(
        feed, afterRevision == 0 ? current.revision() : afterRevision, historyHash, isKept);
  }

  private void startRead(CompletableFuture<StreamPosition> result) {
    PositionRead read = new PositionRead(result);
    reads.add(read);
    read.sendIfIdle();
  }

  private void onClusterChanged() {
    List<Endpoint> endpoints = cluster.getEndpoints();
    if (cluster.getClusterId() != null && !endpoints.isEmpty()) {
      selector = new ClusterSelector(endpoints, cluster.getClusterId());
    }
    List.copyOf(reads).forEach(PositionRead::sendIfIdle);
  }

  private void onTick() {
    reads.removeIf(read -> read.result.isDone());
    List.copyOf(reads).forEach(PositionRead::countTick);
    if (cluster.getLeader() != null) {
      return;
    }
    RevmirrorException failure = findRefusal();
    if (failure != null) {
      failCalls(failure);
    } else if (subscriber.getOutageTicks() * ClientContext.TICK_NANOS > MAX_OUTAGE_NANOS) {
      subscriber.endFeed(createOutageFailure());
    }
  }

  /** Returns the failure that waiting does not end, or null. */
  private @Nullable RevmirrorException findRefusal() {
    RevmirrorException failure = cluster.findAccessFailure();
    if (failure != null || !cluster.isQuorumLost()) {
      return failure;
    }
    failure = cluster.createNoQuorumFailure();
    // Another cluster may have taken a former endpoint while the members are down.
    boolean isInOtherCluster =
        failure.getCode() == ErrorCode.CLUSTER_MISMATCH
            && (cluster.getClusterId() == null || cluster.getEndpoints().isEmpty());
    return isInOtherCluster || failure.getCode() == ErrorCode.HISTORY_MISMATCH ? failure : null;
  }

  private RevmirrorException createOutageFailure() {
    return Failures.fromCode(ErrorCode.NO_QUORUM, cluster.createNoQuorumFailure().getMessage());
  }

  private void failCalls(RevmirrorException failure) {
    List.copyOf(reads).forEach(read -> read.result.completeExceptionally(failure));
    subscriber.endFeed(failure);
  }

  /** Asks one node after the other. It counts ticks, so a pause of this process is no timeout. */
  private final class PositionRead {
    private final CompletableFuture<StreamPosition> result;
    private int attemptCount;
    private long tickCount;
    private boolean isInFlight;

    PositionRead(CompletableFuture<StreamPosition> result) {
      this.result = result;
    }

    void countTick() {
      if (++tickCount * ClientContext.TICK_NANOS > START_TIMEOUT_NANOS) {
        result.completeExceptionally(createOutageFailure());
      }
      sendIfIdle();
    }

    void sendIfIdle() {
      List<NodeLink> links = cluster.rankNodes(0);
      if (isInFlight || result.isDone() || links.isEmpty()) {
        return;
      }
      isInFlight = true;
      RpcConnection connection = links.get(attemptCount++ % links.size()).getConnection();
      LongPredicate readCheck = cluster.createReadCheck(connection);
      Futures.addCallback(
          connection.call(new DelayProbe(), DelayProbe.class, CALL_TIMEOUT_NANOS),
          (reply, _) -> {
            isInFlight = false;
            if (reply != null && readCheck.test(reply.revision())) {
              result.complete(
                  new StreamPosition(
                      requireNonNull(cluster.getClusterId()),
                      cluster.getHistory(),
                      reply.revision()));
            }
          });
    }
  }
}
