package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.TxnRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EtcdStalledClientsTest extends ThreeNodeFixture {
  private static final String LARGE_VALUE = "v".repeat(1_000_000);

  /** Separate copies of the event would exceed the bound of 128 MiB. */
  @Test
  void stalledStreamsShareAnEventAndMissNothing() throws Exception {
    List<PolledWatch> watches = new ArrayList<>();
    for (int index = 0; index < 160; index++) {
      watches.add(new PolledWatch(channel));
      watches
          .getLast()
          .sendCreateRequest(
              selectPrefix("key").setRangeEnd(toBytes("z" + index)).setStartRevision(1));
    }
    List<Long> revisions = List.of(etcd.putRow("key", LARGE_VALUE), etcd.putRow("key", "small"));

    for (PolledWatch watch : watches.reversed()) {
      assertThat(watch.readEvents(2))
          .extracting(event -> event.getKv().getModRevision())
          .isEqualTo(revisions);
    }
  }

  @Test
  void evictsTheOldestStalledStreamAtTheBound() throws Exception {
    putLargeRows(15);
    TxnRequest.Builder overwrite = TxnRequest.newBuilder();
    IntStream.range(100, 115)
        .forEach(
            index ->
                overwrite
                    .addSuccessBuilder()
                    .getRequestPutBuilder()
                    .setKey(toBytes("key" + index)));
    long revision = etcd.getKv().txn(overwrite.build()).getHeader().getRevision();
    List<PolledWatch> watches = new ArrayList<>();
    // Each selects a different 9 to 15 previous values, 192 MB in all.
    for (int index = 0; index < 16; index++) {
      PolledWatch watch = new PolledWatch(channel);
      watches.add(watch);
      watch.createWatcher(
          selectPrefix("key" + (100 + index % 4))
              .setRangeEnd(toBytes("key" + (115 - index / 4)))
              .setStartRevision(revision)
              .setPrevKv(true)
              .setFragment(true));
      assertThat(watch.readResponse().getEventsCount()).isEqualTo(2);
    }

    assertThatThrownBy(() -> watches.getFirst().readEvents(13))
        .hasMessageStartingWith("UNAVAILABLE");
    assertThat(watches.getLast().readEvents(7))
        .allMatch(event -> event.getPrevKv().getValue().size() == LARGE_VALUE.length());
  }

  @Test
  void unreadRangeResponsesAreCanceledInsteadOfBlockingWrites() {
    putLargeRows(10);
    Queue<Status.Code> endings = new ConcurrentLinkedQueue<>();
    AtomicInteger answeredCount = new AtomicInteger();
    List<ClientCall<?, ?>> calls = new ArrayList<>();
    int callCount = 14; // The last one exceeds the share of one connection, 128 MiB.
    for (int index = 0; index < callCount; index++) {
      ClientCall<RangeRequest, RangeResponse> call =
          channel.newCall(KVGrpc.getRangeMethod(), CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onHeaders(Metadata headers) {
              answeredCount.incrementAndGet();
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              endings.add(status.getCode());
            }
          },
          new Metadata());
      call.sendMessage(
          RangeRequest.newBuilder().setKey(toBytes("key")).setRangeEnd(toBytes("key~")).build());
      call.halfClose();
      calls.add(call);
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> answeredCount.get() == callCount);

    assertThat(etcd.putRow("other", "")).isPositive();
    PutRequest put = PutRequest.newBuilder().setKey(toBytes("other")).build();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> KVGrpc.newBlockingStub(channel).put(put).hasHeader());
    calls.forEach(call -> call.request(1));
    await().atMost(Duration.ofMinutes(1)).until(() -> endings.contains(Status.Code.CANCELLED));
  }

  private void putLargeRows(int rowCount) {
    IntStream.range(100, 100 + rowCount).forEach(index -> etcd.putRow("key" + index, LARGE_VALUE));
  }
}
