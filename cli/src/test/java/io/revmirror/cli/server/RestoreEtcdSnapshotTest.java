package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.CommandRun;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreEtcdSnapshotTest {
  /** The start of a file of {@code etcdctl snapshot save}. */
  private static final String SNAPSHOT_START = "00000000000000000400000000000000edda0ced02000000";

  @Test
  void restoreNamesAnEtcdSnapshot(@TempDir Path directory) throws IOException {
    Path file =
        Files.write(
            directory.resolve("snapshot.db"),
            Arrays.copyOf(HexFormat.of().parseHex(SNAPSHOT_START), 20_512));

    assertThat(
            CommandRun.start(
                    List.of(Endpoint.parse("127.0.0.1:7400")),
                    "restore",
                    file,
                    "--node-id=1",
                    "--members=1=127.0.0.1:7400",
                    "--data-dir=" + directory.resolve("data"),
                    "--marker-dir=" + directory.resolve("markers"))
                .waitForError())
        .contains("INVALID_REQUEST", "is an etcd snapshot", "make-mirror");
    assertThat(directory.resolve("data")).doesNotExist();
  }
}
