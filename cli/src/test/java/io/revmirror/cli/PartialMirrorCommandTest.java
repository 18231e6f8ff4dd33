package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The option {@code --keyspace} of {@code shell} and {@code watch}. */
class PartialMirrorCommandTest {
  @AutoClose private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
    List.of("a/1", "b/1", "c/1").forEach(key -> runCommand("put " + key + " {\"n\":1}", 0));
    runCommand("index create a_by_n --prefix a/ --field /n:integer", 0);
    runCommand("index create c_by_n --prefix c/ --field /n:integer", 0);
    runCommand("keyspace create a/ b/", 0);
  }

  @Test
  void shellReadsItsKeyspacesAndWritesAnyKey() throws IOException {
    try (MirrorShell shell =
        new MirrorShell(cluster.getEndpoints(), "--keyspace", "a/", "--keyspace", "b/")) {
      for (String line : List.of("get a/1", "scan b/", "index query a_by_n 1")) {
        assertThat(shell.runLine(line).get("rows")).as(line).hasSize(1);
      }
      assertThat(shell.runLine("index list --prefix a/").get("indexes")).hasSize(1);
      for (String line :
          List.of(
              "get c/1",
              "get c/absent",
              "scan ''",
              "index query c_by_n 1",
              "index list",
              "index create refused --prefix c/ --field /n:integer")) {
        assertThat(shell.runLine(line).path("error").asText()).as(line).isEqualTo("OUT_OF_SCOPE");
      }
      for (String line :
          List.of(
              "put c/2 {}",
              "delete c/1",
              "index create expiry --prefix b/ --field /at:instant --expire")) {
        assertThat(shell.runLine(line).has("revision")).as(line).isTrue();
      }
    }
    assertThat(runCommand("index list", 0).findValuesAsText("name"))
        .containsExactly("a_by_n", "c_by_n", "expiry");
    assertThat(runCommand("scan c/", 0).findValuesAsText("key")).containsExactly("c/2");
  }

  @Test
  void shellRefusesAnUnknownKeyspaceAndOneWithoutAMirror() {
    assertThat(runCommand("shell --mirror --keyspace c/", 1).get("error").asText())
        .isEqualTo("KEYSPACE_NOT_FOUND");
    assertThat(runCommand("shell --keyspace a/", 2).get("message").asText())
        .contains("--keyspace needs --mirror");
  }

  @Test
  void watchFollowsOnlyItsKeyspaces() {
    assertThat(runCommand("watch --keyspace b/ --after 1 --limit 1", 0).get("key").asText())
        .isEqualTo("b/1");
    assertThat(runCommand("watch c/ --keyspace b/", 1).get("error").asText())
        .isEqualTo("OUT_OF_SCOPE");
    assertThat(runCommand("watch --keyspace c/", 1).get("error").asText())
        .isEqualTo("KEYSPACE_NOT_FOUND");
  }

  private JsonNode runCommand(String words, int expectedExitCode) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words).waitForJson(expectedExitCode);
  }
}
