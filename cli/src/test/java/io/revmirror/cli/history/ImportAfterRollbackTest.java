package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The store loses the commits of an import that is still running. */
class ImportAfterRollbackTest extends BackupFixture {
  @Test
  void importNamesNoResumeLine() throws Exception {
    backup.close();
    Path clusterDirectory = directory.resolve("cluster");
    Path oldDisk = copyDisk(clusterDirectory);
    Path pipe = directory.resolve("rows.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    CommandRun run = runCommand("import", pipe);

    try (Writer writer = Files.newBufferedWriter(pipe)) {
      for (int index = 0; index < 20_000; index++) {
        writer.write("{\"key\":\"rows/" + index + "\",\"value\":\"x\"}\n");
      }
      writer.flush();
      await().atMost(TIMEOUT).until(() -> readRows().size() > 10_000);
      restoreDisk(oldDisk, clusterDirectory);
      reconnectClient();
      writer.write("{\"key\":\"last\",\"value\":\"x\"}\n");
    }

    assertThat(run.waitForJson(1).toString())
        .contains("HISTORY_MISMATCH", "repeat the import without --from-line")
        .doesNotContain("resume with");
    assertThat(readRows()).isEmpty();
  }
}
