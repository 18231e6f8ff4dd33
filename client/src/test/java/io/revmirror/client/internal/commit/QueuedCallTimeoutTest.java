package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcConnection;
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

  @AutoClose private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop loop = environment.createEventLoop("test");

  @Test
  void timeoutOfAQueuedCallKeepsAnEarlierUpload() {
    var network = environment.getNetwork();
    Endpoint endpoint =
        network
            .listen(new Endpoint("127.0.0.1", 0), List.of(loop), _ -> this::handleRequest)
            .getEndpoint();
    RpcConnection leader =
        RpcConnection.connect(
                network,
                loop,
                endpoint,
                Hello.forClient(null, "test"),
                TIMEOUT.toNanos(),
                RpcListener.NONE)
            .join();

    var queuedCall =
        CompletableFuture.allOf()
            .thenComposeAsync(
                _ -> {
                  var _ =
                      LeaderCall.callLeader(leader, new Success(), Success.class, Long.MAX_VALUE);
                  return LeaderCall.callLeader(leader, new Success(), Success.class, 0);
                },
                loop);

    assertThat(queuedCall).failsWithin(TIMEOUT);
    ExpectedFailure.assertFails(
        "connection of the upload",
        () -> assertThat(leader.isOpen()).as("connection of the upload").isTrue());
  }

  /** Reports the progress of an upload that never ends. */
  private void handleRequest(Connection source, long requestId, Message request) {
    if (request instanceof Hello) {
      source.send(requestId, new Welcome(new UUID(1, 2), 1, new Topology(1, 1, List.of())));
    } else {
      source.send(Connection.PUSH_REQUEST_ID, new Success());
      loop.schedule(MILLISECONDS.toNanos(100), () -> handleRequest(source, requestId, request));
    }
  }
}
