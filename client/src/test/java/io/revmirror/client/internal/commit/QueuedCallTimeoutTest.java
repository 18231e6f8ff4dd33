package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QueuedCallTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Topology TOPOLOGY = new Topology(1, 1, List.of());

  private record Call(long requestId, CompletableFuture<Success> reply) {}

  @AutoClose private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop loop = environment.createEventLoop("test");
  private final CompletableFuture<Connection> serverConnection = new CompletableFuture<>();
  private final CompletableFuture<Message> firstPush = new CompletableFuture<>();
  private final RpcConnection leader = connectToLeader();

  @Test
  void timeoutOfAQueuedCallKeepsAnEarlierUpload() {
    reportProgressRepeatedly();
    Call upload = startCall(Long.MAX_VALUE);
    Call queuedCall = startCall(0);

    waitForReplyTimeouts();

    assertThat(leader.isOpen()).as("connection of the upload").isTrue();
    for (Call call : List.of(upload, queuedCall)) {
      serverConnection.join().send(call.requestId(), new Success());
      assertThat(call.reply()).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void expiredCallClosesTheConnectionOnceTheEarlierUploadIsAnswered() {
    reportProgressRepeatedly();
    Call upload = startCall(Long.MAX_VALUE);
    Call queuedCall = startCall(0);

    serverConnection.join().send(upload.requestId(), new Success());

    assertClosedByTimeout(queuedCall);
  }

  @Test
  void expiredUploadClosesTheConnectionDespiteALaterCall() {
    reportProgressRepeatedly();
    Call upload = startCall(1);
    startCall(Long.MAX_VALUE);

    assertClosedByTimeout(upload);
  }

  @Test
  void queuedCallClosesTheConnectionIfTheEarlierUploadStalls() {
    startCall(Long.MAX_VALUE);
    serverConnection.join().send(Connection.PUSH_REQUEST_ID, new Success());
    serverConnection.join().send(Connection.PUSH_REQUEST_ID, TOPOLOGY);
    assertThat(firstPush).succeedsWithin(TIMEOUT);

    assertClosedByTimeout(startCall(0));
  }

  private void assertClosedByTimeout(Call call) {
    assertThat(call.reply().handle((_, error) -> RpcException.from(error).getCode()))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(ErrorCode.TIMEOUT);
    assertThat(leader.isOpen()).isFalse();
  }

  /** The loop runs timers in the order of their deadlines. */
  private void waitForReplyTimeouts() {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    loop.schedule(LeaderCall.REPLY_TIMEOUT_NANOS, () -> timer.complete(true));
    assertThat(timer).succeedsWithin(TIMEOUT);
  }

  private Call startCall(long maxUploadNanos) {
    return CompletableFuture.supplyAsync(
            () ->
                new Call(
                    leader.getNextRequestId(),
                    LeaderCall.callLeader(leader, new Success(), Success.class, maxUploadNanos)),
            loop)
        .join();
  }

  private void reportProgressRepeatedly() {
    serverConnection.join().send(Connection.PUSH_REQUEST_ID, new Success());
    loop.schedule(MILLISECONDS.toNanos(100), this::reportProgressRepeatedly);
  }

  private RpcConnection connectToLeader() {
    var network = environment.getNetwork();
    Endpoint endpoint =
        network
            .listen(new Endpoint("127.0.0.1", 0), List.of(loop), _ -> this::answerHandshake)
            .getEndpoint();
    RpcListener listener =
        new RpcListener() {
          @Override
          public void onPush(RpcConnection source, Message message) {
            firstPush.complete(message);
          }
        };
    return RpcConnection.connect(
            network, loop, endpoint, Hello.forClient(null, "test"), TIMEOUT.toNanos(), listener)
        .join();
  }

  private void answerHandshake(Connection source, long requestId, Message request) {
    if (request instanceof Hello) {
      serverConnection.complete(source);
      source.send(requestId, new Welcome(new UUID(1, 2), 1, TOPOLOGY));
    }
  }
}
