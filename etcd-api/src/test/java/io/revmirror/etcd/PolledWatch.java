package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchProgressRequest;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.util.ArrayList;
import java.util.List;

/** A watch stream that is stalled whenever the test does not read it. */
final class PolledWatch {
  private final BlockingClientCall<WatchRequest, WatchResponse> call;

  PolledWatch(ManagedChannel channel) {
    call = WatchGrpc.newBlockingV2Stub(channel).watch();
  }

  /** Opens a channel whose streams buffer 64 KiB. */
  static ManagedChannel openChannel(String address) {
    return NettyChannelBuilder.forTarget("dns:///" + address)
        .flowControlWindow(64 << 10)
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .usePlaintext()
        .build();
  }

  static WatchCreateRequest.Builder selectPrefix(String prefix) {
    return WatchCreateRequest.newBuilder()
        .setKey(EtcdConnection.toBytes(prefix))
        .setRangeEnd(EtcdConnection.toBytes(prefix + "~"));
  }

  void sendCreateRequest(WatchCreateRequest.Builder request) throws Exception {
    call.write(WatchRequest.newBuilder().setCreateRequest(request).build());
  }

  /** Returns the revision of the confirmation, which must be the next response. */
  long createWatcher(WatchCreateRequest.Builder request) throws Exception {
    sendCreateRequest(request);
    WatchResponse response = readResponse();
    assertThat(response).matches(created -> created.getCreated() && !created.getCanceled());
    return response.getHeader().getRevision();
  }

  void requestProgress() throws Exception {
    call.write(
        WatchRequest.newBuilder()
            .setProgressRequest(WatchProgressRequest.getDefaultInstance())
            .build());
  }

  WatchResponse readResponse() throws Exception {
    return call.read(1, MINUTES);
  }

  List<Event> readEvents(int eventCount) throws Exception {
    List<Event> events = new ArrayList<>();
    while (events.size() < eventCount) {
      events.addAll(readResponse().getEventsList());
    }
    return events;
  }
}
