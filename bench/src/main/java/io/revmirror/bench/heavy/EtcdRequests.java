package io.revmirror.bench.heavy;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.revmirror.bench.driver.etcd.EtcdConnection;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.protocol.ErrorCode;

/** Expensive requests through the store's etcd API. */
record EtcdRequests(HeavyClient client) {
  private static final int RANGE_ROW_COUNT = 100_000;
  private static final int COMPARISON_COUNT = 4_000;
  private static final int ROWS_PER_COMPARISON = 25;
  private static final int WATCH_CONNECTION_COUNT = 25;
  private static final int STREAMS_PER_CONNECTION = 100;

  /** HTTP/2's initial window. With gRPC's larger one this process would buffer the events. */
  private static final int STREAM_WINDOW_BYTES = 65_535;

  void deleteTooLargeRange() {
    try {
      client
          .etcd
          .createBlockingStub()
          .deleteRange(
              DeleteRangeRequest.newBuilder()
                  .setKey(createKey(0))
                  .setRangeEnd(createKey(client.smallRowCount))
                  .build());
      client.addViolation("a DeleteRange above the default commit limit was committed");
    } catch (StatusRuntimeException rejection) {
      if (rejection.getStatus().getCode() != Status.Code.INVALID_ARGUMENT
          && !rejection.toString().contains(ErrorCode.LIMIT_EXCEEDED.name())) {
        throw rejection;
      }
    }
  }

  void readRange() {
    RangeResponse response = client.etcd.readRange(selectSmallRows().setLimit(RANGE_ROW_COUNT));
    client.checkAnswer("the number of rows of a Range", RANGE_ROW_COUNT, response.getKvsCount());
    client.checkAnswer("the count of a Range", (long) client.smallRowCount, response.getCount());
  }

  void readSortedRange() {
    RangeResponse response =
        client.etcd.readRange(
            selectSmallRows()
                .setSortTarget(RangeRequest.SortTarget.VALUE)
                .setSortOrder(RangeRequest.SortOrder.DESCEND)
                .setLimit(1));
    client.checkAnswer(
        "the highest value",
        HeavyData.createSmallValue(client.smallRowCount - 1),
        response.getKvs(0).getValue().toByteArray());
  }

  void putAfterManyComparisons() {
    TxnRequest.Builder request = TxnRequest.newBuilder();
    for (int index = 0; index < COMPARISON_COUNT; index++) {
      request
          .addCompareBuilder()
          .setKey(createKey(index * ROWS_PER_COMPARISON))
          .setRangeEnd(createKey((index + 1) * ROWS_PER_COMPARISON))
          .setTarget(Compare.CompareTarget.VERSION)
          .setResult(Compare.CompareResult.GREATER)
          .setVersion(0);
    }
    request
        .addSuccessBuilder()
        .getRequestPutBuilder()
        .setKey(ByteString.copyFrom(HeavyData.createKey("etcd")));
    client.checkAnswer(
        "the result of the comparisons",
        true,
        client.etcd.sendTxn(request.build()).join().getSucceeded());
  }

  /** Opens watch streams on the first node that never read, until {@code resources} is closed. */
  void openStalledWatches(ResourceStack resources) {
    WatchRequest request =
        WatchRequest.newBuilder()
            .setCreateRequest(
                WatchCreateRequest.newBuilder()
                    .setKey(ByteString.copyFrom(HeavyData.createKey("large/")))
                    .setRangeEnd(ByteString.copyFrom(HeavyData.createKey("large0"))))
            .build();
    for (int connectionIndex = 0; connectionIndex < WATCH_CONNECTION_COUNT; connectionIndex++) {
      ManagedChannel channel =
          EtcdConnection.createChannelBuilder(
                  client.getEtcdEndpoints().getFirst(), client.worker.getTls())
              .flowControlWindow(STREAM_WINDOW_BYTES)
              .build();
      resources.<AutoCloseable>addResource(channel::shutdownNow);
      for (int streamIndex = 0; streamIndex < STREAMS_PER_CONNECTION; streamIndex++) {
        ClientCall<WatchRequest, WatchResponse> call =
            channel.newCall(WatchGrpc.getWatchMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(request);
      }
    }
  }

  private RangeRequest.Builder selectSmallRows() {
    return RangeRequest.newBuilder()
        .setKey(createKey(0))
        .setRangeEnd(createKey(client.smallRowCount));
  }

  private static ByteString createKey(int rowNumber) {
    return ByteString.copyFrom(HeavyData.createSmallKey(rowNumber));
  }
}
