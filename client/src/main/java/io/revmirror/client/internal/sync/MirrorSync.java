package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.MirrorState;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.commit.StreamedOutcomes;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.replica.AnsweredProbe;
import io.revmirror.client.internal.replica.Replica;
import io.revmirror.client.internal.replica.ReplicaBackend;
import io.revmirror.client.internal.replica.ReplicaWaiters;
import io.revmirror.client.internal.trace.TransactionTracer;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.propagation.MinRevisionRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.RuntimeThreadGroup;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a mirror's copy. Loop-confined, except where noted.
 *
 * <pre>
 * no copy --load--> catching up --probe satisfied--> serving
 *    ^                   |                              |
 *    +-------------------+------------------------------+
 *      history compacted, or content diverged
 * </pre>
 */
public final class MirrorSync implements Replica.Observer, Subscriber, StreamedOutcomes.Stream {
  private static final long LOAD_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final Logger LOGGER = LoggerFactory.getLogger(MirrorSync.class);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Replica replica;
  private final Subscription subscription;
  private final StreamHedger hedger;
  private final MinRevisionReporter minRevisionReporter;
  private final ProgressReporter progressReporter;
  private final ReplicaWaiters waiters;
  private final EngineLoader loader;
  private final TransactionTracer tracer;
  private final StreamedOutcomes streamedOutcomes = new StreamedOutcomes(this);
  private final RetainedState state;

  private CompletableFuture<?> previousStep = CompletableFuture.allOf();
  private long nextLoadNanos;

  /** Whether the last probe found a keyspace missing. The copy is kept, in case it returns. */
  private boolean isScopeRefused;

  public MirrorSync(ClientContext context, ClusterConnections cluster, RetainedState state) {
    this.state = state;
    this.context = context;
    this.cluster = cluster;
    nextLoadNanos = context.getNanoTime();
    replica = new Replica(context, this, /* isPartial= */ !state.options.scope().isAll());
    loader = new EngineLoader(context, cluster, state);
    subscription = new Subscription(context, cluster, this);
    hedger = new StreamHedger(context.getLoop(), context::getNanoTime, subscription::fetchBatches);
    minRevisionReporter = new MinRevisionReporter(context, cluster, subscription.getSeed());
    this.progressReporter = new ProgressReporter(context, cluster);
    waiters =
        new ReplicaWaiters(
            context, cluster, replica, subscription::requestProbe, this::onRevisionAwaited);
    tracer =
        new TransactionTracer(
            context, state.traceListeners, cluster::getLeader, subscription::getConnection);
    context.addComponent(this::onTick, this::onClose);
    cluster.addChangeHandler(this::reconcileCopy);
    cluster.addPushHandler(this::onPush);
  }

  public StreamedOutcomes getStreamedOutcomes() {
    return streamedOutcomes;
  }

  public ReadBackend createBackend() {
    return new ReplicaBackend(context, cluster, replica, waiters, tracer, state.scopeCheck);
  }

  /** Thread-safe. */
  public CompletableFuture<?> waitUntilFresh(long timeoutNanos) {
    return waiters.waitUntilFresh(timeoutNanos);
  }

  /** Thread-safe. */
  public MirrorStatistics getStatistics() {
    Engine engine = replica.getEngine();
    long confirmedNanos = replica.getConfirmedNanos();
    long nowNanos = context.getNanoTime();
    long revision = replica.getRevision();
    // Until the store has confirmed a copy, its revision shows only the progress of the load.
    cluster.raiseMinReadRevision(replica.getConfirmedCopyRevision());
    return new MirrorStatistics(
        context.isClosed() ? MirrorState.CLOSED : replica.getState(nowNanos),
        revision,
        Duration.ofNanos(nowNanos - confirmedNanos),
        subscription.getSourceNodeId(),
        state.reloadCount.get(),
        state.digestMismatchCount.get(),
        loader.getReceivedBytes(),
        engine == null ? 0 : engine.getMemoryUsage().reservedBytes(),
        state.streamBytes.get(),
        state.scopeCheck.getRefusalCount(),
        state.staleReadCount.get());
  }

  /** Returns a test of whether loading or catching up has advanced since this call. Thread-safe. */
  public BooleanSupplier trackProgress() {
    long startNanos = context.getNanoTime();
    long startRevision = Math.max(replica.getRevision(), Engine.INITIAL_REVISION);
    return () -> replica.getRevision() > startRevision || loader.hasProgressSince(startNanos);
  }

  @Override
  public boolean isServing() {
    return subscription.getConnection() != null
        && replica.getState(context.getNanoTime()) == MirrorState.READY;
  }

  @Override
  public void sendDemand(StreamDemand demand) {
    subscription.sendDemand(demand);
  }

  @Override
  public void onCommitExpected(CompletableFuture<Boolean> arrival) {
    context.checkLoopThread();
    subscription.getDelayMonitor().recordWait();
    hedger.watchCommit(arrival);
  }

  @Override
  public Scope getScope() {
    return state.options.scope();
  }

  @Override
  public State getState() {
    if (replica.getEngine() == null || isScopeRefused) {
      return State.IDLE;
    }
    return switch (replica.getState(context.getNanoTime())) {
      case READY -> State.CURRENT;
      case STALE -> State.STALE;
      default -> State.CATCHING_UP;
    };
  }

  @Override
  public long getRevision() {
    return replica.getRevision();
  }

  @Override
  public Subscribe createRequest(RpcConnection connection) {
    Engine engine = requireNonNull(replica.getEngine());
    // On loopback, receiving a byte costs less than decompressing it.
    return new Subscribe(
        engine.getRevision(),
        engine.getWriterView().getHistoryHash(),
        connection.isLoopback() ? Subscribe.Mode.REPLICA : Subscribe.Mode.COMPRESSED_REPLICA,
        getScope());
  }

  @Override
  public void onSourceChanged(RpcConnection connection) {
    connection.push(streamedOutcomes.getDemand());
  }

  @Override
  public void onBatches(List<ChangeBatch> received) {
    if (!canModifyEngine()) {
      return;
    }
    try {
      tracer.beginApply(context.getNanoTime());
      state.intactEngine = null;
      List<ChangeBatch> batches = replica.applyBatches(received);
      state.intactEngine = replica.getEngine();
      loader.cacheBatches(batches);
      for (ChangeBatch batch : batches) {
        state.streamBytes.addAndGet(batch.getBytes().length);
        streamedOutcomes.onBatchApplied(batch);
      }
      progressReporter.onBatchesApplied(batches);
    } catch (RuntimeException | Error e) {
      RuntimeThreadGroup.recordFailure(e);
      if (state.intactEngine == null) {
        discardCopy();
      }
      LOGGER.error("Cannot apply {}", received, e);
    } finally {
      tracer.endApply();
    }
  }

  @Override
  public void onHistoryUnavailable(RpcException cause) {
    if (cause.getCode() == ErrorCode.HISTORY_MISMATCH
        && loader.tryRefuseFork(replica.getRevision())) {
      return;
    }
    if (replica.hasServed()) {
      LOGGER.warn(
          "Reloading the mirror from revision {}: {}", replica.getRevision(), cause.getMessage());
    }
    discardCopy();
  }

  @Override
  public void onAccessDenied(RpcException cause) {
    waiters.setSyncProblem(String.valueOf(cause.getMessage()));
    waiters.failFreshnessWaiters(Long.MAX_VALUE, () -> Failures.fromRpc(cause));
  }

  @Override
  public void onProbeFailed(long sequence, RpcException cause, long failureRevision) {
    if (cause.getCode() == ErrorCode.KEYSPACE_NOT_FOUND) {
      onKeyspaceMissing(sequence, cause, failureRevision);
    } else if (cause.getCode() == ErrorCode.NOT_READY && !getScope().isAll()) {
      waiters.setSyncProblem(String.valueOf(cause.getMessage()));
    }
  }

  /**
   * Only a probe can show this, because the node answers it after a quorum read. The application
   * learns it from the message of any refused read, and anew from each fresh one (P5). Other probes
   * raise no minimum, which would delay the other mirrors of the process.
   */
  private void onKeyspaceMissing(long sequence, RpcException cause, long failureRevision) {
    if (!isScopeRefused) {
      cluster.raiseMinReadRevision(failureRevision);
      if (replica.hasServed()) {
        LOGGER.warn("The mirror stops following the store: {}", cause.getMessage());
      }
    }
    isScopeRefused = true;
    subscription.disconnect();
    waiters.setSyncProblem(String.valueOf(cause.getMessage()));
    waiters.failFreshnessWaiters(
        sequence,
        () -> {
          cluster.raiseMinReadRevision(failureRevision);
          return Failures.fromRpc(cause);
        });
  }

  @Override
  public void onPublished(ChangeBatch batch) {
    waiters.releaseRevisionWaiters();
    notifySubscribers(subscriber -> subscriber.onBatch(batch, replica.getCatalog()));
  }

  @Override
  public void onConfirmed(boolean isFirst) {
    if (isFirst) {
      loader.onCopyConfirmed();
      notifySubscribers(subscriber -> subscriber.onReload(replica.getRevision()));
    }
    waiters.setSyncProblem("");
    waiters.releaseFreshnessWaiters();
  }

  @Override
  public void onDiverged(ProbeReply expected, ProbeReply actual) {
    if (expected.historyHash() != actual.historyHash() && loader.tryRefuseFork(actual.revision())) {
      return;
    }
    state.intactEngine = null;
    replica.stopServing();
    LOGGER.error("Reloading the mirror: the store has {}, but the mirror has {}", expected, actual);
    state.digestMismatchCount.incrementAndGet();
    replica.closeEngine();
    discardCopy();
  }

  @Override
  public void onPush(RpcConnection connection, Message message) {
    if (message instanceof MinRevisionRequest(long revision)) {
      minRevisionReporter.answerRequest(connection, revision, waiters);
    }
  }

  private void onRevisionAwaited(StreamDemand demand, CompletableFuture<?> arrival) {
    streamedOutcomes.addDemand(demand);
    hedger.watchRevision(arrival);
  }

  @Override
  public Probe createProbe(RpcConnection connection) {
    minRevisionReporter.registerConnection(connection);
    return new Probe(
        replica.getRevision(),
        replica.getState(context.getNanoTime()).name(),
        loader.getLoadedBytes(),
        loader.getTotalBytes(),
        Long.hashCode(subscription.getSeed()),
        getScope());
  }

  @Override
  public void onProbeAnswered(RpcConnection connection, AnsweredProbe probe) {
    isScopeRefused = false;
    if (!context.isClosed()) {
      replica.addProbe(probe);
    }
  }

  /** A listener learns the revision of the confirmed copy, so later reads must include it (P5). */
  private void notifySubscribers(Consumer<BatchSubscriber> notification) {
    for (BatchSubscriber subscriber : state.subscribers) {
      cluster.raiseMinReadRevision(replica.getRevision());
      notification.accept(subscriber);
    }
  }

  /** A context that is about to restart stops writing, so that its copy stays intact. */
  private boolean canModifyEngine() {
    return state.intactEngine != null && !context.hasFailed();
  }

  private void onTick() {
    Engine engine = replica.getEngine();
    if (engine != null && state.intactEngine == null) {
      discardCopy();
    } else if (engine != null && canModifyEngine()) {
      state.intactEngine = null;
      engine.reclaimMemory();
      state.intactEngine = engine;
      if (state.loadedClusterId != null && isServing()) {
        loader.updateCache(engine, state.loadedClusterId);
      }
    }
    if (replica.getState(context.getNanoTime()) == MirrorState.READY) {
      notifySubscribers(subscriber -> subscriber.onReady(replica.getRevision()));
    }
    state.subscribers.forEach(BatchSubscriber::onTick);
    reconcileCopy();
  }

  private void onClose() {
    replica.stopServing();
    minRevisionReporter.releasePermits();
    Engine intact = state.intactEngine;
    if (intact == null && replica.getEngine() != null) {
      discardCopy();
      replica.closeEngine();
    }
    if (context.isRestarting()) {
      context.deferCloseUntil(loader.close(null, null));
      return;
    }
    state.subscribers.forEach(BatchSubscriber::close);
    Engine cached =
        intact != null && intact.getRevision() > Engine.INITIAL_REVISION ? intact : null;
    context.deferCloseUntil(
        loader
            .close(cached, state.loadedClusterId)
            .whenCompleteAsync((_, _) -> replica.closeEngine(), context.getLoop()));
  }

  /** Moves the copy to a recovered cluster, and starts a load if there is no copy. */
  private void reconcileCopy() {
    context.checkLoopThread();
    UUID clusterId = cluster.getClusterId();
    if (clusterId == null || context.isClosed() || context.hasFailed()) {
      return;
    }
    if (replica.getEngine() == null && state.intactEngine != null) {
      installEngine(state.intactEngine);
    }
    if (replica.getEngine() != null) {
      if (!clusterId.equals(state.loadedClusterId)) {
        state.loadedClusterId = clusterId;
        subscription.disconnect();
      }
    } else if (previousStep.isDone()
        && !isScopeRefused
        && cluster.isDiscoveryComplete()
        && context.hasPassed(nextLoadNanos)) {
      CompletableFuture<Engine> load = loader.loadEngine(clusterId);
      previousStep = load;
      Futures.handleReply(load, engine -> onLoaded(clusterId, engine), this::onLoadFailed);
    }
  }

  private void onLoaded(UUID clusterId, Engine engine) {
    if (context.isClosed() || !clusterId.equals(cluster.getClusterId())) {
      engine.close();
      return;
    }
    state.loadedClusterId = clusterId;
    state.intactEngine = engine;
    installEngine(engine);
    subscription.connectIfNeeded();
  }

  private void installEngine(Engine engine) {
    loader.compressValues(engine, this::isServing);
    replica.installEngine(engine);
  }

  private void onLoadFailed(RpcException failure) {
    context.checkLoopThread();
    nextLoadNanos = context.getNanoTime() + LOAD_RETRY_DELAY_NANOS;
    if (Failures.isAccessDenied(failure.getCode())) {
      onAccessDenied(failure);
    } else if (!context.isClosed()) {
      waiters.setSyncProblem("cannot load a snapshot: " + failure.getMessage());
      LOGGER.warn("Cannot load a snapshot, retrying: {}", failure.getMessage());
    }
  }

  /** The next load starts only when the memory of this copy is free. */
  private void discardCopy() {
    state.intactEngine = null;
    if (replica.hasServed()) {
      state.reloadCount.incrementAndGet();
    }
    subscription.disconnect();
    streamedOutcomes.clearDemandedRevision();
    previousStep = replica.retireEngine();
  }
}
