package io.revmirror.protocol.snapshot;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** The connections of one download, opened on demand. Confined to the download's loop. */
final class SourceConnections {
  private final Network network;
  private final EventLoop loop;
  private final Hello hello;
  private final Map<Endpoint, CompletableFuture<RpcConnection>> connections = new LinkedHashMap<>();
  private boolean closed;

  SourceConnections(Network network, EventLoop loop, Hello hello) {
    this.network = network;
    this.loop = loop;
    this.hello = hello;
  }

  /**
   * Sends {@code request}. A local error reaches {@code replyHandler} as a {@link Failure}. The
   * handler is never called inline, or after {@link #close}.
   */
  void sendRequest(
      Endpoint endpoint, Message request, long timeoutNanos, Consumer<Message> replyHandler) {
    if (closed) {
      return;
    }
    CompletableFuture<RpcConnection> connection = getConnection(endpoint, timeoutNanos);
    DiskTasks.handleResult(
        connection.thenCompose(open -> open.call(request, timeoutNanos)),
        loop,
        reply -> deliverReply(replyHandler, reply),
        error -> {
          // Closing drops the late replies, which would delay those of later requests.
          var _ = connection.thenAccept(RpcConnection::close);
          deliverReply(
              replyHandler,
              new Failure(RpcException.from(error).getCode(), String.valueOf(error.getMessage())));
        });
  }

  boolean isConnected(Endpoint endpoint) {
    CompletableFuture<RpcConnection> connection = connections.get(endpoint);
    return connection != null
        && connection.state() == Future.State.SUCCESS
        && connection.resultNow().isOpen();
  }

  void close() {
    closed = true;
    for (CompletableFuture<RpcConnection> connection : connections.values()) {
      var _ = connection.thenAccept(RpcConnection::close);
    }
    connections.clear();
  }

  private void deliverReply(Consumer<Message> replyHandler, Message reply) {
    if (!closed) {
      replyHandler.accept(reply);
    }
  }

  private CompletableFuture<RpcConnection> getConnection(Endpoint endpoint, long timeoutNanos) {
    CompletableFuture<RpcConnection> connection = connections.get(endpoint);
    if (connection == null
        || connection.isCompletedExceptionally()
        || (connection.isDone() && !connection.resultNow().isOpen())) {
      connection =
          RpcConnection.connect(network, loop, endpoint, hello, timeoutNanos, RpcListener.NONE);
      connections.put(endpoint, connection);
    }
    return connection;
  }
}
