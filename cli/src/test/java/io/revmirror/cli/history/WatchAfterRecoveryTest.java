package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last revision of a watch is in the tail of a recovered log. */
class WatchAfterRecoveryTest extends BackupFixture {
  @Test
  void runningWatchesFailIfTheirCommitWasReplaced() throws IOException {
    backup.close();
    // With the marker, the node cannot notice the rollback, and reuses the revision.
    Path clusterDirectory = directory.resolve("cluster");
    Path initialCopy = copyDisk(clusterDirectory);
    assertThat(commitWrites("", "key=abandoned")).isEqualTo(2);
    Path abandonedCopy = copyDisk(cluster.getDataDirectory(1));
    restoreDisk(initialCopy, clusterDirectory);
    reconnectClient();
    List<CommandRun> watches = startWatchesAroundCommit();

    recoverAndCommit(abandonedCopy);

    for (CommandRun watch : watches) {
      assertThat(watch.waitForError()).contains("HISTORY_MISMATCH");
    }
  }

  @Test
  void runningWatchesAndBackupContinueIfNothingWasLost() throws IOException {
    List<CommandRun> watches = startWatchesAroundCommit();
    waitUntilSaved();

    long revision = recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));

    String newLines = "%d\tput\tkey\tseen\n%d\tput\tkey\tnew\n".formatted(revision - 1, revision);
    assertThat(watches)
        .map(CommandRun::waitForOutput)
        .containsExactly("2\tput\tkey\tseen\n" + newLines, newLines);
    assertThat(waitUntilSaved()).isEqualTo(revision);
  }

  @Test
  void newWatchStartsOnlyAfterAnUnambiguousRevision() throws IOException {
    long revision = commitWrites("", "key=tail");

    recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));

    assertThat(getErrorCode(runCommand("watch --limit=1 --after=" + revision)))
        .isEqualTo("HISTORY_MISMATCH");
    assertThat(runCommand("watch --limit=3 --after=" + (revision - 1)).waitForOutput())
        .contains("tail", "new");
  }

  /** Returns a watch that has printed revision 2, and one that has started after it. */
  private List<CommandRun> startWatchesAroundCommit() {
    CommandRun earlierWatch = startWatch(3);
    assertThat(commitWrites("", "key=seen")).isEqualTo(2);
    await().atMost(TIMEOUT).until(() -> earlierWatch.output().toString().contains("seen"));
    return List.of(earlierWatch, startWatch(2));
  }

  private CommandRun startWatch(int maxChangeCount) {
    CommandRun watch = CommandRun.start(cluster.getEndpoints(), "watch", "--limit", maxChangeCount);
    await().atMost(TIMEOUT).until(() -> watch.errorOutput().toString().contains("watching"));
    return watch;
  }
}
