package io.revmirror.protocol.transfer;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnectionCache;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The connections of one download, opened on demand. Confined to the download's loop. */
final class SourceConnections {
  private final EventLoop loop;
  private final RpcConnectionCache connections;
  private boolean isClosed;

  SourceConnections(Network network, EventLoop loop, Hello hello) {
    this.loop = loop;
    connections = new RpcConnectionCache(network, loop, hello, NodeSources.INITIAL_TIMEOUT_NANOS);
  }

  /**
   * Sends {@code request}. A local error reaches {@code replyHandler} as a {@link Failure}. The
   * handler is never called inline, or after {@link #close}.
   */
  void sendRequest(
      Endpoint endpoint, Message request, long timeoutNanos, Consumer<Message> replyHandler) {
    if (!isClosed) {
      handleReply(connections.call(endpoint, request, timeoutNanos), replyHandler);
    }
  }

  /** Like {@link #sendRequest}, but only silence times out, however long the reply takes. */
  void requestLargeReply(Endpoint endpoint, Message request, Consumer<Message> replyHandler) {
    if (!isClosed) {
      handleReply(
          connections.callForLargeReply(endpoint, request, NodeSources.INITIAL_TIMEOUT_NANOS),
          replyHandler);
    }
  }

  private void handleReply(CompletableFuture<Message> call, Consumer<Message> replyHandler) {
    Consumer<Message> receiver =
        reply -> {
          if (!isClosed) {
            replyHandler.accept(reply);
          }
        };
    DiskTasks.handleResult(
        call,
        loop,
        receiver,
        error ->
            receiver.accept(
                new Failure(
                    RpcException.from(error).getCode(), String.valueOf(error.getMessage()))));
  }

  void close() {
    isClosed = true;
    connections.close();
  }
}
