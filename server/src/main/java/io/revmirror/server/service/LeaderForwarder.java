package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.validation.CommitException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Delivers the opaque requests of a protocol adapter to the adapter on the leader.
 *
 * <p>A request is sent again only if it certainly had no effect: it never left this process, or the
 * recipient answered {@code NOT_LEADER}. The connections belong to one client loop.
 */
final class LeaderForwarder {
  private static final long FAILOVER_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(7);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private final RaftDriver driver;
  private final NodeContext context;
  private final EventLoop loop;
  private final Map<Endpoint, CompletableFuture<RpcConnection>> connections = new HashMap<>();
  private volatile Function<byte[], CompletableFuture<byte[]>> handler =
      _ ->
          CompletableFuture.failedFuture(
              new CommitException(
                  ErrorCode.NOT_LEADER, "the leader has not started its protocol adapter"));

  LeaderForwarder(RaftDriver driver, EventLoop loop) {
    this.driver = driver;
    this.loop = loop;
    context = driver.getContext();
  }

  void setHandler(Function<byte[], CompletableFuture<byte[]>> handler) {
    this.handler = handler;
  }

  CompletableFuture<byte[]> callLeader(byte[] request) {
    ForwardedCall call = new ForwardedCall(new ForwardedPayload(request));
    call.sendRequest();
    return call.result;
  }

  void handleForwarded(ForwardedPayload request, Consumer<Message> receiver) {
    FailureReplies.sendWhenDone(
        CompletableFuture.completedFuture(request.bytes())
            .thenCompose(handler)
            .thenApply(ForwardedPayload::new),
        receiver);
  }

  private CompletableFuture<RpcConnection> getOrOpenConnection(Endpoint endpoint) {
    CompletableFuture<RpcConnection> connection = connections.get(endpoint);
    if (connection == null
        || connection.isCompletedExceptionally()
        || (connection.isDone() && !connection.join().isOpen())) {
      Hello hello = Hello.forClient(context.clusterId(), "node-" + context.getNodeId());
      connection =
          RpcConnection.connect(
              context.environment().getNetwork(),
              loop,
              endpoint,
              hello,
              CONNECT_TIMEOUT_NANOS,
              RpcListener.NONE);
      connections.put(endpoint, connection);
    }
    return connection;
  }

  private final class ForwardedCall {
    final ForwardedPayload request;
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    final long deadlineNanos = context.getNanoTime() + FAILOVER_TIMEOUT_NANOS;

    ForwardedCall(ForwardedPayload request) {
      this.request = request;
    }

    void sendRequest() {
      Topology topology = driver.getTopology();
      Member leader = topology.findMember(topology.leaderId());
      if (leader == null) {
        scheduleRetry(ErrorCode.NO_QUORUM, "no leader is known");
      } else if (leader.id() == context.getNodeId()) {
        handleForwarded(request, this::onReply);
      } else {
        loop.execute(
            () ->
                DiskTasks.handleResult(
                    getOrOpenConnection(leader.endpoint()),
                    loop,
                    this::sendOnConnection,
                    failure ->
                        scheduleRetry(ErrorCode.NO_QUORUM, String.valueOf(failure.getMessage()))));
      }
    }

    void sendOnConnection(RpcConnection connection) {
      if (!connection.isWritable()) {
        scheduleRetry(ErrorCode.OVERLOADED, "the connection to the leader is congested");
        return;
      }
      DiskTasks.handleResult(
          connection.call(request, CALL_TIMEOUT_NANOS),
          loop,
          this::onReply,
          exception -> {
            RpcException failure = RpcException.from(exception);
            if (failure.isPossiblySent()) {
              connection.close(); // After a timeout it may be half open.
              result.completeExceptionally(
                  new CommitException(
                      ErrorCode.OUTCOME_UNKNOWN,
                      "the leader did not reply: " + failure.getMessage()));
            } else {
              scheduleRetry(ErrorCode.NO_QUORUM, String.valueOf(failure.getMessage()));
            }
          });
    }

    void onReply(Message reply) {
      switch (reply) {
        case ForwardedPayload payload -> result.complete(payload.bytes());
        case Failure failure when failure.code() == ErrorCode.NOT_LEADER ->
            scheduleRetry(ErrorCode.NO_QUORUM, failure.message());
        case Failure failure ->
            result.completeExceptionally(new CommitException(failure.code(), failure.message()));
        default ->
            result.completeExceptionally(
                new CommitException(
                    ErrorCode.INTERNAL, "unexpected reply " + reply.getClass().getSimpleName()));
      }
    }

    void scheduleRetry(ErrorCode codeAtDeadline, String cause) {
      if (context.getNanoTime() - deadlineNanos >= 0) {
        result.completeExceptionally(
            new CommitException(codeAtDeadline, "no leader accepted the request: " + cause));
      } else {
        loop.schedule(RETRY_DELAY_NANOS, this::sendRequest);
      }
    }
  }
}
