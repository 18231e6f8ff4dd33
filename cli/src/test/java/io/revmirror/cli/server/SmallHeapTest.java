package io.revmirror.cli.server;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with the smallest default heap get about as many bytes of legal puts at once. */
class SmallHeapTest {
  private static final int CLIENT_COUNT = 60;
  private static final int THREADS_PER_CLIENT = 8;
  private static final int PUTS_PER_THREAD = 3;
  private static final byte[] VALUE = new byte[Limits.MAX_VALUE_BYTES];

  @TempDir Path directory;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final List<Consumer<String>> writers = new ArrayList<>();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = LocalCluster.create(directory, 3);
    cluster.getLayout().getNodeIds().forEach(id -> cluster.addJvmOptions(id, List.of("-Xmx512m")));
    cluster.startAll();
    cluster.waitUntilReady();
  }

  @AfterEach
  void destroyCluster() {
    closeActions.parallelStream().forEach(Runnable::run);
    cluster.destroy();
  }

  @Test
  void nativePutsStopNoNode() {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
      closeActions.add(client::close);
      writers.add(key -> client.write(txn -> txn.put(Keys.fromString(key), VALUE)));
    }

    assertNodesSurviveLoad();
  }

  @Test
  void etcdPutsStopNoNode() {
    PutRequest put = PutRequest.newBuilder().setValue(ByteString.copyFrom(VALUE)).build();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Endpoint node = cluster.getLayout().getEtcdEndpoints().get(index % 3);
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress(
                  node.host(), node.port(), InsecureChannelCredentials.create())
              .build();
      closeActions.add(channel::shutdownNow);
      writers.add(
          key ->
              KVGrpc.newBlockingStub(channel)
                  .withDeadlineAfter(1, MINUTES)
                  .put(put.toBuilder().setKey(ByteString.copyFromUtf8(key)).build()));
    }

    assertNodesSurviveLoad();
  }

  private void assertNodesSurviveLoad() {
    writers.forEach(SmallHeapTest::waitUntilSaved);
    AtomicInteger attemptCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < CLIENT_COUNT * THREADS_PER_CLIENT; index++) {
        Consumer<String> writer = writers.get(index % CLIENT_COUNT);
        String key = "key" + index % 64;
        executor.execute(
            () -> {
              for (int count = 0; count < PUTS_PER_THREAD; count++) {
                var _ = tryWrite(writer, key);
                attemptCount.incrementAndGet();
              }
            });
      }
    }

    assertThat(attemptCount).hasValue(CLIENT_COUNT * THREADS_PER_CLIENT * PUTS_PER_THREAD);
    assertThat(cluster.getLayout().getNodeIds()).allMatch(cluster::isRunning);
    waitUntilSaved(writers.getFirst());
  }

  private static void waitUntilSaved(Consumer<String> writer) {
    await()
        .atMost(Duration.ofMinutes(2))
        .pollDelay(Duration.ZERO)
        .until(() -> tryWrite(writer, "key"));
  }

  private static boolean tryWrite(Consumer<String> writer, String key) {
    try {
      writer.accept(key);
      return true;
    } catch (RevmirrorException | StatusRuntimeException _) {
      return false;
    }
  }
}
