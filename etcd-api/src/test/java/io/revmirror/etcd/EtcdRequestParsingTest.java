package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.WatchCreateRequest.FilterType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose parsed form would be many times their encoded size. */
class EtcdRequestParsingTest {
  private static final String TOO_MANY_OPERATIONS =
      "INVALID_ARGUMENT: etcdserver: too many operations in txn request";
  private static final Compare COMPARISON = Compare.newBuilder().setKey(toBytes("k")).build();
  private static final int ELEMENT_COUNT = 1_000_000;

  @TempDir Path directory;
  private EtcdCluster cluster;
  private EtcdConnection etcd;

  @BeforeEach
  void startNode() throws IOException {
    cluster = new EtcdCluster(directory, 1);
    etcd = new EtcdConnection(cluster.getAddress(1));
  }

  @AfterEach
  void stopNode() {
    etcd.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"compare, 0", "success, 0", "failure, 0", "compare, 3"})
  void oversizedTransactionIsRefusedBeforeItIsParsed(String fieldName, int depth) {
    TxnRequest.Builder builder = TxnRequest.newBuilder();
    RequestOp operation = RequestOp.getDefaultInstance();
    switch (fieldName) {
      case "compare" -> builder.addAllCompare(nCopies(ELEMENT_COUNT, COMPARISON));
      case "success" -> builder.addAllSuccess(nCopies(ELEMENT_COUNT, operation));
      default -> builder.addAllFailure(nCopies(ELEMENT_COUNT, operation));
    }
    TxnRequest request = nestTransaction(builder.build(), depth);
    long initialBytes = getTransportAllocatedBytes();

    assertThatThrownBy(() -> etcd.getKv().txn(request)).hasMessage(TOO_MANY_OPERATIONS);

    assertThat(getTransportAllocatedBytes() - initialBytes).isLessThan(20L * ELEMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 50, 51, 200})
  void excessiveNestingIsAnInvalidArgument(int depth) {
    TxnRequest request = nestTransaction(TxnRequest.getDefaultInstance(), depth);

    assertThatThrownBy(() -> etcd.getKv().txn(request)).hasMessage(TOO_MANY_OPERATIONS);
  }

  @Test
  void transactionAtBothLimitsIsAccepted() {
    TxnRequest innermost =
        TxnRequest.newBuilder().addAllCompare(nCopies(4096 - 32, COMPARISON)).build();

    assertThat(etcd.getKv().txn(nestTransaction(innermost, 32)).getSucceeded()).isTrue();
  }

  @Test
  void oversizedFilterListEndsTheWatchStream() throws Exception {
    PolledWatch watch = new PolledWatch(etcd.getChannel());
    watch.createWatcher(selectPrefix("k").addFilters(FilterType.NOPUT));

    watch.sendCreateRequest(
        selectPrefix("k").addAllFilters(nCopies(ELEMENT_COUNT, FilterType.NOPUT)));

    assertThatThrownBy(watch::readResponse).hasMessageContaining("request is too large");
  }

  @ParameterizedTest
  @CsvSource({
    "identity, 9000000, RESOURCE_EXHAUSTED",
    "gzip, 9000000, RESOURCE_EXHAUSTED",
    "identity, 1, INTERNAL"
  })
  void unparsableRequestLogsNoStackTrace(String compression, int byteCount, String expectedCode) {
    // Zero is not a valid tag.
    ByteString request = ByteString.copyFrom(new byte[byteCount]);
    MethodDescriptor.Marshaller<ByteString> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(ByteString message) {
            return message.newInput();
          }

          @Override
          public ByteString parse(InputStream stream) {
            throw new UnsupportedOperationException("a client parses no requests");
          }
        };
    MethodDescriptor<ByteString, PutResponse> method =
        KVGrpc.getPutMethod().toBuilder(marshaller, KVGrpc.getPutMethod().getResponseMarshaller())
            .build();
    CallOptions options = etcd.getKv().getCallOptions().withCompression(compression);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger logger = Logger.getLogger("io.grpc");
    logger.addHandler(handler);
    try {
      assertThatThrownBy(
              () -> ClientCalls.blockingUnaryCall(etcd.getChannel(), method, options, request))
          .hasMessageStartingWith(expectedCode);
      // The same transport thread handles this call, after any logging for the previous one.
      assertThat(etcd.putRow("k", "v")).isPositive();
    } finally {
      logger.removeHandler(handler);
      handler.close();
    }

    assertThat(log.toString(UTF_8)).doesNotContain("StatusRuntimeException");
  }

  private static TxnRequest nestTransaction(TxnRequest innermost, int depth) {
    TxnRequest request = innermost;
    for (int level = 0; level < depth; level++) {
      request =
          TxnRequest.newBuilder().addSuccess(RequestOp.newBuilder().setRequestTxn(request)).build();
    }
    return request;
  }

  private static long getTransportAllocatedBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long allocatedBytes =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("etcd-transport"))
            .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
            .sum();
    assertThat(allocatedBytes).isPositive();
    return allocatedBytes;
  }
}
