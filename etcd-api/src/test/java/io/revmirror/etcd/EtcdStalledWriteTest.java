package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network delays a write by 1.2 s of its timeout of 2 s. */
class EtcdStalledWriteTest {
  @AutoClose private EtcdCluster cluster;
  @AutoClose private DelayingProxy proxy;
  @AutoClose private EtcdConnection etcd;
  private int writeCount;

  @BeforeEach
  void openConnection(@TempDir Path directory) throws IOException {
    cluster = new EtcdCluster(directory, 1);
    proxy = new DelayingProxy(cluster.getAddress(1));
    etcd = new EtcdConnection(proxy.getAddress());
  }

  @Test
  void firstWriteExpiresWithItsClient() throws IOException {
    CompletableFuture<Boolean> release = cluster.blockCoreLoop(1);
    try {
      Future<PutResponse> response = sendDelayedPut("grant", 1);
      assertThatThrownBy(() -> response.get(1, MINUTES)).isInstanceOf(ExecutionException.class);
    } finally {
      release.complete(true);
    }
    await().atMost(1, MINUTES).ignoreExceptions().until(() -> etcd.putRow("other", "") > 0);

    assertThat(readRows("grant")).isEmpty();
  }

  /** The client repeats only the small write. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void writeIsSavedOnce(int valueBytes) {
    // A stall of this process can exceed the timeout, so the attempt is repeated.
    await()
        .atMost(2, MINUTES)
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(ExecutionException.class)
        .until(() -> sendDelayedPut("key-" + ++writeCount, valueBytes).get(1, MINUTES).hasHeader());

    assertThat(readRows("key-" + writeCount)).map(KeyValue::getVersion).containsExactly(1L);
  }

  /** The client's retry buffer is 1 KiB here, instead of 16 MiB. */
  @Test
  void writeBeyondTheRetryBufferIsSaved() throws IOException {
    etcd.close();
    proxy.close();
    proxy = new DelayingProxy(cluster.getAddress(1));
    etcd = new EtcdConnection(proxy.getAddress(), builder -> builder.retryBufferSize(1024));

    // An attempt can miss the stall if it follows a ping, or time out if this process stalls.
    ExpectedFailure.assertFails(
        "REFUSED_STREAM",
        () -> {
          for (int attempt = 0; attempt < 20; attempt++) {
            Future<PutResponse> response = sendDelayedPut("key", 2048);
            assertThat(String.valueOf(catchThrowable(() -> response.get(1, MINUTES))))
                .doesNotContain("REFUSED_STREAM");
          }
        });
  }

  private Future<PutResponse> sendDelayedPut(String key, int valueBytes) throws IOException {
    PutRequest put =
        PutRequest.newBuilder()
            .setKey(EtcdConnection.toBytes(key))
            .setValue(EtcdConnection.toBytes("x".repeat(valueBytes)))
            .build();
    proxy.setPaused(true);
    Future<PutResponse> response =
        KVGrpc.newFutureStub(etcd.getChannel()).withDeadlineAfter(Duration.ofSeconds(2)).put(put);
    await().atMost(1, MINUTES).until(Deadline.after(1200, MILLISECONDS)::isExpired);
    proxy.setPaused(false);
    return response;
  }

  private List<KeyValue> readRows(String key) {
    return etcd.getKv()
        .range(RangeRequest.newBuilder().setKey(EtcdConnection.toBytes(key)).build())
        .getKvsList();
  }
}
