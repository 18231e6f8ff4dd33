package io.revmirror.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.Main;
import io.revmirror.cli.command.Json;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.model.Limits;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataCommandsTest {
  private static final int LARGE_SCAN_ROW_COUNT = 20_000;

  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void prefixDeletionPreviewsUnlessConfirmed() {
    List.of("a", "a/1", "a/2", "a0").forEach(key -> runForJson("put " + key + " x"));
    assertThat(runForJson("delete --prefix a/"))
        .hasToString(
            "{\"revision\":5,\"deleted_count\":0,\"matched_count\":2,\"first_keys\":[\"a/1\",\"a/2\"]}");
    assertThat(
            CommandRun.startWithJson(cluster.getEndpoints(), "delete --yes", "--prefix", "")
                .waitForJson(2)
                .toString())
        .contains("must not be empty");
    assertThat(runForJson("delete --prefix a/ --yes"))
        .hasToString("{\"revision\":6,\"deleted_count\":2}");
    assertThat(runForKeys("scan a")).containsExactly("a", "a0");
  }

  @Test
  void deletesReportTheirCountsAndSayThatNothingMatched() throws IOException {
    List.of("a", "b").forEach(key -> runForJson("put " + key + " x"));
    assertThat(runForJson("delete a").get("deleted_count")).hasToString("1");
    assertThat(runForJson("delete a").get("deleted_count")).hasToString("0");
    assertThat(CommandRun.start(cluster.getEndpoints(), "delete", "a").waitForOutput())
        .startsWith("NOTHING DELETED: no key is 'a' at revision 6");
    assertThat(
            CommandRun.start(cluster.getEndpoints(), "delete", "--prefix=a", "--yes")
                .waitForOutput())
        .startsWith("NOTHING DELETED: no key starts with 'a' at revision 7");
    Path file =
        Files.writeString(
            directory.resolve("txn.json"),
            """
            {"writes": [{"op": "delete", "key": "a"}, {"op": "delete", "key": "b"}]}""");
    assertThat(runForJson("txn", file).get("deleted_count")).hasToString("1");
  }

  @Test
  void syntaxErrorNamesAnInvisibleCharacter() throws IOException {
    Path file = Files.writeString(directory.resolve("pasted.json"), "{\n \"writes\":\u00a0[]}");
    assertThat(CommandRun.start(cluster.getEndpoints(), "txn", file).waitForError())
        .contains("line 2", "the line contains a NO-BREAK SPACE");
  }

  @Test
  void writesAndReadsRows() {
    assertThat(runForJson("put a/1 @Zürich").get("revision").asLong()).isEqualTo(2);
    runForJson("put a/2", "line\nbreak");
    runForJson("put b -5");

    assertThat(runForJson("get a/1"))
        .hasToString(
            """
        {"revision":4,"rows":[{"key":"a/1","value":"@Zürich","mod_revision":2,"create_revision":2,"version":1}]}\
        """);
    assertThat(CommandRun.start(cluster.getEndpoints(), "scan", "a/").waitForOutput())
        .isEqualTo("a/1\t@Zürich\na/2\tline\\x0abreak\n(2 rows at revision 4)\n");
    assertThat(runForKeys("scan a/ --reverse --limit 1")).containsExactly("a/2");
    assertThat(runForKeys("scan a/ --from a/1 --to a/2")).containsExactly("a/1");
    assertThat(runForJson("scan a/ --keys-only --limit 1").get("rows"))
        .hasToString("[{\"key\":\"a/1\"}]");
    assertThat(runForJson("scan a/ --count").get("count").asLong()).isEqualTo(2);
    assertThat(runForJson("delete a/1").get("revision").asLong()).isEqualTo(5);
    assertThat(runForKeys("get a/1")).isEmpty();
  }

  @Test
  void printsBinaryValuesInBase64() throws IOException {
    runForJson(
        "put key", "--value-file", Files.write(directory.resolve("value"), new byte[] {0, -1}));
    assertThat(runForJson("get key").at("/rows/0/value_base64").asText()).isEqualTo("AP8=");
  }

  @Test
  void createsQueriesAndDropsAnIndex() {
    runForJson("put d/eu/1 {\"year\":2024}");
    runForJson("index create by_year --prefix d/ --field key:0 --field /year:integer --unique");
    runForJson("put d/eu/2 {\"year\":999}");

    assertThat(runForKeys("index query by_year eu")).containsExactly("d/eu/2", "d/eu/1");
    assertThat(runForKeys("index query by_year eu 999")).containsExactly("d/eu/2");
    assertThat(runForKeys("index query by_year eu --from 1000")).containsExactly("d/eu/1");
    assertThat(runForError(1, "put d/eu/3 {\"year\":999}")).startsWith("UNIQUE_VIOLATION");
    assertThat(runForError(1, "put d/eu/3 {")).contains("INVALID_VALUE", "d/eu/3", "by_year");
    assertThat(runForError(1, "index query by_year eu soon")).contains("'soon'", "/year:integer");
    assertThat(runForJson("index list").at("/indexes/0/state").asText()).isEqualTo("ready");
    assertThat(runForJson("index list").at("/indexes/0/entry_count").asLong()).isEqualTo(2);
    runForJson("index drop by_year");
    assertThat(runForError(1, "index query by_year eu")).startsWith("INDEX_NOT_FOUND");
  }

  @Test
  void indexCreationSaysWhenNoRowMatched() {
    runForJson("put d/1 {\"owner\":\"acme\"}");
    assertThat(createIndex("matching", "d/", "/owner"))
        .contains("1 entries for 1 rows")
        .doesNotContain("no row matched");
    assertThat(createIndex("wrong_field", "d/", "/Owner"))
        .contains("0 entries for 1 rows", "no row matched: none has a value at /Owner");
    assertThat(createIndex("wrong_prefix", "D/", "/owner"))
        .contains("no row matched: no key starts with 'D/'");
    assertThat(runForJson("status").get("indexes").findValuesAsText("entry_count"))
        .containsExactly("1", "0", "0");
  }

  private String createIndex(String name, String prefix, String field) {
    return CommandRun.start(
            cluster.getEndpoints(), "index", "create", name, "--prefix", prefix, "--field", field)
        .waitForOutput();
  }

  @Test
  void updatesMembersOfARow() throws IOException {
    runForJson("patch g", "{\"state\": \"open\", \"users\": [\"ann\", 1.50], \"old\": 1}");
    Path file =
        writeFile(
            """
        {"guards": [{"op": "value", "key": "g", "field": "/state", "equals": "open"},
                    {"op": "value", "key": "g", "field": "/missing", "equals": null}],
         "writes": [{"op": "patch", "key": "g", "value": {"state": "closed", "old": null}},
                    {"op": "add_to_set", "key": "g", "field": "/users", "value": {"id": 7}},
                    {"op": "remove_from_set", "key": "g", "field": "/users", "value": 1.5}]}
        """);

    runForJson("txn", file);
    assertThat(runForError(1, "txn", file)).startsWith("GUARD_FAILED");
    assertThat(runForError(1, "patch g {")).startsWith("INVALID_VALUE");
    assertThat(runForJson("get g").findValuesAsText("value"))
        .containsExactly("{\"state\":\"closed\",\"users\":[\"ann\",{\"id\":7}]}");
    // Without this refusal, a misspelled guard would require null.
    Path incomplete =
        writeFile("{\"guards\": [{\"op\": \"value\", \"key\": \"g\", \"field\": \"/missing\"}]}");
    assertThat(runForError(1, "txn", incomplete)).contains("equals");
  }

  @Test
  void commitsATransactionFileOnlyWhileItsGuardsHold() throws IOException {
    runForJson("put old value");
    runForJson("index create by_owner --prefix d/ --field /owner");
    Path file =
        writeFile(
            """
        {"guards": [{"op": "mod_revision", "key": "old", "equals": 2},
                    {"op": "absent", "key": "d/1"},
                    {"op": "count_at_most", "index": "by_owner", "values": ["acme"], "count": 1},
                    {"op": "count_at_least", "index": "by_owner", "values": ["acme"], "count": 1}],
         "writes": [{"op": "put", "key": "d/1", "value": {"owner": "acme", "price": 1.50}},
                    {"op": "delete", "key": "old"},
                    {"op": "increment", "key": "totals", "field": "/moves", "by": 1}]}
        """);

    runForJson("txn", file);
    assertThat(runForError(1, "txn", file)).startsWith("GUARD_FAILED");
    assertThat(runForJson("scan", "").findValuesAsText("value"))
        .containsExactly("{\"owner\":\"acme\",\"price\":1.50}", "{\"moves\":1}");
  }

  @Test
  void waitPropagationAcceptsOnlyCommittedRevisions() {
    runForJson("put key value");
    assertThat(runForJson("wait-propagation 2")).hasToString("{\"revision\":2}");
    assertThat(runForError(1, "wait-propagation 0")).contains("INVALID_REQUEST", "at least 1");
    assertThat(runForError(1, "wait-propagation 1000000000")).startsWith("FUTURE_REVISION");
  }

  @Test
  void invalidInputNamesItsCauseAndChangesNothing() throws IOException {
    assertThat(runForError(2, "put key -hello")).contains("INVALID_REQUEST", "-hello");
    assertThat(runForError(2, "put key \uFFFD")).contains("argument 3 is not UTF-8");
    assertThat(runForError(1, "put", "", "value")).startsWith("INVALID_KEY");
    assertThat(runForError(1, "put", "k".repeat(Limits.MAX_KEY_BYTES + 1), "value"))
        .startsWith("KEY_TOO_LARGE");
    assertThat(runForError(1, "put key", "v".repeat(Limits.MAX_VALUE_BYTES + 1)))
        .startsWith("VALUE_TOO_LARGE");
    assertThat(runForError(1, "resolve 17")).contains("INVALID_REQUEST", "'17'");
    assertThat(runForError(1, "txn", directory)).endsWith("is a directory");
    assertThat(runForError(1, "txn", writeFile(""))).endsWith("is empty");
    assertThat(runForError(1, "txn", writeFile("{\"guard\": []}")))
        .contains("at guard: unknown name");
    assertThat(
            runForError(1, "txn", writeFile("{\"writes\": [{\"op\": \"put\", \"key\": \"a\"}]}")))
        .contains("line 1, at writes.0.value");

    assertThat(runForJson("scan", "")).hasToString("{\"revision\":1,\"rows\":[]}");
  }

  @Test
  void scanThatFailsMidwayPrintsOneObjectWithTheError() throws IOException {
    StringWriter output = new StringWriter();
    runFailingScan(
        new PrintWriter(output) {
          @Override
          public void flush() {
            cluster.close();
          }
        });

    JsonNode result = Json.MAPPER.readTree(output.toString());
    assertThat(result.get("rows").size()).isBetween(1, LARGE_SCAN_ROW_COUNT - 1);
    assertThat(result.get("error").asText()).isEqualTo("VIEW_EXPIRED");
  }

  @Test
  void scanStopsWhenItsOutputFails() throws IOException {
    StringWriter output = new StringWriter();
    runFailingScan(
        new PrintWriter(output) {
          @Override
          public boolean checkError() {
            return true;
          }
        });

    assertThat(Json.MAPPER.readTree(output.toString()).get("rows").size())
        .isLessThan(LARGE_SCAN_ROW_COUNT / 10);
  }

  @Test
  void transactionHelpShowsEveryOperation() {
    String help = CommandRun.start(cluster.getEndpoints(), "txn", "--help").waitForOutput();

    assertThat(List.of(TransactionFile.Guard.class, TransactionFile.Write.class))
        .flatMap(type -> List.of(type.getAnnotation(JsonSubTypes.class).value()))
        .allSatisfy(subtype -> assertThat(help).contains("\"op\": \"" + subtype.name() + "\""));
  }

  @Test
  void tlsDirectoryWithoutCertificatesIsRefusedWithTheExpectedFiles() {
    assertThat(runForError(1, "get a", "--tls-dir=" + directory))
        .contains("ca.pem: no such file", "holds ca.pem, cert.pem and key.pem");
  }

  private void runFailingScan(PrintWriter output) {
    try (StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
        BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < LARGE_SCAN_ROW_COUNT; index++) {
        writer.put(Table.RAW, "key" + index, new byte[200]);
      }
    }
    String[] arguments = {
      "scan", "key", "--json", "--endpoints=" + cluster.getEndpoints().getFirst()
    };
    assertThat(Main.runCommand(output, new PrintWriter(new StringWriter()), arguments))
        .isEqualTo(1);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("transaction.json"), content);
  }

  private List<String> runForKeys(String words) {
    return runForJson(words).get("rows").findValuesAsText("key");
  }

  private JsonNode runForJson(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments).waitForJson(0);
  }

  private String runForError(int expectedExitCode, String words, Object... arguments) {
    JsonNode result =
        CommandRun.startWithJson(cluster.getEndpoints(), words, arguments)
            .waitForJson(expectedExitCode);
    return result.get("error").asText() + ": " + result.get("message").asText();
  }
}
