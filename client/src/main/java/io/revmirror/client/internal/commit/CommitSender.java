package io.revmirror.client.internal.commit;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.commit.Conflict;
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
  /** Keeps a client far below the size at which a node stops reading its connection. */
  private static final int LARGE_REQUEST_WINDOW_BYTES = 4 << 20;

  private static final int INITIAL_WINDOW_SIZE = 32;

  /** The floors of all busy clients add up to at most 384 transactions, or 2 for each. */
  private static final int WINDOW_FLOOR_DIVISOR = 8;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final StreamedOutcomes streamedOutcomes;
  private final Set<LeaderCall<?>> pendingCalls = new LinkedHashSet<>();
  private final AttemptQueue firstAttempts;
  private final SessionOpener sessionOpener;
  private final SendWindow window;
  private final SendWindow byteWindow;
  private final LeaderWindow leaderWindow;

  public CommitSender(
      ClientContext context, ClusterConnections cluster, StreamedOutcomes streamedOutcomes) {
    this.streamedOutcomes = streamedOutcomes;
    this.context = context;
    this.cluster = cluster;
    firstAttempts = new AttemptQueue(context.getLoop(), pendingCalls::size);
    sessionOpener = new SessionOpener(context::getNanoTime, this::advanceCalls);
    context.addComponent(this::onTick, this::abortCalls);
    window =
        new SendWindow(
            context,
            new WindowLimit(CommitWindow.MAX_SIZE, INITIAL_WINDOW_SIZE, WINDOW_FLOOR_DIVISOR));
    // The leader paces large requests, so their latency is no reason to send fewer.
    byteWindow =
        new SendWindow(
            context, new WindowLimit(LARGE_REQUEST_WINDOW_BYTES, LARGE_REQUEST_WINDOW_BYTES, 1));
    leaderWindow = new LeaderWindow(window);
    cluster.addChangeHandler(this::retryCalls);
    cluster.addPushHandler(this::onPush);
  }

  /** Enters a transaction in the queue for the window. */
  public TransactionSlots requestSlots(long timeoutNanos) {
    return new TransactionSlots(window, byteWindow, timeoutNanos);
  }

  public CompletableFuture<AttemptResult> submitAttempt(CommitSubmission submission) {
    // A retry may hold a lock, for which other transactions wait.
    return context.callOnLoop(
        submission.grantToken() == Conflict.NO_GRANT ? firstAttempts : context.getLoop(),
        future ->
            startCall(
                new CommitAttempt(
                    context,
                    cluster,
                    sessionOpener,
                    streamedOutcomes,
                    leaderWindow,
                    submission,
                    future)));
  }

  public CompletableFuture<CommitOutcome> resolveCommit(TransactionId transactionId) {
    long timeoutNanos = context.getConfig().commitTimeoutNanos();
    long deadlineNanos = context.getNanoTime() + timeoutNanos;
    SendWindow.Slot slot = window.requestSlot(1, timeoutNanos);
    return slot.admission.thenCompose(
        _ ->
            context.<CommitOutcome>callOnLoop(
                future -> {
                  slot.markSent();
                  Futures.addCallback(future, (_, _) -> slot.release());
                  startCall(
                      new ResolveCall(context, cluster, transactionId, deadlineNanos, future));
                }));
  }

  private void startCall(LeaderCall<?> call) {
    pendingCalls.add(call);
    Futures.addCallback(call.future, (_, _) -> pendingCalls.remove(call));
    call.advance();
  }

  private void onPush(RpcConnection source, Message message) {
    if (message instanceof CommitWindow advertised) {
      leaderWindow.recordWindow(source, advertised, context.getNanoTime());
      advanceCalls();
    } else if (message instanceof CommitDeferred deferred) {
      sessionOpener.onDeferred(deferred.transactionId());
    }
  }

  private void onTick() {
    sessionOpener.countTick();
    if (cluster.isQuorumLost()) {
      window.refuseWaitingSlots(cluster::createNoQuorumFailure);
      byteWindow.refuseWaitingSlots(cluster::createNoQuorumFailure);
    }
    retryCalls();
  }

  private void retryCalls() {
    sessionOpener.clearFailure();
    advanceCalls();
  }

  private void advanceCalls() {
    RpcConnection leader = cluster.getLeader();
    long nowNanos = context.getNanoTime();
    leaderWindow.followLeader(leader);
    pendingCalls.stream()
        .filter(call -> !call.isAwaitingReply(leader, nowNanos))
        .toList()
        .forEach(LeaderCall::advance);
  }

  private void abortCalls() {
    var _ = firstAttempts.runTasks();
    List.copyOf(pendingCalls).forEach(call -> call.abort(context.createClosedFailure()));
  }
}
