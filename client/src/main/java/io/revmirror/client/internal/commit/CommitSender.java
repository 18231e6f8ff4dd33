package io.revmirror.client.internal.commit;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the operations that wait for the leader, and advances them on every tick and leader change.
 * An operation is held only while its caller waits: nothing is buffered for later (P9). The public
 * methods are thread-safe, and their futures complete on the event loop.
 */
public final class CommitSender {
  private static final int MAX_PENDING_CALLS = 16_384;
  private static final long MAX_PENDING_BYTES = 256L << 20;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final StreamedOutcomes streamedOutcomes;
  private final Set<LeaderCall<?>> pendingCalls = new LinkedHashSet<>();
  private final SessionOpener sessionOpener = new SessionOpener(this::advanceCalls);
  private long pendingBytes;

  public CommitSender(
      ClientContext context, ClusterConnections cluster, StreamedOutcomes streamedOutcomes) {
    this.streamedOutcomes = streamedOutcomes;
    this.context = context;
    this.cluster = cluster;
    context.addComponent(this::onTick, this::abortCalls);
    cluster.addChangeHandler(this::retryCalls);
  }

  public CompletableFuture<AttemptResult> submitAttempt(CommitSubmission submission) {
    return context.callOnLoop(
        future ->
            startCall(
                new CommitAttempt(
                    context, cluster, sessionOpener, streamedOutcomes, submission, future),
                submission.payload().byteCount()));
  }

  public CompletableFuture<CommitOutcome> resolveCommit(TransactionId transactionId) {
    return context.callOnLoop(
        future -> startCall(new ResolveCall(context, cluster, transactionId, future), 0));
  }

  private void startCall(LeaderCall<?> call, int byteCount) {
    if (pendingCalls.size() >= MAX_PENDING_CALLS || pendingBytes + byteCount > MAX_PENDING_BYTES) {
      call.abort(
          Failures.fromCode(
              ErrorCode.OVERLOADED,
              "this client has %d commits with %d bytes in flight"
                  .formatted(pendingCalls.size(), pendingBytes)));
      return;
    }
    pendingCalls.add(call);
    pendingBytes += byteCount;
    Futures.addCallback(
        call.future,
        (_, _) -> {
          pendingCalls.remove(call);
          pendingBytes -= byteCount;
        });
    call.advance();
  }

  private void onTick() {
    sessionOpener.countTick();
    retryCalls();
  }

  private void retryCalls() {
    sessionOpener.clearFailure();
    advanceCalls();
  }

  private void advanceCalls() {
    RpcConnection leader = cluster.getLeader();
    long nowNanos = context.getNanoTime();
    pendingCalls.stream()
        .filter(call -> !call.isAwaitingReply(leader, nowNanos))
        .toList()
        .forEach(LeaderCall::advance);
  }

  private void abortCalls() {
    List.copyOf(pendingCalls).forEach(call -> call.abort(Failures.createClosedFailure()));
  }
}
