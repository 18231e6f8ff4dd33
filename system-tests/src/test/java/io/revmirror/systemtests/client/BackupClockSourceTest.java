package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.history.BackupDirectory;
import io.revmirror.client.internal.history.SnapshotEntry;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A continuous backup trusts its own clock only if the leader's agrees with it. */
class BackupClockSourceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long SKEW_MILLIS = Duration.ofHours(1).toMillis();
  private static final long UNKNOWN_TIME = Long.MAX_VALUE;

  private final Map<Integer, StoreNode> nodesById = new ConcurrentHashMap<>();
  private final List<Environment> environments = new ArrayList<>();
  private EmbeddedCluster cluster;
  @TempDir Path directory;

  @AfterEach
  void stopNodes() {
    nodesById.values().forEach(StoreNode::close);
    environments.forEach(Environment::close);
    cluster.close();
  }

  @Test
  void agreementOfOnlyTheFollowersConfirmsNoTime() throws IOException {
    startSkewedCluster(StoreNode::isLeader);

    assertThat(saveSnapshot().timeMillis()).isEqualTo(UNKNOWN_TIME);
  }

  @Test
  void agreementOfOnlyTheLeaderConfirmsTheTime() throws IOException {
    startSkewedCluster(node -> !node.isLeader());
    long startMillis = System.currentTimeMillis();

    // A check during an election finds no leader, and confirms nothing.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(saveSnapshot().timeMillis())
                    .isBetween(startMillis, System.currentTimeMillis()));
  }

  /** Returns the first snapshot of a new continuous backup. */
  private SnapshotEntry saveSnapshot() throws IOException {
    Path backupDirectory = Files.createTempDirectory(directory, "backup");
    ContinuousBackup.start(
            cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)
        .close();
    return BackupDirectory.list(new LocalDisk(), backupDirectory)
        .readCatalog()
        .snapshots()
        .getFirst();
  }

  /** Starts three nodes. The clock of each is ahead while it matches {@code isSkewed}. */
  private void startSkewedCluster(Predicate<StoreNode> isSkewed) throws IOException {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    cluster =
        EmbeddedCluster.start(
            directory.resolve("store"),
            3,
            null,
            config -> {
              configsById.put(config.nodeId(), config);
              return config;
            });
    configsById.keySet().forEach(cluster::stopNode);
    for (NodeConfig config : configsById.values()) {
      environments.add(
          new ForwardingEnvironment(SystemEnvironment.create(null)) {
            @Override
            public long currentTimeMillis() {
              StoreNode node = nodesById.get(config.nodeId());
              return super.currentTimeMillis()
                  + (node != null && isSkewed.test(node) ? SKEW_MILLIS : 0);
            }
          });
      nodesById.put(config.nodeId(), StoreNode.start(config, environments.getLast()));
    }
    await().atMost(TIMEOUT).until(() -> nodesById.values().stream().allMatch(StoreNode::isReady));
  }
}
