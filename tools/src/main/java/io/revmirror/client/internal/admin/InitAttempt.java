package io.revmirror.client.internal.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.admin.InitRequest;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks one starting node to found a cluster, unless any endpoint belongs to one. The nodes decide
 * whether that is safe, so an attempt may be repeated or abandoned at any point.
 */
final class InitAttempt {
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** {@code failure} is null if the node belongs to a cluster and has accepted the caller. */
  private record Answer(Endpoint endpoint, @Nullable RpcException failure) {}

  private final Network network;
  private final EventLoop loop;
  private final ClusterSelector selector;

  InitAttempt(Network network, EventLoop loop, ClusterSelector selector) {
    this.network = network;
    this.loop = loop;
    this.selector = selector;
  }

  /** Succeeds once a cluster exists, which need not have a leader. */
  CompletableFuture<Success> start() {
    return NodeCaller.translateFailure(
        NodeCaller.collectResults(selector.endpoints().stream().map(this::queryNode).toList())
            .thenCompose(this::foundClusterIfAbsent));
  }

  private CompletableFuture<Answer> queryNode(Endpoint endpoint) {
    return RpcConnection.connect(
            network,
            loop,
            endpoint,
            NodeCaller.createHello(null),
            HANDSHAKE_TIMEOUT_NANOS,
            RpcListener.NONE)
        .thenCompose(
            connection -> checkAdminRole(connection).whenComplete((_, _) -> connection.close()))
        .handle(
            (_, error) -> new Answer(endpoint, error == null ? null : RpcException.from(error)));
  }

  private static CompletableFuture<Success> checkAdminRole(RpcConnection connection) {
    return connection.getWireVersion().isAtLeast(WireVersion.V0_6_0)
        ? connection.call(new InitRequest(), Success.class, CALL_TIMEOUT_NANOS)
        : CompletableFuture.completedFuture(new Success());
  }

  private CompletableFuture<Success> foundClusterIfAbsent(List<Answer> answers) {
    Answer answer =
        answers.stream().min(Comparator.comparingInt(InitAttempt::getRank)).orElseThrow();
    RpcException failure = answer.failure();
    if (failure == null) {
      return CompletableFuture.completedFuture(new Success());
    }
    if (failure.getCode() != ErrorCode.NOT_READY) {
      return CompletableFuture.failedFuture(failure);
    }
    if (selector.expectedClusterId() != null) {
      throw Failures.fromCode(
          ErrorCode.NOT_READY,
          "init founds no cluster, because it expects cluster %s; %s"
              .formatted(selector.expectedClusterId(), failure.getMessage()));
    }
    return RpcConnection.callWithoutHandshake(
            network, loop, answer.endpoint(), new InitRequest(), CALL_TIMEOUT_NANOS)
        .thenApply(InitAttempt::requireSuccess);
  }

  /** Orders a cluster's node first, then a refusal of the caller, a starting node, and silence. */
  private static int getRank(Answer answer) {
    RpcException failure = answer.failure();
    if (failure == null) {
      return 0;
    }
    if (failure.getCode() == ErrorCode.NOT_READY) {
      return 2;
    }
    return failure.getDelivery() == RpcException.Delivery.ANSWERED ? 1 : 3;
  }

  private static Success requireSuccess(Message reply) {
    if (reply instanceof Failure failure) {
      throw Failures.fromCode(failure.code(), failure.message());
    }
    return (Success) reply;
  }
}
