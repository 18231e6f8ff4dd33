package io.revmirror.client.internal.replica;

import io.revmirror.client.MirrorState;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.stream.StreamDemand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The callers that wait for a replica to reach a revision or to become fresh. The {@code wait} and
 * query methods are thread-safe; the queues belong to the event loop.
 */
public final class ReplicaWaiters {

  /** Waits until a revision, or a probe sequence, has reached {@code target}. */
  private record Waiter(
      long target,
      long deadlineNanos,
      boolean isPending,
      CompletableFuture<@Nullable Void> future) {}

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Replica replica;
  private final LongSupplier probeRequester;
  private final BiConsumer<StreamDemand, CompletableFuture<?>> waitObserver;
  private final Queue<Waiter> revisionWaiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::target));
  private final Queue<Waiter> freshnessWaiters = new ArrayDeque<>();
  private @Nullable RpcConnection leader;
  private volatile String syncProblem = "";

  /** The last confirmation before the store refused this mirror's identity or history. */
  private volatile @Nullable Confirmation refusedConfirmation;

  /**
   * {@code probeRequester} returns the sequence of a probe that has yet to be sent. {@code
   * waitObserver} receives each wait for a revision.
   */
  public ReplicaWaiters(
      ClientContext context,
      ClusterConnections cluster,
      Replica replica,
      LongSupplier probeRequester,
      BiConsumer<StreamDemand, CompletableFuture<?>> waitObserver) {
    this.context = context;
    this.cluster = cluster;
    this.replica = replica;
    this.probeRequester = probeRequester;
    this.waitObserver = waitObserver;
    context.addComponent(this::expireWaiters, this::expireWaiters);
    cluster.addChangeHandler(this::onClusterChanged);
    // The first refusal may otherwise initialize classes while the heap is exhausted.
    var _ = createRefusal();
  }

  /** Completes once a probe sent after this call is satisfied and is not yet stale (P7). */
  public CompletableFuture<?> waitUntilFresh(long timeoutNanos) {
    long deadlineNanos = context.getNanoTime() + timeoutNanos;
    return context.<@Nullable Void>callOnLoop(
        future ->
            freshnessWaiters.add(
                new Waiter(probeRequester.getAsLong(), deadlineNanos, false, future)));
  }

  /** Called on the loop when the revision has risen. */
  public void releaseRevisionWaiters() {
    context.checkLoopThread();
    releaseWaiters(revisionWaiters, replica.getRevision());
  }

  /** Called on the loop when a probe is satisfied. */
  public void releaseFreshnessWaiters() {
    context.checkLoopThread();
    Confirmation confirmation = replica.getConfirmation();
    if (confirmation != null && confirmation.isFreshAt(context.getNanoTime())) {
      releaseWaiters(freshnessWaiters, confirmation.probeSequence());
    }
  }

  /** Called on the loop when the store refuses the probes up to {@code lastSequence}. */
  public void failFreshnessWaiters(long lastSequence, Supplier<RevmirrorException> failure) {
    context.checkLoopThread();
    removeWaiters(freshnessWaiters, waiter -> waiter.target() <= lastSequence)
        .forEach(waiter -> waiter.future().completeExceptionally(failure.get()));
  }

  /** Sets why the mirror cannot load or follow a reachable store, or an empty string. */
  public void setSyncProblem(String problem) {
    syncProblem = problem;
  }

  boolean isBehind(long revision) {
    Confirmation confirmation = replica.getConfirmation();
    return confirmation != null
        && confirmation.engine().getRevision() < revision
        && confirmation.isFreshAt(context.getNanoTime());
  }

  /**
   * Completes at the revision of {@code demand}, at the read timeout, or once reads are refused.
   */
  public CompletableFuture<?> waitForRevision(StreamDemand demand, boolean isPending) {
    long revision = demand.revision();
    if (!isBehind(revision)) {
      return CompletableFuture.allOf();
    }
    long deadlineNanos = context.getNanoTime() + context.getConfig().readTimeoutNanos();
    return context
        .<@Nullable Void>callOnLoop(
            future -> {
              revisionWaiters.add(new Waiter(revision, deadlineNanos, isPending, future));
              waitObserver.accept(demand, future);
              releaseRevisionWaiters();
            })
        .exceptionally(_ -> null);
  }

  /** Such a refusal is no outage, so it ends stale reads until the next confirmation. */
  boolean isRefusedSince(Confirmation confirmation) {
    return confirmation.equals(refusedConfirmation);
  }

  /** Returns why the mirror serves no read now. */
  RevmirrorException createRefusal() {
    if (context.isClosed()) {
      return context.createClosedFailure();
    }
    RevmirrorException mismatch = cluster.findHistoryMismatch();
    if (mismatch != null) {
      return mismatch;
    }
    long nowNanos = context.getNanoTime();
    MirrorState state = replica.getState(nowNanos);
    String description =
        switch (state) {
          case STARTING -> "the mirror has not caught up with the store yet";
          case RELOADING -> "the mirror is reloading its copy";
          default ->
              "the mirror was last confirmed as current "
                  + TimeUnit.NANOSECONDS.toMillis(nowNanos - replica.getConfirmedNanos())
                  + " ms ago";
        };
    String cause = cluster.getProblem().isEmpty() ? syncProblem : cluster.getProblem();
    return Failures.fromCode(
        state == MirrorState.STARTING ? ErrorCode.NOT_READY : ErrorCode.STALE,
        cause.isEmpty() ? description : description + ": " + cause);
  }

  /** A new leader may discard the pending revisions of the previous one. */
  private void onClusterChanged() {
    if (!Objects.equals(leader, cluster.getLeader())) {
      leader = cluster.getLeader();
      removeWaiters(revisionWaiters, Waiter::isPending)
          .forEach(waiter -> waiter.future().complete(null));
    }
  }

  private void expireWaiters() {
    boolean isRefused =
        cluster.findAccessFailure() != null || cluster.findHistoryMismatch() != null;
    if (isRefused) {
      refusedConfirmation = replica.getConfirmation();
    }
    Predicate<Waiter> isExpired =
        waiter -> context.isClosed() || context.hasPassed(waiter.deadlineNanos());
    for (Waiter waiter :
        removeWaiters(revisionWaiters, isExpired.or(waiter -> !isBehind(waiter.target())))) {
      waiter.future().complete(null);
    }
    for (Waiter waiter : removeWaiters(freshnessWaiters, isExpired.or(_ -> isRefused))) {
      boolean isLeaderless = !context.isClosed() && cluster.getLeader() == null;
      waiter
          .future()
          .completeExceptionally(isLeaderless ? cluster.createNoQuorumFailure() : createRefusal());
    }
  }

  private static void releaseWaiters(Queue<Waiter> waiters, long reachedTarget) {
    while (!waiters.isEmpty() && waiters.element().target() <= reachedTarget) {
      waiters.remove().future().complete(null);
    }
  }

  private static List<Waiter> removeWaiters(Queue<Waiter> waiters, Predicate<Waiter> condition) {
    List<Waiter> removed = new ArrayList<>();
    waiters.removeIf(waiter -> condition.test(waiter) && removed.add(waiter));
    return removed;
  }
}
