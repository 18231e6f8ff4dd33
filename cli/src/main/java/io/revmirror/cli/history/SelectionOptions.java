package io.revmirror.cli.history;

import io.revmirror.cli.command.UsageException;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.engine.model.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select changes in a continuous backup. */
final class SelectionOptions {
  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIR",
      description = "The directory of `backup --continuous`.")
  Path directory;

  @Option(
      names = "--from-revision",
      paramLabel = "REVISION",
      description = "The first commit to select.")
  @Nullable Long firstRevision;

  @Option(
      names = "--to-revision",
      paramLabel = "REVISION",
      description = "The last commit to select.")
  @Nullable Long lastRevision;

  @Option(
      names = "--from-time",
      paramLabel = "TIME",
      description = "The earliest commit time to select, such as 2027-01-08T09:30:00Z.")
  @Nullable OffsetDateTime startTime;

  @Option(
      names = "--to-time",
      paramLabel = "TIME",
      description = "The latest commit time to select.")
  @Nullable OffsetDateTime endTime;

  @Option(names = "--prefix", description = "Select only the keys that start with this.")
  String prefix = "";

  @Option(
      names = "--identity",
      paramLabel = "NAME",
      description = "Select only the commits of this certificate name.")
  @Nullable String identity;

  @Option(
      names = "--with-reason",
      paramLabel = "TEXT",
      description = "Select only the commits that recorded exactly this reason.")
  @Nullable String reason;

  boolean hasBothBounds() {
    return (firstRevision != null || startTime != null)
        && (lastRevision != null || endTime != null);
  }

  ChangeSelection createSelection(BackupArchive archive) throws IOException {
    if (firstRevision != null && lastRevision != null && lastRevision < firstRevision) {
      throw new UsageException(
          "--to-revision %d is below --from-revision %d".formatted(lastRevision, firstRevision));
    }
    ChangeSelection selection =
        ChangeSelection.ALL
            .withKeyPrefix(Keys.fromString(prefix))
            .withIdentity(identity)
            .withReason(reason)
            .withTimeRange(
                startTime == null ? null : startTime.toInstant(),
                endTime == null ? null : endTime.toInstant());
    if (firstRevision != null) {
      selection = selection.withFirstRevision(firstRevision);
    }
    if (lastRevision != null) {
      selection = selection.withLastRevision(lastRevision);
    }
    return archive.addRevisionBounds(selection);
  }
}
