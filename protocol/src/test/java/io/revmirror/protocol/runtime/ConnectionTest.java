package io.revmirror.protocol.runtime;

import static io.revmirror.protocol.runtime.RecordingHandler.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.wire.FrameCodec;
import io.revmirror.protocol.wire.FrameTooLargeException;
import java.io.DataOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);

  private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop serverLoop = environment.createEventLoop("server");
  private final EventLoop clientLoop = environment.createEventLoop("client");
  private final RecordingHandler server = new RecordingHandler();
  private final RecordingHandler client = new RecordingHandler();

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void deliversFramesOfAllSizesInOrder() throws Exception {
    Connection connection = connectTo(server, client);
    Random random = new Random(1);
    List<byte[]> payloads = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      byte[] payload = new byte[random.nextInt(1 << (index % 23))];
      random.nextBytes(payload);
      payloads.add(payload);
      connection.send(index, new RaftPayload(payload));
    }
    for (byte[] expected : payloads) {
      assertThat(Arrays.equals(((RaftPayload) server.takeFrame().message()).bytes(), expected))
          .isTrue();
    }
  }

  @Test
  void frameBeyondTheBudgetWaitsForAnotherToEnd() throws Exception {
    Endpoint endpoint =
        environment.getNetwork().listen(ANY_PORT, List.of(serverLoop), _ -> server).getEndpoint();
    int budgetBytes = MemoryLimits.OF_PROCESS.getIncompleteFrameBytes();
    byte[] payload = new byte[FrameCodec.MAX_BODY_BYTES - 100];
    List<Socket> stalledSenders = new ArrayList<>();
    try {
      while (stalledSenders.size() < budgetBytes / payload.length) {
        ByteWriter writer = new ByteWriter();
        FrameCodec.writeFrame(writer, 1, new Success(), WireVersion.CURRENT);
        stalledSenders.add(new Socket(endpoint.host(), endpoint.port()));
        stalledSenders
            .getLast()
            .getOutputStream()
            .write(writer.writeInt(payload.length).toByteArray());
        server.takeFrame();
      }
      ByteWriter frames = new ByteWriter();
      FrameCodec.writeFrame(frames, 1, new Success(), WireVersion.CURRENT);
      FrameCodec.writeFrame(frames, 2, new RaftPayload(payload), WireVersion.CURRENT);
      FrameCodec.writeFrame(frames, 3, new Success(), WireVersion.CURRENT);
      byte[] bytes = frames.toByteArray();
      stalledSenders.add(new Socket(endpoint.host(), endpoint.port()));
      OutputStream output = stalledSenders.getLast().getOutputStream();
      // One read delivers frame 1 and finds the budget of frame 2 exhausted, before any is freed.
      int headBytes = 100;
      output.write(bytes, 0, headBytes);
      assertThat(server.takeFrame().requestId()).isEqualTo(1);

      stalledSenders.getFirst().close();
      output.write(bytes, headBytes, bytes.length - headBytes);

      assertThat(server.takeFrame().requestId()).isEqualTo(2);
      assertThat(server.takeFrame().requestId()).isEqualTo(3);
    } finally {
      for (Socket socket : stalledSenders) {
        socket.close();
      }
    }
  }

  @Test
  void listenerAtItsLimitSaysSo() throws Exception {
    Network network = new NettyNetwork(null, Runnable::run, 1);
    Endpoint endpoint = network.listen(ANY_PORT, List.of(serverLoop), _ -> server).getEndpoint();
    Hello hello = Hello.forClient(null, "");
    network.connect(endpoint, clientLoop, new RecordingHandler()).send(1, hello);
    server.takeFrame();

    network.connect(endpoint, clientLoop, client).send(1, hello);

    assertThat(client.takeFrame().message())
        .isEqualTo(
            new Failure(
                ErrorCode.OVERLOADED, endpoint + " has reached its limit of 1 connections"));
  }

  @Test
  void keepsTheOrderOfEachConcurrentSender() throws Exception {
    Connection connection = connectTo(server, client);
    int senderCount = 4;
    int framesPerSender = 20_000;
    for (int sender = 0; sender < senderCount; sender++) {
      int firstId = sender;
      Thread.startVirtualThread(
          () ->
              LongStream.range(0, framesPerSender)
                  .forEach(index -> connection.send(index * senderCount + firstId, new Success())));
    }
    long[] nextIndexes = new long[senderCount];
    for (int count = 0; count < senderCount * framesPerSender; count++) {
      long requestId = server.takeFrame().requestId();
      assertThat(requestId / senderCount).isEqualTo(nextIndexes[(int) (requestId % senderCount)]++);
    }
  }

  @Test
  void movesToAnotherLoopWithoutLosingOrReorderingFrames() throws Exception {
    EventLoop coreLoop = environment.createEventLoop("core");
    for (int round = 0; round < 50; round++) {
      ConnectionHandler echo =
          (connection, requestId, message) -> {
            assertThat(coreLoop.isInEventLoop()).isTrue();
            connection.send(requestId, message);
          };
      RecordingHandler receiver = new RecordingHandler();
      Connection sender =
          connectTo(
              (connection, requestId, message) -> {
                connection.send(requestId, message);
                connection.moveTo(coreLoop, echo);
              },
              receiver);
      awaitResult(receiver.opened);
      for (int requestId = 0; requestId < 2000; requestId++) {
        sender.send(requestId, new RaftPayload(new byte[100]));
      }
      for (int requestId = 0; requestId < 2000; requestId++) {
        assertThat(receiver.takeFrame().requestId()).isEqualTo(requestId);
      }
      sender.close();
    }
  }

  @Test
  void reportsACloseDuringAMoveToTheNewHandler() {
    Connection sender =
        connectTo(
            (connection, requestId, message) -> {
              connection.moveTo(clientLoop, server);
              connection.close();
            },
            client);
    sender.send(1, new Success());
    assertThat(awaitResult(server.closed)).isEmpty();
    assertThat(awaitResult(client.closed)).isEmpty();
  }

  @Test
  void becomesUnwritableUntilTheReceiverReads() {
    Connection connection = connectToPausedServer();
    for (int count = 0; count < 40; count++) {
      connection.send(1, new RaftPayload(new byte[1 << 20]));
    }
    assertThat(connection.isWritable()).isFalse();
    awaitResult(server.opened).setReadEnabled(true);
    awaitResult(client.writable);
    await().until(connection::isWritable);
  }

  @Test
  void closesWhenASenderIgnoresBackpressure() {
    Connection connection = connectToPausedServer();
    RaftPayload payload = new RaftPayload(new byte[1 << 20]);
    for (long sentBytes = 0; sentBytes < 2 * OutboundQueue.MAX_UNSENT_BYTES; sentBytes += 1 << 20) {
      connection.send(1, payload);
    }
    assertThat(awaitResult(client.closed).orElseThrow()).hasMessageContaining("unsent frames");
  }

  @Test
  void refusesToSendAnOversizedFrameAndStaysUsable() throws Exception {
    Connection connection = connectTo(server, client);
    assertThatThrownBy(
            () -> connection.send(1, new RaftPayload(new byte[FrameCodec.MAX_BODY_BYTES])))
        .isInstanceOf(FrameTooLargeException.class);
    connection.send(2, new Success());
    assertThat(server.takeFrame().requestId()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {FrameCodec.MAX_HELLO_BODY_BYTES + 1, Integer.MAX_VALUE, -1, 0})
  void closesOnAnInvalidFirstLengthWithoutWaitingForTheBody(int bodyBytes) throws Exception {
    Endpoint endpoint = listenWith(server);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.port())) {
      new DataOutputStream(socket.getOutputStream()).writeInt(bodyBytes);
      assertThat(awaitResult(server.closed)).containsInstanceOf(MalformedDataException.class);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void deliversLazyFramesInOrderWithOrWithoutALaterSend() throws Exception {
    Connection connection = connectTo(server, client);
    connection.sendLazily(1, new Success());
    connection.send(2, new Success());
    assertThat(server.takeFrame().requestId()).isEqualTo(1);
    assertThat(server.takeFrame().requestId()).isEqualTo(2);
    for (int requestId = 3; requestId <= 4; requestId++) {
      connection.sendLazily(requestId, new Success());
      assertThat(server.takeFrame().requestId()).isEqualTo(requestId);
    }
  }

  @Test
  void flushesQueuedFramesOnClose() throws Exception {
    Connection connection = connectTo(server, client);
    awaitResult(client.opened);
    connection.send(7, new Success());
    connection.close();
    assertThat(server.takeFrame().requestId()).isEqualTo(7);
    assertThat(awaitResult(server.closed)).isEmpty();
  }

  @Test
  void closesTheConnectionsOfAClosedLoop() {
    connectTo(server, client);
    awaitResult(client.opened);
    clientLoop.close();
    assertThat(awaitResult(client.closed)).isEmpty();
    assertThat(awaitResult(server.closed)).isEmpty();
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutTls() {
    assertThatThrownBy(
            () ->
                environment
                    .getNetwork()
                    .listen(new Endpoint("0.0.0.0", 0), List.of(serverLoop), connection -> server))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("requires TLS");
  }

  @Test
  void namesAnEndpointThatIsInUse() {
    Endpoint endpoint = listenWith(server);
    assertThatThrownBy(
            () ->
                environment
                    .getNetwork()
                    .listen(endpoint, List.of(serverLoop), connection -> server))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(endpoint.toString());
  }

  private Connection connectToPausedServer() {
    Connection connection = connectTo(server, client);
    connection.send(1, new Success());
    awaitResult(server.opened).setReadEnabled(false);
    return connection;
  }

  private Endpoint listenWith(ConnectionHandler handler) {
    return environment
        .getNetwork()
        .listen(ANY_PORT, List.of(serverLoop), connection -> handler)
        .getEndpoint();
  }

  private Connection connectTo(ConnectionHandler serverHandler, ConnectionHandler clientHandler) {
    return environment.getNetwork().connect(listenWith(serverHandler), clientLoop, clientHandler);
  }
}
