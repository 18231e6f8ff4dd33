package io.revmirror.cli.admin;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Save all rows and indexes at the current revision, while commits continue.")
final class BackupCommand extends AdminCommand {
  record Result(long revision, UUID clusterId, long fileBytes) {}

  @Parameters(paramLabel = "FILE", description = "The file to create. It must not exist.")
  Path backupFile;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 600;

  @Override
  void runWithClient(AdminClient admin) throws IOException {
    if (Files.exists(backupFile)) {
      throw new FileAlreadyExistsException(backupFile.toString());
    }
    Path directory = requireNonNull(backupFile.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    SnapshotManifest manifest = admin.backup(backupFile, toTimeout(timeoutSeconds)).join();
    Result result = new Result(manifest.revision(), manifest.clusterId(), Files.size(backupFile));
    printResult(
        result,
        "saved revision %d to %s (%d bytes)"
            .formatted(result.revision(), backupFile, result.fileBytes()));
  }
}
