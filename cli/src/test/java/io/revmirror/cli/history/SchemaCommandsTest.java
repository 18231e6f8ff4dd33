package io.revmirror.cli.history;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.EtcdCalls;
import io.revmirror.etcd.api.PutRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas through the commands, with every kind of writer, backup and recovery. */
class SchemaCommandsTest extends BackupFixture {
  private static final String DOCUMENT =
      """
      {"properties": {"role": {"enum": ["viewer", "admin"]}},
       "additionalProperties": false}
      """;
  private static final String VALID = "{\"role\":\"admin\"}";
  private static final String INVALID = "{\"rol\":\"admin\"}";
  private static final String VIOLATION = "member /rol breaks rule #/additionalProperties";

  @Test
  void setNamesTheInvalidRowsAndSucceedsOnceTheyAreCorrected() throws IOException {
    commitWrites("", "g/1=" + INVALID, "g/2=" + VALID, "g/3=text");
    Path file = writeFile("schema.json", "\uFEFF" + DOCUMENT.replace("\n", "\r\n"));

    assertThat(CommandRun.start(cluster.getEndpoints(), "schema", "set", "g/", file).waitForError())
        .hasLineCount(3)
        .containsSubsequence("key g/1 ", VIOLATION, "key g/3 ", "invalid JSON", "2 existing rows");
    assertThat(listSchemas().at("/0/state").asText()).isEqualTo("failed");

    commitWrites("", "g/1=" + VALID, "g/3");
    assertThat(runCommand("schema set g/", file).waitForJson(0).get("row_count").asInt())
        .isEqualTo(2);
    assertThat(listSchemas().at("/0/state").asText()).isEqualTo("in_force");
    assertWriteIsRejected();

    runCommand("schema drop g/").waitForJson(0);
    assertThat(listSchemas()).isEmpty();
    commitWrites("", "g/1=" + INVALID);
  }

  @Test
  void malformedFileIsRefusedWithItsCause() throws IOException {
    assertThat(getError("schema set g/", writeFile("comma.json", "{\n\"type\": \"object\",\n}")))
        .contains("comma.json, line 3");
    assertThat(getError("schema set g/", writeFile("typo.json", "{\"requierd\": []}")))
        .contains("'requierd' is not a keyword");
    Path utf16File = Files.writeString(directory.resolve("utf16.json"), DOCUMENT, UTF_16);
    assertThat(getError("schema set g/", utf16File)).contains("is not UTF-8");
    assertThat(listSchemas()).isEmpty();
  }

  @Test
  void importsAndEtcdWritesAreChecked() throws IOException {
    client.setSchema("g/", DOCUMENT);
    Path rows = writeFile("rows.jsonl", "{\"key\":\"g/1\",\"value\":" + INVALID + "}\n");
    PutRequest put =
        PutRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8("g/1"))
            .setValue(ByteString.copyFromUtf8(INVALID))
            .build();

    assertThat(getError("import", rows)).contains("key g/1 ", VIOLATION);
    assertThatThrownBy(() -> EtcdCalls.callNode(cluster.getNode(1), stub -> stub.put(put)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "key g/1 ", VIOLATION);
    assertThat(readRows()).isEmpty();
  }

  @Test
  void revertRestoresNoRowThatViolatesALaterSchema() {
    commitWrites("", "g/1=" + INVALID, "g/2=" + VALID);
    long revision = commitWrites("mistake", "g/1", "g/2");
    client.setSchema("g/", DOCUMENT);
    waitUntilSaved();

    CommandRun revert =
        applyWholePlan("revert --from-revision=%d --to-revision=%<d".formatted(revision));
    revert.exitCode().join();

    assertThat(revert.output().toString()).containsSubsequence("skipped_keys", "g/1", "REJECTED");
    assertThat(readRows()).containsOnlyKeys("g/2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "backup"})
  void restoreKeepsTheSchema(String source) throws IOException {
    waitForSnapshot(1);
    client.setSchema("g/", DOCUMENT);
    waitUntilSaved();
    runCommand("backup", directory.resolve("file")).waitForJson(0);

    restoreCluster(directory + "/" + source);

    assertWriteIsRejected();
  }

  @Test
  void recoveryKeepsTheSchema() throws IOException {
    client.setSchema("g/", DOCUMENT);
    commitWrites("", "g/2=" + VALID);

    recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));

    assertWriteIsRejected();
  }

  private void assertWriteIsRejected() {
    JsonNode error = runCommand("put g/1", INVALID).waitForJson(1);

    assertThat(error.get("error").asText()).isEqualTo("INVALID_VALUE");
    assertThat(error.get("message").asText()).contains("key g/1 ", VIOLATION);
  }

  private String getError(String words, Path file) {
    return runCommand(words, file).waitForJson(1).get("message").asText();
  }

  private JsonNode listSchemas() {
    return runCommand("schema list").waitForJson(0).get("schemas");
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
