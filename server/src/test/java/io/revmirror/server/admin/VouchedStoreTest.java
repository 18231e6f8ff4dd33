package io.revmirror.server.admin;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.RevisionFloor;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files of a one-node store on which 0.5.0 ran {@code vouch}. Revisions 5 and 6 are the tail,
 * and revision 7 is lost. After the vouch, {@code created-in-tail} was written again.
 */
class VouchedStoreTest {
  private static final Path FIXTURE = Path.of("src/test/resources/vouched-0.5.0");
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final long LAST_REVISION = 1_799_545_377_557_002L;

  @TempDir Path directory;

  /** Without the second checkpoint, the node finds the skipped range in its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataDirectoryOpensWithItsTailRenumbered(boolean hasSecondCheckpoint) throws IOException {
    Path dataDirectory = copyDataDirectory();
    if (!hasSecondCheckpoint) {
      Files.delete(dataDirectory.resolve("checkpoint-000000000002"));
    }

    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      assertWholeAndSafe(cluster);
    }
  }

  @Test
  void storeCanBeRecovered() throws IOException {
    Path dataDirectory = copyDataDirectory();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      cluster.stopNode(1);
      Files.write(dataDirectory.resolve("hard-state"), new byte[0]);
      cluster.startNode(1);

      admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();

      assertWholeAndSafe(cluster);
    }
  }

  @Test
  void backupIsRestoredWithItsTailRenumbered() throws IOException {
    Path backupFile = FIXTURE.resolve("backup.snapshot").toAbsolutePath();
    NodeConfig config =
        NodeConfig.createDefault(
            1, Map.of(1, Endpoint.parse("127.0.0.1:7400")), directory.resolve("node-1/data"));
    try (SnapshotFile backup = SnapshotFile.open(new LocalDisk(), backupFile)) {
      UUID clusterId = RestoredClusterId.generateIdAbove(backup.getManifest(), 0, 0, new Random(1));
      StoreNode.restore(
          config.withStorage(config.storage().withMarkerDirectory(directory.resolve("markers"))),
          new LocalDisk(),
          clusterId,
          backupFile);
    }

    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      assertWholeAndSafe(cluster);
    }
  }

  private Path copyDataDirectory() throws IOException {
    Path target = Files.createDirectories(directory.resolve("node-1/data"));
    try (Stream<Path> files = Files.list(FIXTURE.resolve("data"))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    return target;
  }

  private static void assertWholeAndSafe(EmbeddedCluster cluster) {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null);
        StoreClient client =
            StoreClient.builder()
                .endpoints(cluster.getEndpoints())
                .revisionFloor(new RevisionFloor())
                .connect()) {
      Map<String, Row<String>> rows =
          client.readFresh(view -> view.find(ROWS.selectAll())).value().stream()
              .collect(toMap(Row::key, row -> row));

      assertThat(Stream.of("confirmed", "tail", "created-in-tail", "later").map(rows::get))
          .map(Row::value)
          .containsExactly(
              "{\"tag\":\"a\"}", "{\"tag\":\"a\"}", "{\"tag\":\"b\"}", "{\"tag\":\"b\"}");
      assertThat(rows.get("confirmed").modRevision()).isEqualTo(2);
      assertThat(rows.get("later").modRevision()).isEqualTo(LAST_REVISION);
      assertThat(rows.get("tail").modRevision()).isGreaterThan(LAST_REVISION);
      assertThat(rows.get("created-in-tail").createRevision()).isGreaterThan(LAST_REVISION);
      assertThat(rows.get("created-in-tail").version()).isEqualTo(2);
      assertThat(admin.verify(Duration.ofMinutes(1)).join().getFirst().problems()).isEmpty();
      assertThatThrownBy(() -> putWithGuard(client, 5))
          .hasFieldOrPropertyWithValue("code", ErrorCode.GUARD_FAILED);
      for (long revision : List.of(5L, 7L)) {
        assertThatThrownBy(() -> client.readAtLeast(revision, View::getRevision))
            .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_MISMATCH);
      }
      putWithGuard(client, rows.get("tail").modRevision());
    }
  }

  private static void putWithGuard(StoreClient client, long modRevision) {
    client.write(
        TransactionOptions.DEFAULT,
        transaction -> {
          transaction.requireModRevision(ROWS, "tail", modRevision);
          transaction.put(ROWS, "tail", "{}");
        });
  }
}
