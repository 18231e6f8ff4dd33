package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.LeaseGrpc;
import io.revmirror.etcd.api.LeaseKeepAliveRequest;
import io.revmirror.etcd.api.LeaseKeepAliveResponse;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;

/** Blocking stubs and one watch stream on an etcd endpoint. */
final class EtcdConnection implements AutoCloseable {
  private final ManagedChannel channel;
  private final BlockingQueue<WatchResponse> watchResponses = new LinkedBlockingQueue<>();
  private final StreamObserver<WatchRequest> watchRequests;
  private volatile Throwable watchFailure;

  EtcdConnection(String address) {
    this(address, builder -> builder);
  }

  EtcdConnection(String address, UnaryOperator<ManagedChannelBuilder<?>> channelOptions) {
    channel =
        channelOptions
            .apply(ManagedChannelBuilder.forTarget("dns:///" + address).usePlaintext())
            .build();
    getKv().withWaitForReady().range(RangeRequest.newBuilder().setKey(toBytes("ready")).build());
    watchRequests =
        WatchGrpc.newStub(channel)
            .watch(
                new StreamObserver<>() {
                  @Override
                  public void onNext(WatchResponse response) {
                    watchResponses.add(response);
                  }

                  @Override
                  public void onError(Throwable cause) {
                    watchFailure = cause;
                  }

                  @Override
                  public void onCompleted() {}
                });
  }

  static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  ManagedChannel getChannel() {
    return channel;
  }

  KVGrpc.KVBlockingStub getKv() {
    return KVGrpc.newBlockingStub(channel).withDeadlineAfter(Duration.ofMinutes(1));
  }

  LeaseGrpc.LeaseBlockingStub getLeases() {
    return LeaseGrpc.newBlockingStub(channel).withDeadlineAfter(Duration.ofMinutes(1));
  }

  /** Renews each of {@code leaseIds} on one stream, and returns the responses. */
  List<LeaseKeepAliveResponse> renewLeases(long... leaseIds) {
    List<LeaseKeepAliveResponse> responses = new ArrayList<>();
    var call =
        LeaseGrpc.newBlockingV2Stub(channel)
            .withDeadlineAfter(Duration.ofMinutes(1))
            .leaseKeepAlive();
    try {
      for (long leaseId : leaseIds) {
        call.write(LeaseKeepAliveRequest.newBuilder().setId(leaseId).build());
      }
      call.halfClose();
      while (call.hasNext()) {
        responses.add(call.read());
      }
    } catch (InterruptedException | StatusException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
    return responses;
  }

  long putRow(String key, String value) {
    return getKv()
        .put(PutRequest.newBuilder().setKey(toBytes(key)).setValue(toBytes(value)).build())
        .getHeader()
        .getRevision();
  }

  void sendWatchRequest(WatchRequest.Builder request) {
    watchRequests.onNext(request.build());
  }

  void createWatcher(WatchCreateRequest.Builder request) {
    sendWatchRequest(WatchRequest.newBuilder().setCreateRequest(request));
  }

  WatchResponse takeWatchResponse() throws InterruptedException {
    WatchResponse response = watchResponses.poll(1, MINUTES);
    assertThat(response).as("watch response; stream failure: %s", watchFailure).isNotNull();
    return response;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
