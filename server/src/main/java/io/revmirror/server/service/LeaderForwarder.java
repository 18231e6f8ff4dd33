package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.ForwardedPayload.Token;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.rpc.RpcConnectionCache;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.commit.Procedure;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.scheduler.MemoryBudget;
import io.revmirror.server.validation.CommitException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Delivers the opaque requests of a protocol adapter to the adapter on the leader. Thread-safe.
 *
 * <p>A request is sent again only if it certainly had no effect: it never left this process, or the
 * recipient answered {@code NOT_LEADER} or that its token had expired.
 *
 * <p>Safety: a request has no id that a retry could fence. So the leader accepts it only with a
 * recent token, and the sender reports an unknown outcome only once that token and then the
 * procedure's timeout have expired, or a later term has a leader. A request that the network or the
 * leader's queue still holds at that point never executes.
 *
 * <p>The token also carries the caller's deadline to the leader's clock. It was issued before the
 * sender received it, so the converted deadline is never late.
 *
 * <p>Monotonic clocks of different nodes are unrelated, so a token pairs a term only with the clock
 * of that term's leader. A deposed leader of 0.6.0 can break that rule, so a sender also returns a
 * token only to the node that issued it, and a leader refuses one that is ahead of its clock.
 */
final class LeaderForwarder {
  private static final long FAILOVER_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(7);
  private static final long TOKEN_NANOS = SECONDS.toNanos(2);
  private static final long CLOCK_DRIFT_NANOS = (TOKEN_NANOS + Procedure.TIMEOUT_NANOS) / 10;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long CALL_OVERHEAD_BYTES = 1 << 10;

  /** Below the size at which the leader stops reading the connection, which all clients share. */
  private static final long MAX_IN_FLIGHT_BYTES = 48 << 20;

  private static final long SMALL_CLIENT_BYTES = 64 << 10;

  /** Monotonic clocks may differ in rate by 2.5%. */
  private static final int DRIFT_DIVISOR = 40;

  private record ReceivedToken(Token token, int issuerId, long receiptNanos) {
    /** No leader accepts it. */
    static final ReceivedToken NONE = new ReceivedToken(new Token(0, 0), 0, 0);
  }

  private final RaftHandle raft;
  private final NodeContext context;
  private final EventLoop loop;
  private final RpcConnectionCache connections;
  private volatile ReceivedToken latestToken = ReceivedToken.NONE;
  private final MemoryBudget connectionWindow;
  private volatile LeaderHandler handler =
      (_, _) ->
          CompletableFuture.failedFuture(
              new CommitException(
                  ErrorCode.NOT_LEADER, "the leader has not started its protocol adapter"));

  LeaderForwarder(RaftHandle raft, EventLoop loop) {
    this.raft = raft;
    this.loop = loop;
    context = raft.getContext();
    connectionWindow = new MemoryBudget(MAX_IN_FLIGHT_BYTES, context::getNanoTime);
    connections =
        new RpcConnectionCache(
            context.environment().getNetwork(),
            loop,
            Hello.forClient(context.clusterId(), "node-" + context.getNodeId()),
            CONNECT_TIMEOUT_NANOS);
  }

  void setHandler(LeaderHandler handler) {
    this.handler = handler;
  }

  CompletableFuture<byte[]> callLeader(
      long clientId, byte[] request, long timeoutNanos, BooleanSupplier isCanceled) {
    long chargedBytes = request.length + CALL_OVERHEAD_BYTES;
    ForwardedCall call = new ForwardedCall(request, timeoutNanos, isCanceled);
    var _ = call.result.whenComplete((_, _) -> connectionWindow.addBytes(clientId, -chargedBytes));
    if (connectionWindow.addBytes(clientId, chargedBytes) > SMALL_CLIENT_BYTES
        && !connectionWindow.tryMakeRoom(clientId, 0)) {
      call.failCall(
          ErrorCode.OVERLOADED,
          "node " + context.getNodeId() + " has too many forwarded bytes in flight");
    } else {
      call.sendRequest();
    }
    return call.result.copy();
  }

  void handleForwarded(ForwardedPayload request, Consumer<Message> receiver) {
    Topology topology = raft.getTopology();
    Token token = request.token();
    Token newToken = createToken(topology);
    long ageNanos = newToken.issueNanos() - token.issueNanos();
    if (topology.leaderId() != context.getNodeId()) {
      receiver.accept(
          new Failure(ErrorCode.NOT_LEADER, "node " + context.getNodeId() + " is not the leader"));
    } else if (token.term() != newToken.term() || ageNanos < 0 || ageNanos > TOKEN_NANOS) {
      receiver.accept(new ForwardedPayload(new byte[0], newToken, true));
    } else {
      FailureReplies.sendWhenDone(
          CompletableFuture.completedFuture(request.bytes())
              .thenCompose(bytes -> handler.executeRequest(bytes, () -> getRemainingNanos(request)))
              .thenApply(reply -> new ForwardedPayload(reply, createToken(topology), false)),
          reply ->
              receiver.accept(
                  // An old token makes the deadline early, so the sender may have time left.
                  reply instanceof Failure failure && failure.code() == ErrorCode.TIMEOUT
                      ? new ForwardedPayload(new byte[0], createToken(topology), true)
                      : reply));
    }
  }

  /** {@code topology} names this node as the leader. It may have ceased to be current. */
  private Token createToken(Topology topology) {
    return new Token(topology.term(), context.getNanoTime());
  }

  private long getRemainingNanos(ForwardedPayload request) {
    return request.timeoutNanos() > 0
        ? request.timeoutNanos() - (context.getNanoTime() - request.token().issueNanos())
        : Long.MAX_VALUE;
  }

  private final class ForwardedCall {
    final byte[] request;
    final BooleanSupplier isCanceled;
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    final long startNanos = context.getNanoTime();

    final long deadlineNanos;

    ForwardedCall(byte[] request, long timeoutNanos, BooleanSupplier isCanceled) {
      this.deadlineNanos = startNanos + timeoutNanos;
      this.request = request;
      this.isCanceled = isCanceled;
    }

    void sendRequest() {
      Topology topology = raft.getTopology();
      Member leader = topology.findMember(topology.leaderId());
      if (isCanceled.getAsBoolean() || context.getNanoTime() - deadlineNanos >= 0) {
        failCall(
            ErrorCode.TIMEOUT, "the request timed out or was canceled before a leader accepted it");
      } else if (leader == null) {
        scheduleRetry("no leader is known");
      } else if (leader.id() == context.getNodeId()) {
        Token token = createToken(topology);
        handleForwarded(
            createPayload(new ReceivedToken(token, leader.id(), token.issueNanos())),
            reply -> onReply(leader.id(), reply));
      } else {
        ReceivedToken latest = latestToken;
        ForwardedPayload payload =
            createPayload(latest.issuerId() == leader.id() ? latest : ReceivedToken.NONE);
        long expiryNanos =
            context.getNanoTime() + TOKEN_NANOS + Procedure.TIMEOUT_NANOS + CLOCK_DRIFT_NANOS;
        DiskTasks.handleResult(
            connections.call(leader.endpoint(), payload, CALL_TIMEOUT_NANOS),
            loop,
            reply -> onReply(leader.id(), reply),
            exception ->
                onNoReply(RpcException.from(exception), payload.token().term(), expiryNanos));
      }
    }

    ForwardedPayload createPayload(ReceivedToken received) {
      long timeoutNanos = deadlineNanos - received.receiptNanos();
      return new ForwardedPayload(
          request,
          received.token(),
          false,
          Math.max(1, timeoutNanos - timeoutNanos / DRIFT_DIVISOR));
    }

    void onReply(int senderId, Message reply) {
      switch (reply) {
        case ForwardedPayload payload -> onPayload(senderId, payload);
        case Failure failure when failure.code() == ErrorCode.NOT_LEADER ->
            scheduleRetry(failure.message());
        case Failure failure -> failCall(failure.code(), failure.message());
        default ->
            failCall(ErrorCode.INTERNAL, "unexpected reply " + reply.getClass().getSimpleName());
      }
    }

    void onPayload(int senderId, ForwardedPayload reply) {
      latestToken = new ReceivedToken(reply.token(), senderId, context.getNanoTime());
      if (!reply.isTokenExpired()) {
        result.complete(reply.bytes());
      } else if (context.getNanoTime() - startNanos < CALL_TIMEOUT_NANOS) {
        sendRequest();
      } else {
        failCall(ErrorCode.OVERLOADED, "the request kept reaching the leader after its token");
      }
    }

    void onNoReply(RpcException failure, long tokenTerm, long expiryNanos) {
      Topology topology = raft.getTopology();
      if (!failure.isPossiblySent()) {
        scheduleRetry(String.valueOf(failure.getMessage()));
      } else if (context.getNanoTime() - expiryNanos >= 0
          || (topology.term() > tokenTerm && topology.leaderId() != 0)) {
        failCall(ErrorCode.OUTCOME_UNKNOWN, "the leader did not reply: " + failure.getMessage());
      } else {
        loop.schedule(RETRY_DELAY_NANOS, () -> onNoReply(failure, tokenTerm, expiryNanos));
      }
    }

    /** A request waits through a failover, but not during a longer outage (P9). */
    void scheduleRetry(String cause) {
      if (Math.max(context.getNanoTime() - startNanos, raft.getLeaderlessNanos())
          >= FAILOVER_TIMEOUT_NANOS) {
        failCall(ErrorCode.NO_QUORUM, "no leader accepted the request: " + cause);
      } else {
        loop.schedule(RETRY_DELAY_NANOS, this::sendRequest);
      }
    }

    void failCall(ErrorCode code, String message) {
      result.completeExceptionally(new CommitException(code, message));
    }
  }
}
