package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest {
  @Test
  void rollingRestartAppliesEachTransactionOnceWithoutReload(@TempDir Path directory)
      throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 3)) {
      Mirror mirror =
          fixture.connectMirror(
              builder -> builder.endpoints(fixture.cluster.getEndpoints().subList(0, 1)));
      mirror.put(DEVICES, "counter", new Device("acme", 0));
      AtomicBoolean isStopped = new AtomicBoolean();
      AtomicLong commitCount = new AtomicLong();
      List<CompletableFuture<Void>> workers =
          Stream.of(mirror, mirror, fixture.connectStoreClient())
              .map(
                  client ->
                      CompletableFuture.runAsync(
                          () -> incrementUntilStopped(client, isStopped, commitCount),
                          Thread::startVirtualThread))
              .toList();

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        fixture.cluster.stopNode(nodeId);
        long expectedCount = commitCount.get() + 20;
        await().atMost(TIMEOUT).until(() -> commitCount.get() >= expectedCount);
        fixture.cluster.startNode(nodeId);
        fixture.cluster.waitUntilReady();
      }
      isStopped.set(true);
      workers.forEach(CompletableFuture::join);

      assertThat(mirror.readFresh(view -> view.get(DEVICES, "counter")).value())
          .contains(new Device("acme", commitCount.get()));
      assertThat(mirror.getStatistics().reloadCount()).isZero();
    }
  }

  @Test
  void replacedClusterIsUsedOnlyByNewClients(@TempDir Path directory) throws IOException {
    AtomicReference<NodeConfig> nodeConfig = new AtomicReference<>();
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory, 1, null, config -> nodeConfig.updateAndGet(_ -> config));
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect()) {
      IntStream.range(0, 3).forEach(index -> mirror.put(TEXT, "old", "v" + index));
      cluster.stopNode(1);
      Files.move(cluster.getDataDirectory(1), directory.resolve("old-data"));
      StoreNode.format(nodeConfig.get(), new LocalDisk(), UUID.randomUUID());
      cluster.startNode(1);
      cluster.waitUntilReady();

      try (StoreClient writer = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
        IntStream.range(0, 5).forEach(index -> writer.put(TEXT, "new", "v" + index));
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertFailsWith(
                        ErrorCode.CLUSTER_MISMATCH, () -> mirror.readFresh(View::getRevision)));
        assertFailsWith(ErrorCode.CLUSTER_MISMATCH, () -> mirror.put(TEXT, "refused", ""));
        assertThat(writer.read(view -> view.find(TEXT.selectAll())).value())
            .extracting(Row::key)
            .containsExactly("new");
      }
    }
  }

  @Test
  void rolledBackStoreInAnotherTermIsRefused(@TempDir Path directory) throws IOException {
    AtomicReference<NodeConfig> nodeConfig = new AtomicReference<>();
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory, 1, null, config -> nodeConfig.updateAndGet(_ -> config));
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      IntStream.range(0, 10).forEach(index -> client.put(TEXT, "old", "v" + index));
      var status = cluster.getNode(1).getStatus().join();
      cluster.stopNode(1);
      Files.move(cluster.getDataDirectory(1), directory.resolve("old-data"));
      StoreNode.format(nodeConfig.get(), new LocalDisk(), status.clusterId());
      cluster.startNode(1);
      cluster.waitUntilReady();
      while (cluster.getNode(1).getStatus().join().topology().term() <= status.topology().term()) {
        cluster.stopNode(1);
        cluster.startNode(1);
        cluster.waitUntilReady();
      }

      var failure =
          catchThrowableOfType(RevmirrorException.class, () -> client.put(TEXT, "refused", ""));

      assertThat(cluster.getNode(1).getStatus().join().replica().rowCount()).isZero();
      assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);
    }
  }

  private static void incrementUntilStopped(
      Client client, AtomicBoolean isStopped, AtomicLong commitCount) {
    while (!isStopped.get()) {
      try {
        client.write(
            txn ->
                txn.put(
                    DEVICES,
                    "counter",
                    new Device("acme", txn.get(DEVICES, "counter").orElseThrow().year() + 1)));
        commitCount.incrementAndGet();
      } catch (UnavailableException _) {
        // A refusal is not counted, so the final assertion fails if it took effect.
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
    }
  }
}
