package io.revmirror.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.client.StoreClient;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.engine.model.Limits;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyspaceCommandTest {
  private static final String LISTED_KEYSPACES =
      "[{'prefix':'a/','state':'ready','row_count':2,'subscriber_count':0},"
          + "{'prefix':'b/','state':'ready','row_count':0,'subscriber_count':0}]";

  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
    List.of("a", "a/1", "a/2", "c/1").forEach(key -> runForJson("put " + key + " x"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void createsListsAndDropsKeyspaces() {
    JsonNode created = runForJson("keyspace create b/ a/");

    assertThat(created.get("revision").asLong()).isEqualTo(7);
    assertThat(formatKeyspaces(created)).isEqualTo(LISTED_KEYSPACES);
    assertThat(runForJson("keyspace create a/").get("revision").asLong()).isEqualTo(7);
    assertThat(formatKeyspaces(runForJson("keyspace list"))).isEqualTo(LISTED_KEYSPACES);

    assertThat(runForJson("keyspace drop a/").get("revision").asLong()).isEqualTo(8);
    assertThat(runForJson("keyspace list").findValuesAsText("prefix")).containsExactly("b/");
    assertThat(runForJson("scan a/").get("rows")).hasSize(2);
    runForJson("keyspace create a");
    runForJson("verify");
  }

  @Test
  void refusesInvalidPrefixes() {
    runForJson("keyspace create a/");

    assertThat(runForError("keyspace create a")).contains("INVALID_KEY", "'a' and 'a/' overlap");
    assertThat(runForError("keyspace create a/b")).contains("'a/' and 'a/b' overlap");
    assertThat(runForError("keyspace create", "")).contains("0 bytes, expected 1 to 256");
    assertThat(runForError("keyspace create", "x".repeat(257))).contains("257 bytes");
    assertThat(runForError("keyspace drop a")).contains("KEYSPACE_NOT_FOUND");
    assertThat(runForJson("keyspace list").findValuesAsText("prefix")).containsExactly("a/");
  }

  @Test
  void refusesMoreKeyspacesThanTheLimit() {
    try (StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      for (int number = 0; number < Limits.MAX_KEYSPACE_COUNT; number++) {
        client.createKeyspace(number + "/");
      }
    }

    assertThat(runForError("keyspace create a/")).contains("LIMIT_EXCEEDED", "1024");
    assertThat(runForJson("keyspace create 1023/").findValuesAsText("state"))
        .containsExactly("ready");
  }

  @Test
  void keyspacesAreReadyAfterARestartAndARestore() throws IOException {
    runForJson("keyspace create a/ b/");
    cluster.stopNode(1);
    cluster.startNode(1);
    cluster.waitUntilReady();
    assertThat(formatKeyspaces(runForJson("keyspace list"))).isEqualTo(LISTED_KEYSPACES);

    runForJson("backup", directory.resolve("backup"));

    assertRestoresKeyspaces(directory.resolve("backup"));
  }

  @Test
  void keyspacesFromTheLogOfAContinuousBackupAreReadyAfterARestore() throws IOException {
    Path archive = directory.resolve("archive");
    try (ContinuousBackup backup =
        ContinuousBackup.start(
            cluster.getEndpoints(), null, null, archive, BackupSchedule.DEFAULT)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> backup.getSavedRevision() >= 5);
      long revision = runForJson("keyspace create a/ b/").get("revision").asLong();
      await().atMost(Duration.ofMinutes(1)).until(() -> backup.getSavedRevision() >= revision);
    }

    assertRestoresKeyspaces(archive);
  }

  private void assertRestoresKeyspaces(Path backup) throws IOException {
    Path restored = directory.resolve("restored");
    cluster.close();
    runForJson(
        "restore --node-id=1 --members=1=127.0.0.1:7400",
        backup,
        "--data-dir=" + restored.resolve("node-1/data"),
        "--marker-dir=" + restored.resolve("markers"));
    cluster = EmbeddedCluster.start(restored, 1);
    cluster.waitUntilReady();

    assertThat(formatKeyspaces(runForJson("keyspace list"))).isEqualTo(LISTED_KEYSPACES);
    runForJson("verify");
  }

  private static String formatKeyspaces(JsonNode result) {
    return result.get("keyspaces").toString().replace('"', '\'');
  }

  private JsonNode runForJson(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments).waitForJson(0);
  }

  private String runForError(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments)
        .waitForJson(1)
        .toString();
  }
}
