package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.server.scheduler.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs calls while other clients hold most or all of the node's budget. */
class EtcdMemoryBudgetTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long CAPACITY_BYTES = 256 << 20;
  private static final long OTHER_CLIENT_ID = Long.MAX_VALUE;
  private static final String LARGE_VALUE = "v".repeat(1_000_000);
  private static final RangeRequest READ = RangeRequest.newBuilder().setKey(toBytes("key")).build();

  @TempDir Path directory;
  private EtcdCluster cluster;
  private EtcdConnection etcd;
  private ManagedChannel channel;
  private MemoryBudget budget;

  @BeforeEach
  void startNode() throws IOException {
    cluster = new EtcdCluster(directory, 1);
    etcd = new EtcdConnection(cluster.getAddress(1));
    channel = PolledWatch.openChannel(cluster.getAddress(1));
    budget = cluster.getStore().getNode(1).getService().join().getMemoryBudget();
  }

  @AfterEach
  void stopNode() {
    channel.shutdownNow();
    etcd.close();
    cluster.close();
  }

  @Test
  void compressedRequestIsChargedAtItsFullSize() {
    PutRequest put =
        PutRequest.newBuilder().setKey(READ.getKey()).setValue(toBytes(LARGE_VALUE)).build();
    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES - 500_000);

    assertThatThrownBy(() -> etcd.getKv().withCompression("gzip").put(put))
        .hasMessageContaining("too many requests");
    assertThat(etcd.getKv().range(READ).getCount()).isZero();

    budget.addBytes(OTHER_CLIENT_ID, -budget.getClientBytes(OTHER_CLIENT_ID));
    etcd.getKv().withCompression("gzip").put(put);
    assertThat(etcd.getKv().range(READ).getKvs(0).getValue()).isEqualTo(put.getValue());
  }

  @Test
  void transactionIsChargedForItsOperations() {
    TxnRequest.Builder nested = TxnRequest.newBuilder();
    for (int count = 0; count < 2000; count++) {
      nested.addFailureBuilder().setRequestRange(READ);
    }
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    transaction.addSuccessBuilder().setRequestTxn(nested);
    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES - 500_000);

    assertThatThrownBy(() -> etcd.getKv().txn(transaction.build()))
        .hasMessageContaining("too many requests");

    budget.addBytes(OTHER_CLIENT_ID, -budget.getClientBytes(OTHER_CLIENT_ID));
    assertThat(etcd.getKv().txn(transaction.build()).getSucceeded()).isTrue();
  }

  /** A watcher would retain the field, and is refused if its request is that large. */
  @Test
  void unknownFieldsAreDiscarded() throws Exception {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(toBytes(LARGE_VALUE)).build();
    UnknownFieldSet fields = UnknownFieldSet.newBuilder().addField(1000, field).build();

    assertThat(new PolledWatch(channel).createWatcher(selectPrefix("key").setUnknownFields(fields)))
        .isPositive();
  }

  @Test
  void writeWhoseResponseDoesNotFitIsNotApplied() {
    etcd.putRow("key", LARGE_VALUE);
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    transaction.addSuccessBuilder().setRequestRange(READ);
    transaction.addSuccessBuilder().getRequestPutBuilder().setKey(READ.getKey());
    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES - 2_400_000);

    assertThatThrownBy(() -> etcd.getKv().txn(transaction.build()))
        .hasMessageContaining("too many requests");

    budget.addBytes(OTHER_CLIENT_ID, -budget.getClientBytes(OTHER_CLIENT_ID));
    RangeResponse previous =
        etcd.getKv().txn(transaction.build()).getResponses(0).getResponseRange();
    assertThat(previous.getKvs(0).getValue().size()).isEqualTo(LARGE_VALUE.length());
    assertThat(etcd.getKv().range(READ).getKvs(0).getVersion()).isEqualTo(2);
  }

  @Test
  void exhaustedBudgetAdmitsOnlyTheFirstCallsOfAConnection() {
    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES);
    CompletableFuture<Status> firstEnding = new CompletableFuture<>();
    for (int count = 0; count < 100; count++) {
      channel
          .newCall(KVGrpc.getRangeMethod(), CallOptions.DEFAULT)
          .start(
              new ClientCall.Listener<>() {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  firstEnding.complete(status);
                }
              },
              new Metadata());
    }
    // Flushes the headers of the calls above.
    var _ = KVGrpc.newFutureStub(channel).range(READ);

    assertThat(firstEnding)
        .succeedsWithin(TIMEOUT)
        .extracting(Status::getCode)
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(etcd.getKv().range(READ).hasHeader()).isTrue();
    assertThat(etcd.putRow("key", "v")).isPositive();
  }

  @Test
  void secondMessageOfAUnaryCallIsChargedAndNeitherIsApplied() throws Exception {
    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES - 500_000);
    BlockingClientCall<PutRequest, PutResponse> call =
        ClientCalls.blockingBidiStreamingCall(
            channel,
            KVGrpc.getPutMethod().toBuilder().setType(MethodType.BIDI_STREAMING).build(),
            CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT));
    PutRequest.Builder put = PutRequest.newBuilder().setKey(READ.getKey());

    call.write(put.build());
    call.write(put.setValue(toBytes(LARGE_VALUE)).build());
    call.halfClose();

    assertThatThrownBy(call::read).hasMessageContaining("etcdserver: too many requests");
    assertThat(etcd.getKv().range(READ).getCount()).isZero();
  }

  /** A stream with one watcher retains 3.5 KB in a class histogram of a node. */
  @Test
  void watchStreamsAreChargedWhatTheyRetain() throws Exception {
    long streamCount = 100;
    for (int count = 0; count < streamCount; count++) {
      new PolledWatch(channel).createWatcher(selectPrefix("key"));
    }

    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES - streamCount * 3500);

    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void refusedStreamReleasesItsWatchers() throws Exception {
    long watchersClientId = Long.MIN_VALUE;
    PolledWatch watch = new PolledWatch(channel);
    watch.createWatcher(selectPrefix("key"));
    assertThat(budget.getClientBytes(watchersClientId)).isPositive();

    budget.addBytes(OTHER_CLIENT_ID, CAPACITY_BYTES);
    watch.sendCreateRequest(selectPrefix("k".repeat(10_000)));

    assertThatThrownBy(watch::readResponse).hasMessageContaining("too many requests");
    await().atMost(TIMEOUT).until(() -> budget.getClientBytes(watchersClientId) == 0);
  }

  /** The response needs about 4 s: 16 windows of 64 KiB, each with a round trip of 250 ms. */
  @Test
  void slowlyReadResponseIsNotCanceledForAnotherClient() throws Exception {
    etcd.putRow("key", LARGE_VALUE);
    try (DelayingProxy proxy = new DelayingProxy(cluster.getAddress(1))) {
      ManagedChannel slowChannel = PolledWatch.openChannel(proxy.getAddress());
      try {
        proxy.setResponseDelay(Duration.ofMillis(250));

        // If this process stalls for 2 s, the node rightly cancels the call, so it is repeated.
        // Every attempt outlasts the stall timeout.
        RangeResponse response =
            await()
                .atMost(TIMEOUT.multipliedBy(2))
                .ignoreExceptionsInstanceOf(ExecutionException.class)
                .until(() -> readUnderMemoryPressure(slowChannel), RangeResponse::hasHeader);

        assertThat(response.getKvs(0).getValue().size()).isEqualTo(LARGE_VALUE.length());
      } finally {
        slowChannel.shutdownNow();
      }
    }
  }

  private RangeResponse readUnderMemoryPressure(ManagedChannel slowChannel) throws Exception {
    Future<RangeResponse> response = KVGrpc.newFutureStub(slowChannel).range(READ);
    await()
        .atMost(TIMEOUT)
        .until(() -> !budget.tryMakeRoom(OTHER_CLIENT_ID, CAPACITY_BYTES) && response.isDone());
    return response.get(1, MINUTES);
  }
}
