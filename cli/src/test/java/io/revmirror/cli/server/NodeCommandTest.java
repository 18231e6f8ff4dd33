package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NodeCommandTest {
  @Test
  void onlyTheServerTakesItsClusterIdFromTheFile(@TempDir Path directory) throws IOException {
    UUID clusterId = UUID.randomUUID();
    Path file =
        Files.writeString(
            directory.resolve("revmirror.toml"),
            """
            node-id = 1
            members = ["1=127.0.0.1:7400"]
            data-dir = "data"
            cluster-id = "%s"
            """
                .formatted(clusterId));
    String option = "--config=" + file;

    assertThat(CommandLine.populateCommand(new ServerCommand(), option).clusterId)
        .isEqualTo(clusterId);
    assertThat(CommandLine.populateCommand(new FormatCommand(), option).clusterId)
        .isNotEqualTo(clusterId);
  }
}
