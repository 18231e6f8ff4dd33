package io.revmirror.client.internal.commit;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds the operations that wait for the leader, and advances them on every tick and leader change.
 * An operation is held only while its caller waits: nothing is buffered for later (P9). The public
 * methods are thread-safe, and their futures complete on the event loop.
 */
public final class CommitSender {
  private static final int MAX_PENDING_CALLS = 16_384;
  private static final long MAX_PENDING_BYTES = 256L << 20;

  // What a node counts for a request, and for each of its reads, guards and writes.
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;
  private static final int ITEM_OVERHEAD_BYTES = 96;

  private static final int MIN_LARGE_REQUEST_BYTES = 16 << 10;
  private static final int SMALL_WINDOW_BYTES = 16 << 20;
  private static final int LARGE_WINDOW_BYTES = 4 << 20;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final StreamedOutcomes streamedOutcomes;
  private final Set<LeaderCall<?>> pendingCalls = new LinkedHashSet<>();
  private final SessionOpener sessionOpener = new SessionOpener(this::advanceCalls);
  private final SendWindow smallWindow = new SendWindow(SMALL_WINDOW_BYTES);
  private final SendWindow largeWindow = new SendWindow(LARGE_WINDOW_BYTES);
  private final LoadShedder shedder;
  private final TransitCounter transit;
  private @Nullable RpcConnection lastLeader;
  private long pendingBytes;

  public CommitSender(
      ClientContext context, ClusterConnections cluster, StreamedOutcomes streamedOutcomes) {
    this.streamedOutcomes = streamedOutcomes;
    this.context = context;
    this.cluster = cluster;
    this.shedder = new LoadShedder(context.getNanoTime());
    this.transit = new TransitCounter(shedder, cluster);
    context.addComponent(this::onTick, this::abortCalls);
    cluster.addChangeHandler(this::retryCalls);
  }

  public CompletableFuture<AttemptResult> submitAttempt(CommitSubmission submission) {
    // A commit without reads loses nothing by waiting.
    boolean hasReads = submission.payload().readRevision() != 0;
    if (hasReads && !holdsLease(submission) && shedder.shouldRefuse(context.getNanoTime())) {
      return CompletableFuture.failedFuture(
          Failures.fromCode(
              ErrorCode.OVERLOADED, "this client starts commits faster than it can process them"));
    }
    shedder.recordEnqueue();
    return context.callOnLoop(future -> startAttempt(submission, future));
  }

  public CompletableFuture<CommitOutcome> resolveCommit(TransactionId transactionId) {
    return context.callOnLoop(
        future -> {
          ResolveCall call = new ResolveCall(context, cluster, transactionId, future);
          if (tryAddCall(call, 0)) {
            call.start();
          }
        });
  }

  /** Counts a saved commit as load of this client until {@code visibility} completes. */
  public void trackVisibility(CompletableFuture<?> visibility) {
    if (!visibility.isDone()) {
      shedder.recordEnqueue();
      Futures.addCallback(visibility, (_, _) -> shedder.recordDequeue());
    }
  }

  private static boolean holdsLease(CommitSubmission submission) {
    return submission.grantToken() != Conflict.NO_GRANT;
  }

  private static long estimateRequestBytes(CommitPayload payload) {
    int itemCount =
        payload.readKeys().size()
            + payload.readRanges().size()
            + payload.guards().size()
            + payload.writes().size();
    return (long) ITEM_OVERHEAD_BYTES * itemCount + REQUEST_OVERHEAD_BYTES + payload.byteCount();
  }

  private void startAttempt(CommitSubmission submission, CompletableFuture<AttemptResult> future) {
    CommitAttempt attempt =
        new CommitAttempt(context, cluster, sessionOpener, streamedOutcomes, submission, future);
    if (!tryAddCall(attempt, submission.payload().byteCount())) {
      shedder.recordDequeue();
      return;
    }
    long requestBytes = estimateRequestBytes(submission.payload());
    boolean isSmall = requestBytes < MIN_LARGE_REQUEST_BYTES;
    if (!isSmall) {
      shedder.recordDequeue();
    }
    SendWindow window = isSmall ? smallWindow : largeWindow;
    Runnable start =
        () -> {
          Futures.addCallback(future, (_, _) -> window.releaseBytes(requestBytes));
          attempt.start();
          if (isSmall) {
            transit.addCommit(future);
          }
        };
    if (holdsLease(submission)) {
      // The window may be full of requests that wait for this very lease.
      window.reserveBytes(requestBytes);
      start.run();
      return;
    }
    // An attempt that is sent shortly before its deadline would end with an unknown outcome.
    long nowNanos = context.getNanoTime();
    window.addCall(
        requestBytes,
        nowNanos + (submission.deadlineNanos() - nowNanos) / 2,
        start,
        () -> {
          if (isSmall) {
            shedder.recordDequeue();
          }
          attempt.abort(createOverloadFailure());
        });
  }

  private boolean tryAddCall(LeaderCall<?> call, int byteCount) {
    if (pendingCalls.size() >= MAX_PENDING_CALLS || pendingBytes + byteCount > MAX_PENDING_BYTES) {
      call.abort(createOverloadFailure());
      return false;
    }
    pendingCalls.add(call);
    pendingBytes += byteCount;
    Futures.addCallback(
        call.future,
        (_, _) -> {
          pendingCalls.remove(call);
          pendingBytes -= byteCount;
        });
    return true;
  }

  private RevmirrorException createOverloadFailure() {
    return Failures.fromCode(
        ErrorCode.OVERLOADED,
        "this client has %d commits with %d bytes in flight"
            .formatted(pendingCalls.size(), pendingBytes));
  }

  private void onTick() {
    sessionOpener.countTick();
    smallWindow.refuseOverdueCalls(context.getNanoTime());
    largeWindow.refuseOverdueCalls(context.getNanoTime());
    retryCalls();
  }

  private void retryCalls() {
    sessionOpener.clearFailure();
    advanceCalls();
  }

  private void advanceCalls() {
    RpcConnection leader = cluster.getLeader();
    long nowNanos = context.getNanoTime();
    if (leader == null || !leader.equals(lastLeader)) {
      lastLeader = leader;
      shedder.restartBurst(nowNanos);
    }
    pendingCalls.stream()
        .filter(call -> !call.isAwaitingReply(leader, nowNanos))
        .toList()
        .forEach(LeaderCall::advance);
  }

  /** Newest first, or each abort would start a call that waits for its window. */
  private void abortCalls() {
    List.copyOf(pendingCalls).reversed().forEach(call -> call.abort(context.createClosedFailure()));
  }
}
