package io.revmirror.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcException.Delivery;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.wire.FrameCodec;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcConnectionTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final Welcome WELCOME =
      new Welcome(new UUID(1, 2), 1, new Topology(1, 1, List.of()));

  private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop loop = environment.createEventLoop("test");

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void pairsRepliesWithRequests() {
    RpcConnection connection = connectTo(Connection::send);
    Failure failure = new Failure(ErrorCode.NOT_LEADER, "text");
    assertThat(connection.getWelcome()).isEqualTo(WELCOME);
    assertThat(connection.call(failure, TIMEOUT_NANOS).join()).isEqualTo(failure);
    assertFailure(
        connection.call(failure, Success.class, TIMEOUT_NANOS),
        ErrorCode.NOT_LEADER,
        Delivery.ANSWERED);
  }

  @Test
  void reportsATimeoutAsPossiblySent() {
    RpcConnection connection = connectTo((source, requestId, message) -> {});
    assertFailure(connection.call(new Success(), 1000), ErrorCode.TIMEOUT, Delivery.POSSIBLY_SENT);
    assertThat(connection.isOpen()).isTrue();
  }

  @Test
  void uploadProgressPostponesATimeoutOnlyUpToItsLimit() {
    RpcConnection connection = connectTo((source, _, _) -> reportProgressRepeatedly(source));

    var reply =
        connection.callWithIdleTimeout(
            new Success(), Success.class, SECONDS.toNanos(1) / 10, SECONDS.toNanos(1));

    assertThat(reply)
        .failsWithin(Duration.ofNanos(TIMEOUT_NANOS))
        .withThrowableOfType(ExecutionException.class);
    assertFailure(reply, ErrorCode.TIMEOUT, Delivery.POSSIBLY_SENT);
  }

  @Test
  void distinguishesCallsBeforeAndAfterAClose() {
    RpcConnection connection = connectTo((source, requestId, message) -> source.close());
    assertFailure(
        connection.call(new Success(), TIMEOUT_NANOS),
        ErrorCode.UNAVAILABLE,
        Delivery.POSSIBLY_SENT);
    assertFailure(
        connection.call(new Success(), TIMEOUT_NANOS), ErrorCode.UNAVAILABLE, Delivery.NOT_SENT);
  }

  @Test
  void reportsAnOversizedRequestAsNotSent() {
    Message request = new RaftPayload(new byte[FrameCodec.MAX_BODY_BYTES]);
    assertFailure(
        connectTo(Connection::send).call(request, TIMEOUT_NANOS),
        ErrorCode.LIMIT_EXCEEDED,
        Delivery.NOT_SENT);
  }

  @Test
  void reportsARefusedHandshake() {
    Failure refusal = new Failure(ErrorCode.CLUSTER_MISMATCH, "text");
    assertFailure(
        startHandshake((source, requestId, message) -> source.send(requestId, refusal)),
        ErrorCode.CLUSTER_MISMATCH,
        Delivery.ANSWERED);
  }

  private void reportProgressRepeatedly(Connection connection) {
    connection.send(Connection.PUSH_REQUEST_ID, new Success());
    loop.schedule(SECONDS.toNanos(1) / 100, () -> reportProgressRepeatedly(connection));
  }

  private RpcConnection connectTo(ConnectionHandler requestHandler) {
    return startHandshake(
            (source, requestId, message) -> {
              if (message instanceof Hello) {
                source.send(requestId, WELCOME);
              } else {
                requestHandler.onMessage(source, requestId, message);
              }
            })
        .join();
  }

  private CompletableFuture<RpcConnection> startHandshake(ConnectionHandler server) {
    Network network = environment.getNetwork();
    Listener listener =
        network.listen(new Endpoint("127.0.0.1", 0), List.of(loop), connection -> server);
    return RpcConnection.connect(
        network,
        loop,
        listener.getEndpoint(),
        Hello.forClient(null, "test"),
        TIMEOUT_NANOS,
        RpcListener.NONE);
  }

  private static void assertFailure(
      CompletableFuture<?> future, ErrorCode expectedCode, Delivery expectedDelivery) {
    RpcException error = future.handle((reply, cause) -> RpcException.from(cause)).join();
    assertThat(error.getCode()).isEqualTo(expectedCode);
    assertThat(error.getDelivery()).isEqualTo(expectedDelivery);
  }
}
