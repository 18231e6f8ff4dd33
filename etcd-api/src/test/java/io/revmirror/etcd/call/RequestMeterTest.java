package io.revmirror.etcd.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.server.scheduler.MemoryBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RequestMeterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Queue<Integer> receivedSizes = new ConcurrentLinkedQueue<>();

  @Test
  void refusesLargeRequestsUntilOpenCallsEnd() throws IOException {
    // One connection may fill half, and a large request counts twice.
    RequestMeter meter = new RequestMeter(new MemoryBudget(400_000, () -> 0), () -> 1, 0);
    KVGrpc.KVImplBase silentService =
        new KVGrpc.KVImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<PutResponse> observer) {
            receivedSizes.add(request.getValue().size());
          }
        };
    Server server = startServer(meter, silentService);
    ManagedChannel channel = openChannel(server);
    try {
      Future<PutResponse> largeCall = sendAcceptedPut(channel, 80_000);
      // The first request exceeds the budget with its last bytes, the second while it is
      // incomplete.
      for (int valueBytes : List.of(20_000, 3_000_000)) {
        assertThat(sendPut(channel, valueBytes))
            .failsWithin(TIMEOUT)
            .withThrowableThat()
            .withMessageContaining("too many requests");
      }
      List<Future<PutResponse>> smallCalls =
          List.of(sendAcceptedPut(channel, 15_000), sendAcceptedPut(channel, 15_001));

      largeCall.cancel(true);
      smallCalls.forEach(call -> call.cancel(true));
      assertThat(sendAcceptedPut(channel, 99_000)).isNotDone();
      assertThat(receivedSizes).containsExactly(80_000, 15_000, 15_001, 99_000);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  /** Each stream has its own client id, so no share of a connection limits it. */
  @Test
  void idleStreamsLeaveRoomForRequests() throws Exception {
    MemoryBudget budget = new MemoryBudget(64_000, () -> 0);
    RequestMeter meter = new RequestMeter(budget, new AtomicLong()::incrementAndGet, 500);
    WatchGrpc.WatchImplBase idleService =
        new WatchGrpc.WatchImplBase() {
          @Override
          public StreamObserver<WatchRequest> watch(StreamObserver<WatchResponse> observer) {
            observer.onNext(WatchResponse.getDefaultInstance());
            return new StreamObserver<>() {
              @Override
              public void onNext(WatchRequest request) {}

              @Override
              public void onError(Throwable cause) {}

              @Override
              public void onCompleted() {}
            };
          }
        };
    Server server = startServer(meter, idleService);
    ManagedChannel channel = openChannel(server);
    try {
      var stub = WatchGrpc.newBlockingV2Stub(channel).withDeadlineAfter(TIMEOUT);
      List<BlockingClientCall<WatchRequest, WatchResponse>> streams = new ArrayList<>();
      while (streams.size() < 56) {
        streams.add(stub.watch());
        assertThat(streams.getLast().read()).isNotNull();
      }

      assertThatThrownBy(stub.watch()::read).hasMessageContaining("too many requests");
      await().atMost(TIMEOUT).until(() -> budget.tryMakeRoom(0, 4000));

      streams.getFirst().cancel("the test releases the stream", null);
      await().atMost(TIMEOUT).until(() -> budget.getClientBytes(1) == 0);
      assertThat(stub.watch().read()).isNotNull();
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static Server startServer(RequestMeter meter, BindableService service)
      throws IOException {
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
        .directExecutor()
        .addStreamTracerFactory(meter)
        .intercept(meter)
        .addService(service)
        .build()
        .start();
  }

  private static ManagedChannel openChannel(Server server) {
    return ManagedChannelBuilder.forAddress("127.0.0.1", server.getPort()).usePlaintext().build();
  }

  private Future<PutResponse> sendAcceptedPut(ManagedChannel channel, int valueBytes) {
    Future<PutResponse> call = sendPut(channel, valueBytes);
    await().atMost(TIMEOUT).until(() -> receivedSizes.contains(valueBytes));
    return call;
  }

  private static Future<PutResponse> sendPut(ManagedChannel channel, int valueBytes) {
    return KVGrpc.newFutureStub(channel)
        .put(PutRequest.newBuilder().setValue(ByteString.copyFrom(new byte[valueBytes])).build());
  }
}
