package io.revmirror.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminCommandsTest {
  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory.resolve("original"), 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void statusListsRolesAndUnreachableNodes() throws IOException {
    long revision = runForJson("put key value").get("revision").asLong();
    assertThat(runForJson("compact").get("revision").asLong()).isEqualTo(revision);
    assertThat(runForJson("verify").findValuesAsText("row_count")).containsExactly("1", "1", "1");
    cluster.stopNode(3);
    cluster.waitUntilReady();

    JsonNode nodes = runForJson("status").get("nodes");
    assertThat(nodes.findValuesAsText("id")).containsExactly("1", "2", "3");
    assertThat(nodes.findValuesAsText("role"))
        .containsExactlyInAnyOrder("leader", "follower", "unreachable")
        .endsWith("unreachable");
    assertThat(nodes.get(0).get("revision").asLong()).isEqualTo(revision);
    assertThat(CommandRun.start(cluster.getEndpoints(), "status").waitForOutput())
        .contains("every member is upgraded")
        .containsPattern("\n3 +127.0.0.1:\\d+ +unreachable +no\n");
    assertThat(runForError("safe-to-stop 1")).isEqualTo("NOT_READY");
    assertThat(runForError("ready --timeout 0")).isEqualTo("NOT_READY");
    assertThat(runForError("recover --absent 3 --yes")).isEqualTo("PRECONDITION_FAILED");
    assertThat(
            CommandRun.startWithJson(cluster.getEndpoints(), "vouch --absent 3")
                .waitForJson(2)
                .toString())
        .contains("`revmirror recover --absent 3`");

    cluster.close();
    assertThat(runForError("status")).isEqualTo("UNAVAILABLE");
  }

  @Test
  void backupAndCompactReportWhyTheCheckpointIsMissing() throws IOException {
    // A checkpoint cannot be renamed to the path of a non-empty directory.
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      for (int fileNumber = 1; fileNumber <= 200; fileNumber++) {
        Path path =
            cluster
                .getDataDirectory(nodeId)
                .resolve(DataDirectory.CHECKPOINT_PREFIX + "%012d".formatted(fileNumber));
        if (!Files.exists(path)) {
          Files.createDirectories(path.resolve("entry"));
        }
      }
    }
    runForJson("put key value");

    for (String words : List.of("compact", "backup " + directory.resolve("backup"))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(
                          CommandRun.startWithJson(cluster.getEndpoints(), words + " --timeout 1")
                              .waitForJson(1)
                              .get("message")
                              .asText())
                      .contains("checkpoints failed"));
    }
  }

  @Test
  void additionOfAReplicaReportsThatItsEndpointIsInAnotherCluster() throws IOException {
    try (EmbeddedCluster other = EmbeddedCluster.start(directory.resolve("other"), 1)) {
      Endpoint endpoint = other.getEndpoints().getFirst();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runForJson("status").get("cluster_upgraded").asBoolean());

      assertThat(
              CommandRun.start(cluster.getEndpoints(), "member", "add", 4, endpoint, "--replica")
                  .waitForOutput())
          .startsWith("added node 4 as a replica, but it is unreachable: ")
          .contains(other.getNode(1).getStatus().join().clusterId().toString());
    }
  }

  @Test
  void revokeReportsAnIdentityThatNoNodeHasSeen() throws IOException {
    Identity billing = new Identity("billing", Role.WRITER, List.of());
    int followerId = cluster.waitUntilReady() % 3 + 1;
    assertThat(cluster.getNode(followerId).getService().join().checkRevocation(billing)).isNull();

    assertThat(
            CommandRun.start(cluster.getEndpoints(), "identity", "revoke", "biling")
                .waitForOutput())
        .startsWith("UNKNOWN IDENTITY: revoked 'biling'");
    assertThat(runForJson("identity revoke billing").get("seen").asBoolean()).isTrue();
  }

  @Test
  void statusShowsTheLogOfANodeThatCannotApplyIt() throws IOException {
    int leaderId = cluster.waitUntilReady();
    cluster.stopNode(leaderId % 3 + 1); // A commit now needs the leader's disk.
    long revision = runForJson("put key value").get("revision").asLong();
    cluster.close();
    cluster.startNode(leaderId).getService().join();

    JsonNode node = runForJson("status").get("nodes").get(leaderId - 1);
    assertThat(node.get("revision").asLong()).isEqualTo(revision);
    assertThat(node.get("applied_revision").asLong()).isEqualTo(1);
    assertThat(CommandRun.start(cluster.getEndpoints(), "status").waitForOutput())
        .containsPattern("\n" + leaderId + " +\\S+ +\\w+ +no +" + revision + " ")
        .contains("revision " + revision + "; it has applied revision 1");
  }

  @Test
  void changesMembersAndTheLeader() throws IOException {
    Endpoint endpoint = cluster.startNode(4).getEndpoint();
    assertThat(runForError("member replace 9 4 " + endpoint)).isEqualTo("PRECONDITION_FAILED");
    assertThat(
            CommandRun.startWithJson(cluster.getEndpoints(), "member remove 0")
                .waitForJson(2)
                .get("error")
                .asText())
        .isEqualTo("INVALID_REQUEST");
    runForJson("member add 4 --learner " + endpoint);
    runForJson("ready");
    assertThat(runForJson("status").at("/nodes/3/role").asText()).isEqualTo("learner");

    runForJson("member replace 1 4 " + endpoint);
    runForJson("transfer-leadership 4");
    runForJson("member remove 2");
    JsonNode status = runForJson("status");
    assertThat(status.get("leader_id").asInt()).isEqualTo(4);
    assertThat(status.get("nodes").findValuesAsText("id")).containsExactly("3", "4");
  }

  @Test
  void restoresABackupToANewCluster() throws IOException {
    runForJson("put key saved");
    String backupFile = directory.resolve("backup").toString();
    JsonNode backup = runForJson("backup", backupFile);
    long lastRevision = runForJson("put key later").get("revision").asLong();
    assertThat(runForError("backup", backupFile)).isEqualTo("PRECONDITION_FAILED");
    cluster.close();

    assertThat(
            runForError(
                "restore --cluster-id " + backup.get("cluster_id").asText(),
                getRestoreArguments(1)))
        .isEqualTo("INVALID_REQUEST");
    String clusterId = runForJson("restore", getRestoreArguments(1)).get("cluster_id").asText();
    Object[] formatArguments = Arrays.stream(getRestoreArguments(2)).skip(1).toArray();
    assertThat(runForError("format --cluster-id " + clusterId, formatArguments))
        .isEqualTo("INVALID_REQUEST");
    runForJson("restore --cluster-id " + clusterId, getRestoreArguments(2));
    cluster = EmbeddedCluster.start(directory.resolve("restored"), 2);

    JsonNode result = runForJson("get key");
    assertThat(result.at("/rows/0/value").asText()).isEqualTo("saved");
    assertThat(result.get("revision").asLong()).isGreaterThan(lastRevision);
    assertThat(runForJson("status").get("cluster_id").asText()).isEqualTo(clusterId);
  }

  @Test
  void restoresAboveAGivenRevision() {
    runForJson("backup", directory.resolve("backup").toString());
    long usedRevision = 1L << 52;
    JsonNode result =
        runForJson("restore --above-revision " + usedRevision, getRestoreArguments(1));
    assertThat(result.get("revision").asLong()).isGreaterThan(usedRevision);
  }

  @Test
  void repeatsACompleteRestoreOnlyWithTheSameBackup() throws IOException {
    Path backupFile = directory.resolve("backup");
    runForJson("backup", backupFile.toString());
    runForJson("restore", getRestoreArguments(1));
    String clusterId = runForJson("restore", getRestoreArguments(1)).get("cluster_id").asText();
    runForJson("restore --cluster-id " + clusterId, getRestoreArguments(2));
    runForJson("restore --cluster-id " + clusterId, getRestoreArguments(2));

    Files.delete(backupFile);
    runForJson("put key later");
    runForJson("backup", backupFile.toString());
    runForError("restore", getRestoreArguments(1));

    cluster.close();
    cluster = EmbeddedCluster.start(directory.resolve("restored"), 2);
    assertThat(runForJson("status").get("cluster_id").asText()).isEqualTo(clusterId);
  }

  private Object[] getRestoreArguments(int nodeId) {
    return new Object[] {
      directory.resolve("backup").toString(),
      "--node-id=" + nodeId,
      "--members=1=127.0.0.1:7400,2=127.0.0.1:7401",
      "--data-dir=" + directory.resolve("restored/node-" + nodeId + "/data"),
      "--marker-dir=" + directory.resolve("restored/markers")
    };
  }

  private JsonNode runForJson(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments).waitForJson(0);
  }

  private String runForError(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments)
        .waitForJson(1)
        .get("error")
        .asText();
  }
}
