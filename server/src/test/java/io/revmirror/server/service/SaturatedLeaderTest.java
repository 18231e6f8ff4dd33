package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaturatedLeaderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Table<byte[]> ROWS = Table.ofBytes("rows/");

  @TempDir Path directory;
  private volatile boolean isSaturating = true;

  @Test
  void replicatesOnASocketLoopThatEndsWithTheNode() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        saturateCoreLoop(cluster.getNode(nodeId).getService().join().getRaft());
      }
      // The thread starts when the first socket moves to it.
      await().atMost(TIMEOUT).until(SaturatedLeaderTest::hasSocketThread);
      for (int index = 0; index < 10; index++) {
        client.put(ROWS, "key" + index, new byte[100_000]);
      }
      isSaturating = false;
      cluster.stopNode(cluster.waitUntilReady());
      client.put(ROWS, "last", new byte[1]);

      assertThat(client.read(view -> view.get(ROWS, "key9")).value()).isPresent();
    }
    await().atMost(TIMEOUT).until(() -> !hasSocketThread());
  }

  private void saturateCoreLoop(RaftHandle raft) {
    raft.executeOnCoreLoop(
        _ -> {
          if (isSaturating) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
            saturateCoreLoop(raft);
          }
        });
  }

  private static boolean hasSocketThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().matches("node-\\d-peers.*"));
  }
}
