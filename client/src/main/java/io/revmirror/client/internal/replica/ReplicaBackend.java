package io.revmirror.client.internal.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.client.internal.read.ScopedView;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.client.internal.trace.TraceRecorder;
import io.revmirror.client.internal.trace.TransactionTracer;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.stream.StreamDemand;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The read path of a mirror. It takes no lock, and writes shared memory only when it is the first
 * in the process to see a revision.
 *
 * <p>The reading thread compares the clock with the confirmation itself, before and after the
 * callback (P8): a flag set by another thread would be wrong right after a pause.
 */
public final class ReplicaBackend implements ReadBackend {
  /** {@code checkedStaleness} gives the bound that the view's last check of it has found. */
  public record StaleView(SourceView view, Supplier<Duration> checkedStaleness) {}

  private static final long BACKPRESSURE_AGE_NANOS = MILLISECONDS.toNanos(800);
  private static final long YIELD_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_YIELD_COUNT = 50;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Replica replica;
  private final ReplicaWaiters waiters;
  private final TransactionTracer tracer;

  /** Null for a full mirror. */
  private final @Nullable ScopeCheck scopeCheck;

  public ReplicaBackend(
      ClientContext context,
      ClusterConnections cluster,
      Replica replica,
      ReplicaWaiters waiters,
      TransactionTracer tracer,
      ScopeCheck scopeCheck) {
    this.scopeCheck = scopeCheck.getScope().isAll() ? null : scopeCheck;
    this.context = context;
    this.cluster = cluster;
    this.replica = replica;
    this.waiters = waiters;
    this.tracer = tracer;
  }

  @Override
  public TraceRecorder beginTrace(long startNanos) {
    return tracer.beginTransaction(startNanos);
  }

  @Override
  public long getMinReadRevision() {
    return cluster.getMinReadRevision();
  }

  @Override
  public void raiseMinReadRevision(long revision) {
    cluster.raiseMinReadRevision(revision);
  }

  @Override
  public void requireKeptRevision(long minRevision) {
    cluster.requireKeptRevision(minRevision);
  }

  @Override
  public boolean isBehind(long revision) {
    return waiters.isBehind(revision);
  }

  @Override
  public CompletableFuture<?> waitForRevision(long revision) {
    return waiters.waitForRevision(new StreamDemand(revision, 0), /* isPending= */ false);
  }

  @Override
  public CompletableFuture<?> waitForOwnCommit(long revision, long sessionId) {
    return waiters.waitForRevision(new StreamDemand(revision, sessionId), /* isPending= */ false);
  }

  @Override
  public CompletableFuture<?> waitForPendingRevision(long revision) {
    return waiters.waitForRevision(new StreamDemand(revision, 0), /* isPending= */ true);
  }

  @Override
  public CompletableFuture<?> waitUntilFresh() {
    return waiters.waitUntilFresh(context.getConfig().readTimeoutNanos());
  }

  @Override
  public boolean hasBlockingViews() {
    return false;
  }

  @Override
  public SourceView openView(long minRevision, long requestedRevision) {
    return limitToScope(
        openReplicaView(minRevision, requestedRevision, StalenessBound.MAX_STALENESS_NANOS));
  }

  /** Like {@link #openView}, with the staleness bound {@code maxAgeNanos}. */
  public StaleView openStaleView(long minRevision, long maxAgeNanos) {
    ReplicaView view = openReplicaView(minRevision, 0, maxAgeNanos);
    return new StaleView(limitToScope(view), view::getCheckedStaleness);
  }

  /** Every view leaves this package through this method (P13). */
  private SourceView limitToScope(ReplicaView view) {
    return scopeCheck == null ? view : new ScopedView(view, scopeCheck);
  }

  private ReplicaView openReplicaView(long minRevision, long requestedRevision, long maxAgeNanos) {
    // The confirmation is loaded before the view is opened, so the view includes its revision.
    Confirmation confirmation = replica.getConfirmation();
    long nowNanos = context.getNanoTime();
    for (int count = 0; count < MAX_YIELD_COUNT && shouldYield(confirmation, nowNanos); count++) {
      context.getEnvironment().yieldProcessor(YIELD_NANOS);
      confirmation = replica.getConfirmation();
      nowNanos = context.getNanoTime();
    }
    if (confirmation == null
        || nowNanos - confirmation.probeSentNanos() > maxAgeNanos
        || (!confirmation.isFreshAt(nowNanos) && waiters.isRefusedSince(confirmation))) {
      throw waiters.createRefusal();
    }
    EngineView view;
    try {
      view = confirmation.engine().openView();
    } catch (ViewExpiredException _) {
      throw waiters.createRefusal();
    }
    long revision = view.getRevision();
    if (revision < minRevision) {
      view.close();
      throw createBehindFailure(revision, minRevision);
    }
    // The engine has reached minRevision, so the ranges below it are known.
    try {
      requireKeptRevision(requestedRevision);
    } catch (RevmirrorException e) {
      view.close();
      throw e;
    }
    cluster.raiseMinReadRevision(revision);
    return new ReplicaView(this, view, confirmation, maxAgeNanos);
  }

  @Override
  public boolean isYieldNeeded() {
    return shouldYield(replica.getConfirmation(), context.getNanoTime());
  }

  void requireOrderedRevisions(long createRevision, long modRevision, long viewRevision) {
    cluster.requireOrderedRevisions(createRevision, modRevision, viewRevision);
  }

  UUID getClusterId() {
    return requireNonNull(cluster.getClusterId());
  }

  /**
   * Returns an upper bound of the view's staleness, or throws if that exceeds {@code maxAgeNanos}.
   */
  long checkStaleness(Confirmation captured, long viewRevision, long maxAgeNanos) {
    long nowNanos = context.getNanoTime();
    long ageNanos = nowNanos - captured.probeSentNanos();
    return ageNanos <= maxAgeNanos
        ? ageNanos
        : checkNewerConfirmation(captured, viewRevision, maxAgeNanos);
  }

  /**
   * The loop gets the same share of the processors as each application thread. If that is too
   * little to keep the copy current, readers must give up theirs. See journal/client-hosts.md.
   */
  private boolean shouldYield(@Nullable Confirmation confirmation, long nowNanos) {
    return confirmation != null
        && nowNanos - confirmation.probeSentNanos() > BACKPRESSURE_AGE_NANOS
        && context.isLoopStarved()
        && cluster.getProblem().isEmpty();
  }

  /** A later probe confirms a view only if the view includes the revision of that probe. */
  private long checkNewerConfirmation(Confirmation captured, long viewRevision, long maxAgeNanos) {
    Confirmation latest = replica.getConfirmation();
    if (latest != null
        && latest.engine().equals(captured.engine())
        && latest.revision() <= viewRevision) {
      long ageNanos = context.getNanoTime() - latest.probeSentNanos();
      if (ageNanos <= maxAgeNanos) {
        return ageNanos;
      }
    }
    throw StalenessBound.createStaleFailure(viewRevision, maxAgeNanos);
  }

  private static RevmirrorException createBehindFailure(long revision, long minRevision) {
    return Failures.fromCode(
        ErrorCode.STALE,
        "the mirror is at revision %d, but the read needs %d".formatted(revision, minRevision));
  }
}
