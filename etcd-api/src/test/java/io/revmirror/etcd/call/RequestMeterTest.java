package io.revmirror.etcd.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.server.scheduler.MemoryBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class RequestMeterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Queue<Integer> receivedSizes = new ConcurrentLinkedQueue<>();

  @Test
  void refusesLargeRequestsUntilOpenCallsEnd() throws IOException {
    // One connection may fill half.
    RequestMeter meter = new RequestMeter(new MemoryBudget(200_000, () -> 0), () -> 1, 0);
    KVGrpc.KVImplBase silentService =
        new KVGrpc.KVImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<PutResponse> observer) {
            receivedSizes.add(request.getValue().size());
          }
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .directExecutor()
            .addStreamTracerFactory(meter)
            .intercept(meter)
            .addService(silentService)
            .build()
            .start();
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", server.getPort()).usePlaintext().build();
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
