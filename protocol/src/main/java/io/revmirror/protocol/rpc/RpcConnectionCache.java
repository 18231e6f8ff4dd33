package io.revmirror.protocol.rpc;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Keeps one {@link RpcConnection} per endpoint. Thread-safe; closing the loop closes them all. */
public final class RpcConnectionCache {
  private final Network network;
  private final EventLoop loop;
  private final Hello hello;
  private final long connectTimeoutNanos;
  private final Map<Endpoint, CompletableFuture<RpcConnection>> connections = new LinkedHashMap<>();

  public RpcConnectionCache(
      Network network, EventLoop loop, Hello hello, long connectTimeoutNanos) {
    this.network = network;
    this.loop = loop;
    this.hello = hello;
    this.connectTimeoutNanos = connectTimeoutNanos;
  }

  /**
   * Sends {@code request} on the open connection to {@code endpoint}, or on a new one. The future
   * yields any reply, or fails with an {@link RpcException}. A call without a reply closes its
   * connection, which may be half open.
   */
  public CompletableFuture<Message> call(Endpoint endpoint, Message request, long timeoutNanos) {
    return getOrOpenConnection(endpoint)
        .thenCompose(connection -> callOrClose(connection, request, timeoutNanos));
  }

  /** Like {@link #call}, with the timeout of {@link RpcConnection#callForLargeReply}. */
  public CompletableFuture<Message> callForLargeReply(
      Endpoint endpoint, Message request, long timeoutNanos) {
    return getOrOpenConnection(endpoint)
        .thenCompose(
            connection ->
                closeIfUnanswered(connection, connection.callForLargeReply(request, timeoutNanos)));
  }

  /** Like {@link #call}, on a result of {@link #getOrOpenConnection}. */
  public static CompletableFuture<Message> callOrClose(
      RpcConnection connection, Message request, long timeoutNanos) {
    return closeIfUnanswered(connection, connection.call(request, timeoutNanos));
  }

  private static CompletableFuture<Message> closeIfUnanswered(
      RpcConnection connection, CompletableFuture<Message> reply) {
    return reply.whenComplete(
        (_, exception) -> {
          if (exception != null && RpcException.from(exception).isPossiblySent()) {
            connection.close();
          }
        });
  }

  public synchronized void close() {
    for (CompletableFuture<RpcConnection> connection : connections.values()) {
      var _ = connection.thenAccept(RpcConnection::close);
    }
  }

  public synchronized CompletableFuture<RpcConnection> getOrOpenConnection(Endpoint endpoint) {
    CompletableFuture<RpcConnection> connection = connections.get(endpoint);
    if (connection == null
        || connection.isCompletedExceptionally()
        || (connection.state() == Future.State.SUCCESS && !connection.resultNow().isOpen())) {
      connection =
          RpcConnection.connect(
                  network, loop, endpoint, hello, connectTimeoutNanos, RpcListener.NONE)
              .exceptionallyCompose(RpcConnectionCache::failAsNotSent);
      connections.put(endpoint, connection);
    }
    return connection;
  }

  private static CompletableFuture<RpcConnection> failAsNotSent(Throwable handshakeFailure) {
    RpcException cause = RpcException.from(handshakeFailure);
    return CompletableFuture.failedFuture(
        new RpcException(
            cause.getCode(), RpcException.Delivery.NOT_SENT, String.valueOf(cause.getMessage())));
  }
}
