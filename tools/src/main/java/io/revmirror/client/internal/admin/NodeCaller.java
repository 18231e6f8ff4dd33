package io.revmirror.client.internal.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcConnectionCache;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to nodes, and repeats operations that fail temporarily.
 *
 * <p>Only status requests share connections. Any other has its own, which no other call's timeout
 * closes, and whose handshake tells the node that the request is recent.
 */
final class NodeCaller {
  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A reply, and the identity in the certificate of the node that sent it. */
  record Answer<T extends Message>(T reply, Identity identity) {}

  private final RevokedNodes revokedNodes = new RevokedNodes();
  private final Environment environment;
  private final EventLoop loop;
  private final ProcessHistory process;
  private final RpcConnectionCache statusConnections;
  private volatile @Nullable UUID clusterId;

  /** Creates a caller whose replies do not affect the reads of other clients. */
  NodeCaller(Environment environment, EventLoop loop) {
    this(environment, loop, new ProcessHistory());
  }

  /** The later reads of {@code process} include the revision behind each reply (P5). */
  NodeCaller(Environment environment, EventLoop loop, ProcessHistory process) {
    this.process = process;
    this.environment = environment;
    this.loop = loop;
    statusConnections = createConnections(null);
  }

  /** Makes nodes of other clusters refuse all later requests, except those for their status. */
  void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  static Hello createHello(@Nullable UUID clusterId) {
    return Hello.forClient(clusterId, "admin");
  }

  /** Yields all results in order, or fails if any of {@code futures} does. */
  static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Replaces an {@link RpcException} with the public exception for its code. */
  static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> future) {
    return future.exceptionallyCompose(
        exception ->
            CompletableFuture.failedFuture(
                Futures.unwrapFailure(exception) instanceof RpcException failure
                    ? Failures.fromRpc(failure)
                    : exception));
  }

  RevokedNodes getRevokedNodes() {
    return revokedNodes;
  }

  /** Sends nothing to a node whose certificate is known to be revoked. */
  <T extends Message> CompletableFuture<T> callNode(
      Endpoint endpoint, Message request, Class<T> replyType, long timeoutNanos) {
    return queryNode(endpoint, request, replyType, timeoutNanos).thenApply(Answer::reply);
  }

  /** Unlike other requests, one for a status reaches a revoked node, so the caller checks it. */
  <T extends Message> CompletableFuture<Answer<T>> queryNode(
      Endpoint endpoint, Message request, Class<T> replyType, long timeoutNanos) {
    return translateFailure(sendRequest(endpoint, request, timeoutNanos))
        .thenApply(
            answer -> {
              if (answer.reply() instanceof Failure failure) {
                throw Failures.fromCode(failure.code(), failure.message());
              }
              return new Answer<>(replyType.cast(answer.reply()), answer.identity());
            });
  }

  private CompletableFuture<Answer<Message>> sendRequest(
      Endpoint endpoint, Message request, long timeoutNanos) {
    if (request instanceof StatusRequest) {
      // Only a request shows that the node of an idle connection has rebooted.
      return sendOn(statusConnections, endpoint, request, timeoutNanos)
          .exceptionallyCompose(
              exception ->
                  isConnectionLost(RpcException.from(exception))
                      ? sendOn(statusConnections, endpoint, request, timeoutNanos)
                      : CompletableFuture.failedFuture(exception));
    }
    RpcConnectionCache connection = createConnections(clusterId);
    return sendOn(connection, endpoint, request, timeoutNanos)
        .whenComplete((_, _) -> connection.close());
  }

  private CompletableFuture<Answer<Message>> sendOn(
      RpcConnectionCache connections, Endpoint endpoint, Message request, long timeoutNanos) {
    return connections
        .getOrOpenConnection(endpoint)
        .thenCompose(
            connection -> {
              Failure refusal = findRefusal(connection, request);
              return (refusal == null
                      ? RpcConnectionCache.callOrClose(connection, request, timeoutNanos)
                      : CompletableFuture.<Message>completedFuture(refusal))
                  .thenApply(
                      reply -> {
                        process.raiseMinReadRevision(
                            connection.getWelcome().clusterId(),
                            connection.getHistory(),
                            connection.getAppliedRevision());
                        return new Answer<>(reply, connection.getIdentity());
                      });
            });
  }

  private @Nullable Failure findRefusal(RpcConnection connection, Message request) {
    if (request instanceof RecoveryStatusRequest) {
      return connection.getWireVersion().isAtLeast(WireVersion.V0_6_0)
          ? null
          : new Failure(
              ErrorCode.UNSUPPORTED_VERSION,
              "recover needs 0.6.0 on every running node; upgrade " + connection.getEndpoint());
    }
    return request instanceof StatusRequest || !revokedNodes.isRevoked(connection.getIdentity())
        ? null
        : new Failure(
            ErrorCode.UNAVAILABLE, RevokedNodes.describeRefusal(connection.getIdentity()));
  }

  private static boolean isConnectionLost(RpcException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE && failure.isPossiblySent();
  }

  private RpcConnectionCache createConnections(@Nullable UUID expectedClusterId) {
    return new RpcConnectionCache(
        environment.getNetwork(), loop, createHello(expectedClusterId), CONNECT_TIMEOUT_NANOS);
  }

  EventLoop getLoop() {
    return loop;
  }

  long getDeadlineNanos(Duration timeout) {
    return environment.nanoTime() + timeout.toNanos();
  }

  /** Repeats {@code operation} after retryable failures, and yields the last outcome. */
  <T> CompletableFuture<T> retryUntil(
      long deadlineNanos, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(deadlineNanos, operation, result);
    return result;
  }

  /**
   * A snapshot is unavailable until the nodes have written the checkpoint that a backup requested.
   */
  private static boolean isTemporary(Throwable exception) {
    return exception instanceof RevmirrorException failure
        && (failure.isRetryable()
            || failure.getCode() == ErrorCode.SNAPSHOT_UNAVAILABLE
            || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN);
  }

  private <T> void runAttempt(
      long deadlineNanos, Supplier<CompletableFuture<T>> operation, CompletableFuture<T> result) {
    DiskTasks.handleResult(
        operation.get(),
        loop,
        result::complete,
        exception -> {
          if (isTemporary(exception) && environment.nanoTime() - deadlineNanos < 0) {
            loop.schedule(RETRY_DELAY_NANOS, () -> runAttempt(deadlineNanos, operation, result));
          } else {
            result.completeExceptionally(exception);
          }
        });
  }
}
