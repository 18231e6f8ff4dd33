package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The other side echoes every message. */
class PeerSocketTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long CLOSING_ID = 1_000_001;
  private static final long MALFORMED_ID = 1_000_002;

  @AutoClose private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop coreLoop = environment.createEventLoop("core");
  private final EventLoop offloadLoop = environment.createEventLoop("peers");
  private final List<Object> events = new CopyOnWriteArrayList<>();
  private volatile EventLoop socketLoop = coreLoop;
  private final PeerSocket socket = new PeerSocket(coreLoop, () -> socketLoop, new Recorder());
  private final Connection connection = connectToEcho();

  @Test
  void eventsStayInOrderOnTheCoreLoopWhileTheSocketMovesBackAndForth() {
    SplittableRandom random = new SplittableRandom(1);
    long messageCount = 0;
    for (int round = 0; round < 40; round++) {
      socketLoop = round % 2 == 0 ? offloadLoop : coreLoop;
      while (!connection.getEventLoop().equals(socketLoop)) {
        for (int count = random.nextInt(1, 20); count > 0; count--) {
          int payloadBytes = random.nextInt(1 << random.nextInt(19));
          connection.send(++messageCount, new RaftPayload(new byte[payloadBytes]));
        }
        waitForEvent(messageCount);
      }
    }
    connection.close();
    waitForEvent("close");

    assertThat(events).startsWith("open").endsWith("close");
    assertThat(events.subList(1, events.size() - 1))
        .isEqualTo(LongStream.rangeClosed(1, messageCount).boxed().toList());
  }

  @Test
  void closeDropsTheMessagesThatAreQueuedForTheCoreLoop() {
    assertLastMessage(CLOSING_ID);
  }

  @Test
  void exceptionOfTheHandlerClosesAMovedConnection() {
    assertLastMessage(MALFORMED_ID);
  }

  private void assertLastMessage(long requestId) {
    socketLoop = offloadLoop;
    for (long id = 1; !connection.getEventLoop().equals(offloadLoop); id++) {
      connection.send(id, new Success());
      waitForEvent(id);
    }
    // Both messages leave in one packet, so the second is read before the first is handled.
    offloadLoop.execute(
        () -> {
          connection.send(requestId, new Success());
          connection.send(0, new Success());
        });
    waitForEvent("close");

    assertThat(events).endsWith(requestId, "close");
  }

  private void waitForEvent(Object event) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> events.contains(event));
  }

  private Connection connectToEcho() {
    Endpoint echo =
        environment
            .getNetwork()
            .listen(
                new Endpoint("127.0.0.1", 0),
                List.of(environment.createEventLoop("echo")),
                _ -> Connection::send)
            .getEndpoint();
    Connection dialed = environment.getNetwork().connect(echo, coreLoop, socket);
    // A listener accepts only a small first frame.
    dialed.send(0, new Success());
    waitForEvent(0L);
    events.remove(Long.valueOf(0));
    return dialed;
  }

  private final class Recorder implements ConnectionHandler {
    @Override
    public void onOpen(Connection source) {
      recordEvent("open");
    }

    @Override
    public void onMessage(Connection source, long requestId, Message message) {
      recordEvent(requestId);
      if (requestId == CLOSING_ID) {
        socket.close(source);
      } else if (requestId == MALFORMED_ID) {
        throw new IllegalArgumentException("the message is malformed");
      }
    }

    @Override
    public void onClose(Connection source, Throwable cause) {
      recordEvent("close");
    }

    private void recordEvent(Object event) {
      events.add(coreLoop.isInEventLoop() ? event : "off the core loop: " + event);
    }
  }
}
