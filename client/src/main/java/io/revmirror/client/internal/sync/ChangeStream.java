package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientConfig;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.PreviousRowsReply;
import io.revmirror.protocol.read.PreviousRowsRequest;
import io.revmirror.protocol.read.RowHistoryHold;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
  private static final long HOLD_INTERVAL_TICKS = SECONDS.toNanos(60) / ClientContext.TICK_NANOS;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final FeedSubscriber subscriber;
  private final WorkerPool listenerPool;
  private final QuorumReads reads;
  private final Set<RpcConnection> heldConnections = new HashSet<>();
  private final long savedRevision;
  private volatile ClusterSelector selector;
  private volatile boolean holdsRowHistory;
  private long tickCount;
  private long lastViewId;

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
    this(
        createContext(environment, configuredSelector, savedPosition, name),
        Scope.ALL,
        savedPosition == null ? 0 : savedPosition.revision(),
        progressSupplier,
        /* parent= */ null);
  }

  /** Creates a stream without a saved position, which {@code status} shows as a watch. */
  public ChangeStream(Environment environment, ClusterSelector selector) {
    this(environment, selector, null, "watch", null);
  }

  /**
   * Starts {@code context}, which this stream owns from now on.
   *
   * @param scope the keys whose changes the batches have
   * @param parent the connections of the client whose cluster this stream follows, if there is one
   */
  public ChangeStream(
      ClientContext context,
      Scope scope,
      LongSupplier progressSupplier,
      @Nullable ClusterConnections parent) {
    this(context, scope, 0, progressSupplier, parent);
  }

  private ChangeStream(
      ClientContext context,
      Scope scope,
      long savedRevision,
      @Nullable LongSupplier progressSupplier,
      @Nullable ClusterConnections parent) {
    this.context = context;
    this.savedRevision = savedRevision;
    selector = context.getConfig().selector();
    listenerPool = context.getEnvironment().createWorkerPool("revmirror-stream", 1);
    cluster = new ClusterConnections(context);
    if (parent != null) {
      cluster.inheritBinding(parent);
    }
    reads = new QuorumReads(cluster, context.getEnvironment().getRandom().nextLong());
    subscriber = new FeedSubscriber(context, cluster, scope, progressSupplier);
    cluster.addChangeHandler(this::onClusterChanged);
    context.addComponent(this::onTick, () -> failCalls(context.createClosedFailure()));
    context.start();
  }

  /** Creates the context of a tool, which shares no history with other clients of the process. */
  public static ClientContext createContext(
      Environment environment,
      ClusterSelector configuredSelector,
      @Nullable StreamPosition savedPosition,
      String name) {
    ProcessHistory process = new ProcessHistory();
    ClusterSelector selector = configuredSelector;
    if (savedPosition != null) {
      selector = new ClusterSelector(selector.endpoints(), savedPosition.clusterId());
      var _ =
          process
              .getClusterState(savedPosition.clusterId())
              .tryRecordRevision(savedPosition.history(), savedPosition.revision());
    }
    // A stream has no callbacks of the application.
    return new ClientContext(
        new ClientConfig(
            selector, name, CALL_TIMEOUT_NANOS, CALL_TIMEOUT_NANOS, Runnable::run, process),
        environment,
        /* ownsEnvironment= */ false);
  }

  /** Throws if {@code revision} alone may not name a commit up to {@code current}. */
  public static void requireUnambiguousRevision(long revision, StreamPosition current) {
    if (revision > current.revision()) {
      throw createFutureFailure(revision, current);
    }
    List<SkippedRange> ranges = current.history().skippedRanges();
    if (SkippedRange.isLost(revision, ranges) || SkippedRange.isAmbiguous(revision, ranges)) {
      throw Failures.fromCode(ErrorCode.HISTORY_MISMATCH, SkippedRange.findLoss(revision, ranges));
    }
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
    return openFeed(
        new StreamFeed(listenerPool, listener),
        afterRevision,
        historyHash,
        afterRevision <= savedRevision);
  }

  /**
   * Like {@link #follow}, after a revision that the caller has verified against a position of this
   * stream. {@code executor} runs the events of {@code listener}, one at a time and in order.
   */
  public StreamFeed followVerified(long afterRevision, StreamListener listener, Executor executor) {
    return openFeed(
        new StreamFeed(executor, listener),
        afterRevision,
        OptionalLong.empty(),
        /* isKept= */ true);
  }

  /**
   * Reads the rows that {@code changes} of this stream have replaced: at least the first. It fails
   * with {@code COMPACTED} if no connected node retains them.
   */
  public CompletableFuture<PreviousRowsReply> readPreviousRows(
      List<PreviousRowsRequest.Change> changes) {
    return context.callOnLoop(
        result ->
            reads.startRead(
                new QuorumReads.Operation<>(
                    connection -> requestPreviousRows(connection, changes),
                    PreviousRowsReply::revision,
                    MAX_OUTAGE_NANOS),
                result));
  }

  /** From now on, asks every connected node to keep the rows for {@link #readPreviousRows}. */
  public void holdRowHistory() {
    holdsRowHistory = true;
  }

  /** Makes the later reads of this process include {@code revision}, which this stream has seen. */
  public void raiseMinReadRevision(long revision) {
    cluster.raiseMinReadRevision(revision);
  }

  /** Returns a revision that covers everything that a failure of this stream can reflect. */
  public long getSeenRevision() {
    return cluster.getSeenRevision();
  }

  /** Fails the current feed with {@code CLOSED}, without waiting for its listener. */
  @Override
  public void close() {
    context.close();
    listenerPool.close();
  }

  private StreamFeed openFeed(
      StreamFeed feed, long afterRevision, OptionalLong historyHash, boolean isKept) {
    CompletableFuture<StreamPosition> start =
        context.callOnLoop(
            read -> {
              feed.forwardFailure(
                  read.thenAccept(
                      current -> startFeed(feed, current, afterRevision, historyHash, isKept)));
              startRead(read);
            });
    feed.forwardFailure(start); // A closed stream does not run the call.
    return feed;
  }

  private void startFeed(
      StreamFeed feed,
      StreamPosition current,
      long afterRevision,
      OptionalLong historyHash,
      boolean isKept) {
    if (afterRevision > current.revision()) {
      throw historyHash.isPresent()
          ? createMismatchFailure(afterRevision)
          : createFutureFailure(afterRevision, current);
    }
    if (!isKept && historyHash.isEmpty()) {
      requireUnambiguousRevision(afterRevision, current);
    }
    subscriber.startFeed(
        feed, afterRevision == 0 ? current.revision() : afterRevision, historyHash, isKept);
  }

  private static RevmirrorException createFutureFailure(long revision, StreamPosition current) {
    return Failures.fromCode(
        ErrorCode.FUTURE_REVISION,
        "revision %d is above the current revision %d".formatted(revision, current.revision()));
  }

  private void startRead(CompletableFuture<StreamPosition> result) {
    CompletableFuture<DelayProbe> reply = new CompletableFuture<>();
    Futures.forwardOutcome(
        reply.thenApply(
            probe ->
                new StreamPosition(
                    requireNonNull(cluster.getClusterId()),
                    cluster.getHistory(),
                    probe.revision())),
        result);
    reads.startRead(
        new QuorumReads.Operation<>(
            connection -> connection.call(new DelayProbe(), DelayProbe.class, CALL_TIMEOUT_NANOS),
            DelayProbe::revision,
            START_TIMEOUT_NANOS),
        reply);
  }

  private CompletableFuture<PreviousRowsReply> requestPreviousRows(
      RpcConnection connection, List<PreviousRowsRequest.Change> changes) {
    long viewId = ++lastViewId;
    return connection
        .callWithIdleTimeout(
            new PreviousRowsRequest(viewId, changes),
            PreviousRowsReply.class,
            CALL_TIMEOUT_NANOS,
            MAX_OUTAGE_NANOS)
        .whenComplete((_, _) -> connection.push(new CloseView(viewId)));
  }

  /** Any node may have to answer after a restart of the consumer, and each forgets at its own. */
  private void renewRowHistoryHolds() {
    for (NodeLink link : cluster.rankNodes(0)) {
      if (holdsRowHistory && heldConnections.add(link.getConnection())) {
        link.getConnection().push(new RowHistoryHold());
      }
    }
  }

  private void onClusterChanged() {
    List<Endpoint> endpoints = cluster.getEndpoints();
    if (cluster.getClusterId() != null && !endpoints.isEmpty()) {
      selector = new ClusterSelector(endpoints, cluster.getClusterId());
    }
    reads.sendIdleReads();
    renewRowHistoryHolds();
  }

  private void onTick() {
    reads.countTick();
    if (++tickCount % HOLD_INTERVAL_TICKS == 0) {
      heldConnections.clear();
    }
    renewRowHistoryHolds();
    if (cluster.getLeader() != null) {
      return;
    }
    RevmirrorException failure = findRefusal();
    if (failure != null) {
      failCalls(failure);
    } else if (subscriber.getOutageTicks() * ClientContext.TICK_NANOS > MAX_OUTAGE_NANOS) {
      subscriber.endFeed(reads.createOutageFailure());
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

  private void failCalls(RevmirrorException failure) {
    reads.failReads(failure);
    subscriber.endFeed(failure);
  }
}
