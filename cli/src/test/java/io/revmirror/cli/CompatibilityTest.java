package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.client.Mirror;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens files that earlier versions wrote, and expects the results that those versions gave. At
 * each release, add archives with {@code record}, {@code record-cache} and {@code record-features}
 * in {@code src/test/compatibility}. Never replace an archive.
 */
class CompatibilityTest {
  static final List<String> VERSIONS =
      List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0");

  @TempDir Path directory;

  @ParameterizedTest
  @FieldSource("VERSIONS")
  void opensTheDataDirectory(String version) throws IOException {
    extractArchive(version);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      assertRecordedContent(cluster);
      JsonNode commit = readRecordedResult("commit.json");
      assertThat(
              runForJson(cluster, "resolve", commit.get("transaction_id").asText())
                  .get("revision")
                  .asLong())
          .isEqualTo(commit.get("revision").asLong());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0-vouch-after-skip", "0.5.0-vouch-before-skip"})
  void completesAVouchThatNoCheckpointCovers(String archiveName) throws IOException {
    extractArchive(archiveName);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      JsonNode recorded = readRecordedResult("rows.json");
      assertThat(runForJson(cluster, "scan", "").get("rows")).isEqualTo(recorded.get("rows"));
      assertThat(runForJson(cluster, "put new 3").get("revision").asLong())
          .as("revision after the skip")
          .isGreaterThan(recorded.get("revision").asLong());
    }
  }

  @ParameterizedTest
  @FieldSource("VERSIONS")
  void restoresTheBackup(String version) throws IOException {
    extractArchive(version);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(restoreBackup("backup"), 1)) {
      assertRecordedContent(cluster);
    }
  }

  @ParameterizedTest
  @FieldSource("VERSIONS")
  void mirrorStartsFromTheCache(String version) throws IOException {
    extractArchive(version + "-cache");
    Table<String> rows = Table.ofStrings("");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        Mirror mirror = connectCachedMirror(cluster)) {
      assertThat(mirror.readFresh(view -> view.find(rows.selectAll())).value())
          .map(Row::value)
          .isEqualTo(readRecordedResult("rows.json").findValuesAsText("value"));
      assertThat(mirror.read(view -> view.find(rows.getIndex("by_tag"), "cached")).value())
          .map(Row::key)
          .containsExactly("devices/us/1", "devices/us/2");
      assertThat(mirror.getStatistics().snapshotBytes()).as("bytes downloaded").isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1", "backup", "continuous"})
  void keepsKeyspacesSchemasExpiryAndLeases(String source) throws IOException {
    extractArchive("0.6.0-features");
    Path clusterDirectory = source.equals("node-1") ? directory : restoreBackup(source);
    Table<String> devices = Table.ofStrings("devices/");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(clusterDirectory, 1);
        Mirror mirror =
            Mirror.builder().endpoints(cluster.getEndpoints()).keyspaces("devices/").connect()) {
      assertThat(mirror.read(view -> view.find(devices.getIndex("by_expiry"))).value())
          .map(Row::key)
          .containsExactly("1");
      assertThatThrownBy(() -> mirror.put(devices, "2", "{}")).hasMessageContaining("schema");
      mirror.put(devices, "due", "{\"owner\":\"acme\",\"expiresAt\":\"2001-01-01T00:00:00Z\"}");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(runForJson(cluster, "scan", "").findValuesAsText("key"))
                      .as("keys after the expiry of the due row and the leases")
                      .containsExactly("accounts/1", "devices/1"));
    }
  }

  /** One process cannot open two copies of this store, since each commits its schema's upgrade. */
  @Test
  void mirrorStartsFromACacheThatOmitsASchemaOnlyOnceThatIsDropped() throws IOException {
    extractArchive("0.5.0-cache-omits-schema");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      try (Mirror mirror = connectCachedMirror(cluster)) {
        assertThat(mirror.listSchemas().value()).hasSize(1);
      }

      runForJson(cluster, "schema drop devices/");
      directory = directory.resolve("second-copy");
      extractArchive("0.5.0-cache-omits-schema");
      try (Mirror mirror = connectCachedMirror(cluster)) {
        assertThat(mirror.listSchemas().value()).isEmpty();
        assertThat(mirror.getStatistics().snapshotBytes()).as("bytes downloaded").isZero();
      }
    }
  }

  @Test
  void mirrorListsTheExpiryThatItsCacheOmits() throws IOException {
    extractArchive("0.5.0-cache-omits-expiry");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        Mirror mirror = connectCachedMirror(cluster)) {
      assertThat(mirror.read(View::listIndexes).value())
          .filteredOn(index -> index.spec().expiring())
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesGainTheEntriesThatTheyOmitted(boolean isRestored) throws IOException {
    extractArchive("0.2.0-omitted-entries");
    Path clusterDirectory = isRestored ? restoreBackup("backup") : directory;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(clusterDirectory, 1)) {
      await()
          .untilAsserted(
              () ->
                  assertThat(getIndexFailures(cluster))
                      .contains(
                          "d/1 shares entry [shared]",
                          "d/2 shares entry [shared]",
                          "d/3: /emails has type string"));
      runForJson(cluster, "verify");
      runForJson(cluster, "compact");
    }
    try (EmbeddedCluster cluster = EmbeddedCluster.start(clusterDirectory, 1)) {
      assertThat(runForJson(cluster, "index query by_owner acme").findValuesAsText("key"))
          .containsExactly("d/2", "d/4", "d/1", "d/3");
      assertThat(getIndexFailures(cluster)).contains("d/1", "d/2", "d/3");
      JsonNode refusal =
          CommandRun.startWithJson(cluster.getEndpoints(), "index query by_address shared")
              .waitForJson(1);
      assertThat(refusal.get("error").asText()).isEqualTo("INDEX_NOT_READY");
      runForJson(cluster, "put d/3 {}");
      waitForIndexes(cluster);
      assertThat(runForJson(cluster, "index query by_address shared").findValuesAsText("key"))
          .containsExactly("d/1", "d/2");
      runForJson(cluster, "delete d/1");
      await().untilAsserted(() -> assertThat(getIndexFailures(cluster)).isEmpty());
      runForJson(cluster, "verify");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexGainsTheRowsWithEmptyArrays(boolean isRestored) throws IOException {
    extractArchive("0.4.0-omitted-entries");
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(isRestored ? restoreBackup("backup") : directory, 1)) {
      waitForIndexes(cluster);
      assertThat(runForJson(cluster, "index query by_user ann").findValuesAsText("key"))
          .containsExactly("g/ann/1", "g/ann/2", "g/ann/3");
      runForJson(cluster, "delete g/ann/2");
      runForJson(cluster, "verify");
    }
  }

  private Mirror connectCachedMirror(EmbeddedCluster cluster) {
    return Mirror.builder()
        .endpoints(cluster.getEndpoints())
        .cacheDirectory(directory.resolve("cache"))
        .connect();
  }

  private static void waitForIndexes(EmbeddedCluster cluster) {
    await()
        .until(
            () ->
                !runForJson(cluster, "index list").findValuesAsText("state").contains("building"));
  }

  private static String getIndexFailures(EmbeddedCluster cluster) {
    return String.join(
        "", runForJson(cluster, "status").get("indexes").findValuesAsText("failure"));
  }

  private Path restoreBackup(String backupName) {
    Path restored = directory.resolve("restored");
    CommandRun.startWithJson(
            List.of(),
            "restore --node-id=1 --members=1=127.0.0.1:7400",
            directory.resolve(backupName),
            "--data-dir=" + restored.resolve("node-1/data"),
            "--marker-dir=" + restored.resolve("markers"))
        .waitForJson(0);
    return restored;
  }

  private void assertRecordedContent(EmbeddedCluster cluster) throws IOException {
    assertRecordedArray(runForJson(cluster, "scan", ""), "rows.json", "rows");
    waitForIndexes(cluster);
    JsonNode catalog = runForJson(cluster, "index list");
    if (readRecordedResult("indexes.json").findValue("entry_count") == null) {
      catalog.get("indexes").forEach(index -> ((ObjectNode) index).remove("entry_count"));
    }
    if (readRecordedResult("indexes.json").findValue("expiring") == null) {
      for (JsonNode index : catalog.get("indexes")) {
        assertThat(((ObjectNode) index).remove("expiring").asBoolean()).isFalse();
      }
    }
    assertRecordedArray(catalog, "indexes.json", "indexes");
    assertRecordedArray(runForJson(cluster, "index query by_tag"), "by_tag.json", "rows");
    assertRecordedArray(runForJson(cluster, "index query by_year eu"), "by_year.json", "rows");
    runForJson(cluster, "delete devices/eu/1");
    runForJson(cluster, "verify");
  }

  private void assertRecordedArray(JsonNode result, String fileName, String member)
      throws IOException {
    assertThat(result.get(member))
        .isNotEmpty()
        .containsExactlyElementsOf(readRecordedResult(fileName).get(member));
  }

  private JsonNode readRecordedResult(String fileName) throws IOException {
    return CommandRun.parseResult(Files.readString(directory.resolve(fileName)));
  }

  private static JsonNode runForJson(EmbeddedCluster cluster, String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments).waitForJson(0);
  }

  private void extractArchive(String version) throws IOException {
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/compatibility", version + ".zip"));
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve("." + entry);
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
      }
    }
  }
}
