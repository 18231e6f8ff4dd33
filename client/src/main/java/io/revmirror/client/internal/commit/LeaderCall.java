package io.revmirror.client.internal.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operation that needs the leader's answer. It has at most one request outstanding, which it
 * abandons when the leader changes. Loop-confined.
 */
abstract class LeaderCall<T> {
  static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(4);

  final CompletableFuture<T> future;
  final long deadlineNanos;

  private final ClientContext context;
  private final ClusterConnections cluster;

  private @Nullable RpcConnection pendingLeader;
  private long requestCount;

  LeaderCall(
      ClientContext context,
      ClusterConnections cluster,
      long deadlineNanos,
      CompletableFuture<T> future) {
    this.context = context;
    this.cluster = cluster;
    this.deadlineNanos = deadlineNanos;
    this.future = future;
  }

  /**
   * Sends {@code request}. A timeout closes the connection, which may be half-open, unless a later
   * request was answered. That also discards an upload that has outlasted {@code maxUploadNanos},
   * unless it is queued behind one that still progresses within its own limit.
   */
  static <R extends Message> CompletableFuture<R> callLeader(
      RpcConnection leader, Message request, Class<R> replyType, long maxUploadNanos) {
    long requestId = leader.getNextRequestId();
    return leader
        .callWithIdleTimeout(request, replyType, REPLY_TIMEOUT_NANOS, maxUploadNanos)
        .whenComplete(
            (_, error) -> {
              if (error != null
                  && RpcException.from(error).getCode() == ErrorCode.TIMEOUT
                  && !leader.hasReplyAfter(requestId)) {
                leader.close();
              }
            });
  }

  /** Returns whether the request may have taken effect, or still may. */
  static boolean isAmbiguous(RpcException failure) {
    return switch (failure.getCode()) {
      case OUTCOME_UNKNOWN, OUTCOME_EXPIRED, TIMEOUT, UNAVAILABLE, INTERNAL ->
          failure.isPossiblySent();
      default -> failure.getDelivery() == RpcException.Delivery.POSSIBLY_SENT;
    };
  }

  /** Returns whether the cause is the state of the node rather than the request. */
  static boolean isLeaderFailure(RpcException failure) {
    return switch (failure.getCode()) {
      case NOT_LEADER,
          NOT_READY,
          NO_QUORUM,
          CLOSED,
          STORAGE_FAILURE,
          OUTCOME_UNKNOWN,
          TIMEOUT,
          UNAVAILABLE,
          INTERNAL ->
          true;
      default -> false;
    };
  }

  /**
   * Returns whether a write that {@code failure} has not saved waits for a leader that accepts it.
   * A leader answers {@code NO_QUORUM} only once an outage has outlasted a failover (P9).
   */
  static boolean isWriteRetryable(RpcException failure) {
    return isLeaderFailure(failure) && failure.getCode() != ErrorCode.NO_QUORUM;
  }

  /** Sends the next request to {@code leader}, if the operation is ready to. */
  abstract void sendNextRequest(RpcConnection leader);

  /** Ends the operation without the leader's answer. */
  abstract void abort(RevmirrorException cause);

  /** Returns whether {@link #advance} has nothing to do, at less cost than calling it. */
  final boolean isAwaitingReply(@Nullable RpcConnection leader, long nowNanos) {
    return leader != null && leader.equals(pendingLeader) && nowNanos - deadlineNanos < 0;
  }

  /** Makes what progress is possible now. Called at each tick and change of the cluster. */
  final void advance() {
    context.checkLoopThread();
    if (future.isDone()) {
      return;
    }
    RpcConnection leader = cluster.getLeader();
    boolean isExpired = context.hasPassed(deadlineNanos);
    if (leader == null) {
      if (isExpired || (cluster.isQuorumLost() && !isOutcomePending())) {
        abort(cluster.createNoQuorumFailure());
      }
    } else if (isExpired) {
      abort(
          Failures.fromCode(
              ErrorCode.TIMEOUT,
              "the leader at "
                  + leader.getEndpoint()
                  + " gave no result within the commit timeout"));
    } else if (!hasRequestAt(leader)) {
      sendNextRequest(leader);
    }
  }

  /**
   * A connection that a new certificate has replaced still delivers its replies. The new one may
   * lack the right to resolve their ids.
   */
  private boolean hasRequestAt(RpcConnection leader) {
    return leader.equals(pendingLeader)
        || (pendingLeader != null
            && pendingLeader.isOpen()
            && pendingLeader.getEndpoint().equals(leader.getEndpoint()));
  }

  /** Returns whether a commit may be in a log, so that waiting for a leader is worthwhile. */
  boolean isOutcomePending() {
    return false;
  }

  /** Sends {@code request}; the handlers run only if it is still the outstanding one. */
  final <R extends Message> void sendRequest(
      RpcConnection leader,
      Message request,
      Class<R> replyType,
      Consumer<R> onReply,
      Consumer<RpcException> onFailure) {
    pendingLeader = leader;
    long requestNumber = ++requestCount;
    Futures.addCallback(
        callLeader(leader, request, replyType, deadlineNanos - context.getNanoTime()),
        (reply, failure) -> {
          if (requestNumber != requestCount || future.isDone()) {
            return;
          }
          pendingLeader = null;
          if (failure != null) {
            onFailure.accept(RpcException.from(failure));
          } else if (cluster.tryRecordRevision(
              leader, getRevision(leader, requireNonNull(reply)))) {
            onReply.accept(reply);
          } else {
            onFailure.accept(
                new RpcException(
                    ErrorCode.UNAVAILABLE,
                    RpcException.Delivery.POSSIBLY_SENT,
                    "the reply of " + leader.getEndpoint() + " belongs to another history"));
          }
        });
  }

  /** Returns the committed revision that {@code reply} of {@code leader} reflects, or 0. */
  static long getRevision(RpcConnection leader, Message reply) {
    return switch (reply) {
      case Committed committed -> committed.revision();
      case Resolved resolved -> resolved.revision();
      case Failure failure when !failure.code().reflectsStoreState() -> 0;
      default -> leader.getAppliedRevision();
    };
  }
}
