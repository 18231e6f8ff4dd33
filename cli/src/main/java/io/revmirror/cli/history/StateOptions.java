package io.revmirror.cli.history;

import io.revmirror.cli.command.UsageException;
import io.revmirror.client.history.ArchivedState;
import io.revmirror.client.history.BackupArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select one state of a continuous backup. */
public final class StateOptions {
  @Option(
      names = "--revision",
      paramLabel = "REVISION",
      description = "The revision to take from a continuous backup. Default: its last.")
  @Nullable Long revision;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "The time to take from a continuous backup, such as 2027-01-08T09:30:00Z.")
  @Nullable OffsetDateTime time;

  public void requireUnset() {
    if (revision != null || time != null) {
      throw new UsageException("--revision and --time need the directory of a continuous backup");
    }
  }

  public ArchivedState loadState(Path directory) throws IOException {
    if (revision != null && time != null) {
      throw new UsageException("pass either --revision or --time");
    }
    BackupArchive archive = BackupArchive.open(directory);
    return archive.loadState(
        time != null
            ? archive.findRevisionAt(time.toInstant())
            : Objects.requireNonNullElse(revision, archive.getLastRevision()));
  }
}
