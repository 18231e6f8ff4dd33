package io.revmirror.cli.admin;

import io.revmirror.cli.command.Invocation;
import io.revmirror.cli.command.OutputFile;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Save all rows and indexes at the current revision, while commits continue.",
      "With --continuous, also save every later commit, until the command is stopped."
    })
final class BackupCommand extends AdminCommand {
  private static final Pattern DURATION = Pattern.compile("[0-9]{1,9}[smhd]");

  record Result(long revision, UUID clusterId, long fileBytes) {}

  record ContinuousResult(long revision, List<HistoryGap> gaps) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "The file to create. It must not exist.")
  @Nullable Path backupFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to retry for FILE. A running download is not interrupted. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 600;

  @Option(
      names = "--continuous",
      paramLabel = "DIR",
      description = "The directory to create or to continue, in place of FILE.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--snapshot-interval",
      paramLabel = "DURATION",
      description =
          "The time between snapshots in DIR, such as 30m. Default: as in the previous run, or 1h.")
  @Nullable String snapshotInterval;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "How long DIR keeps history. Default: as in the previous run, or 7d.")
  @Nullable String retention;

  @Override
  void runWithClient(AdminClient admin) throws IOException {
    if (backupDirectory != null && backupFile == null) {
      saveContinuously(backupDirectory);
    } else if (backupFile == null || backupDirectory != null) {
      throw new UsageException("backup needs either FILE or --continuous DIR");
    } else if (snapshotInterval != null || retention != null) {
      throw new UsageException("--snapshot-interval and --retention need --continuous");
    } else {
      saveFile(admin, backupFile);
    }
  }

  private void saveFile(AdminClient admin, Path file) throws IOException {
    SnapshotManifest manifest;
    try (OutputFile output = new OutputFile(file)) {
      manifest =
          joinWithProgress(
              admin, admin.backup(output.getTemporaryPath(), toTimeout(timeoutSeconds)));
      output.commit();
    }
    Result result = new Result(manifest.revision(), manifest.clusterId(), Files.size(file));
    printResult(
        result,
        "saved revision %d to %s (%d bytes)"
            .formatted(result.revision(), file, result.fileBytes()));
  }

  private void saveContinuously(Path directory) throws IOException {
    // Rejects invalid options before the wait for a leader.
    applyScheduleOptions(BackupSchedule.DEFAULT);
    Invocation options = getInvocation();
    ContinuousBackup backup =
        ContinuousBackup.startWithStoredSchedule(
            options.getEndpoints(),
            options.getTlsConfig(),
            options.getExpectedClusterId(),
            directory,
            this::applyScheduleOptions);
    try (backup) {
      ShutdownDelay.beginDelay(getErrorOutput());
      getErrorOutput().println("saving the commits after revision " + backup.getSavedRevision());
      backup.getCompletion().get();
    } catch (InterruptedException | ExecutionException _) {
      // A signal ends the backup normally, and the next statement throws a failure.
    }
    backup.getCompletion().join();
    ContinuousResult result = new ContinuousResult(backup.getSavedRevision(), backup.listGaps());
    printResult(
        result,
        "saved up to revision %d in %s, with %d gaps"
            .formatted(result.revision(), directory, result.gaps().size()));
  }

  private BackupSchedule applyScheduleOptions(BackupSchedule stored) {
    return new BackupSchedule(
        parseDuration("--snapshot-interval", snapshotInterval, stored.snapshotInterval()),
        parseDuration("--retention", retention, stored.retention()));
  }

  private static Duration parseDuration(
      String optionName, @Nullable String text, Duration defaultValue) {
    if (text == null) {
      return defaultValue;
    }
    if (!DURATION.matcher(text).matches()) {
      throw new UsageException(optionName + " must be a number followed by s, m, h or d: " + text);
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
