package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.UnavailableException;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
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
