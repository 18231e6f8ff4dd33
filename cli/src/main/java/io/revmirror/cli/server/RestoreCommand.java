package io.revmirror.cli.server;

import static java.util.Objects.requireNonNull;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.history.StateOptions;
import io.revmirror.client.history.ArchivedState;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.internal.history.BackupDirectory;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.BackupAttachment;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Formats the data directory of a founding member with the content of a backup. */
@Command(
    name = "restore",
    description = {
      "Format a data directory for a new cluster that starts from a backup.",
      "Run it on each founding node with the same file and revision: on the first without --cluster-id, on the others with the id that it printed."
    })
public final class RestoreCommand extends NodeCommand {
  private static final int MAX_DELETE_ATTEMPTS = 5;

  /** The header of metadata page 0 of etcd's database, and its magic number. */
  private static final String BBOLT_HEADER = "00000000000000000400000000000000" + "edda0ced";

  record Result(
      UUID clusterId,
      long backupRevision,
      long revision,
      @Nullable List<String> revokedIdentities) {}

  @Parameters(
      paramLabel = "FILE",
      description = "A file written by `backup`, or the directory of `backup --continuous`.")
  Path backupPath;

  @Mixin StateOptions stateOptions;

  @Option(
      names = "--cluster-id",
      paramLabel = "UUID",
      description =
          "The id that restoring the first node printed. Never reuse one from an earlier restore.")
  @Nullable UUID clusterId;

  @Option(
      names = "--above-revision",
      paramLabel = "REVISION",
      description =
          "On the first node: start above this revision even if the system clock is behind it.")
  @Nullable Long usedRevision;

  @Override
  protected void run() throws IOException {
    NodeConfig config = createNodeConfig();
    if (Files.isDirectory(backupPath)) {
      requireClockAfterArchive(backupPath);
      try (ArchivedState state = stateOptions.loadState(backupPath)) {
        restoreState(config, state);
      }
      return;
    }
    stateOptions.requireUnset();
    requireNoEtcdSnapshot();
    Path directory = requireNonNull(backupPath.toAbsolutePath().getParent());
    Matcher name = BackupDirectory.DATA_FILE_NAME.matcher(String.valueOf(backupPath.getFileName()));
    if (name.matches()
        && name.group(2).equals("snapshot")
        && isListedSnapshot(directory, name.group(1))) {
      requireClockAfterArchive(directory);
      // The catalog has the revocations that followed the snapshot.
      try (ArchivedState state =
          BackupArchive.open(directory).loadState(Long.parseLong(name.group(1)))) {
        restoreState(config, state);
      }
    } else {
      restoreFile(config, backupPath);
    }
  }

  /**
   * Returns whether a catalog in {@code directory} lists {@code backupPath}. It throws for any
   * other snapshot of the catalog's cluster, because either of the two may have the later
   * revocations.
   */
  private boolean isListedSnapshot(Path directory, String revisionInName) throws IOException {
    Disk disk = new LocalDisk();
    Catalog catalog = BackupDirectory.list(disk, directory).findCatalog().orElse(null);
    if (catalog == null) {
      return false;
    }
    long revision = Long.parseLong(revisionInName);
    boolean isNameListed =
        catalog.snapshots().stream().anyMatch(entry -> entry.revision() == revision);
    SnapshotManifest manifest;
    try {
      manifest = readManifest(disk, backupPath);
    } catch (IOException | MalformedDataException _) {
      return isNameListed; // An earlier snapshot and the segments substitute for a listed one.
    }
    if (!catalog.hasClusterId(manifest.clusterId())) {
      return false;
    }
    if (!isNameListed || manifest.revision() != revision) {
      throw new CommandException(
          ErrorCode.PRECONDITION_FAILED,
          "%s is a snapshot of revision %d that the catalog beside it does not list; restore the directory with --revision, or copy the file out of it to restore the file's own rows and revoked identities"
              .formatted(backupPath, manifest.revision()));
    }
    return true;
  }

  private void requireNoEtcdSnapshot() throws IOException {
    if (!Files.isRegularFile(backupPath) || !Files.isReadable(backupPath)) {
      return; // A catalog beside it may substitute for the file.
    }
    try (InputStream input = Files.newInputStream(backupPath)) {
      if (HexFormat.of()
          .formatHex(input.readNBytes(BBOLT_HEADER.length() / 2))
          .equals(BBOLT_HEADER)) {
        throw new CommandException(
            ErrorCode.INVALID_REQUEST,
            "%s is an etcd snapshot, not a Revmirror backup; restore it into etcd, and copy its keys to a Revmirror node's etcd port with `etcdctl make-mirror`"
                .formatted(backupPath));
      }
    }
  }

  private static SnapshotManifest readManifest(Disk disk, Path backupFile) throws IOException {
    try (SnapshotFile file = SnapshotFile.open(disk, backupFile)) {
      return file.getManifest();
    }
  }

  /** The directory may end after the state that is restored. */
  private void requireClockAfterArchive(Path directory) throws IOException {
    if (clusterId == null && usedRevision == null) {
      RestoredClusterId.requireCurrentClock(
          System.currentTimeMillis(), BackupArchive.open(directory).getLastRevision());
    }
  }

  private UUID generateId(SnapshotManifest backup) {
    long timeMillis = System.currentTimeMillis();
    return usedRevision == null
        ? RestoredClusterId.generateId(backup, timeMillis, new SecureRandom())
        : RestoredClusterId.generateIdAbove(backup, usedRevision, timeMillis, new SecureRandom());
  }

  private void restoreState(NodeConfig config, ArchivedState state) throws IOException {
    Path temporaryDirectory = ShutdownDelay.runAtomically(RestoreCommand::createTemporaryDirectory);
    Path snapshotFile = temporaryDirectory.resolve("snapshot");
    try {
      state.saveSnapshot(snapshotFile);
      restoreFile(config, snapshotFile);
    } finally {
      deleteTemporaryDirectory(temporaryDirectory);
    }
  }

  private static Path createTemporaryDirectory() throws IOException {
    Path directory = Files.createTempDirectory("revmirror-restore-");
    ShutdownDelay.addCleanupAction(() -> deleteTemporaryDirectory(directory));
    return directory;
  }

  /** After a signal, the command's threads may still create, rename or delete the snapshot. */
  private static void deleteTemporaryDirectory(Path directory) {
    for (int attempt = 1; Files.exists(directory); attempt++) {
      try {
        FileTrees.deleteTree(directory);
      } catch (UncheckedIOException e) {
        if (attempt == MAX_DELETE_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** A new cluster elects no leader while its nodes refuse one of the founding members. */
  private void requireUnrevokedNode(List<String> revokedNames) {
    Identity identity = readIdentity();
    if (identity != null
        && identity.role() == Role.NODE
        && identity.matchesAnyName(revokedNames::contains)) {
      throw new CommandException(
          ErrorCode.UNAUTHENTICATED,
          "identity '%s' of node %d is revoked in the backup; issue the node a certificate with another name, and repeat this command"
              .formatted(identity.name(), nodeId));
    }
  }

  private @Nullable Identity readIdentity() {
    try {
      TlsConfig tlsConfig = getTlsConfig();
      return tlsConfig == null ? null : CertificateIdentity.readIdentity(tlsConfig);
    } catch (CertificateException | IllegalArgumentException _) {
      return null; // The certificate may be installed after the restore.
    }
  }

  private void restoreFile(NodeConfig config, Path backupFile) throws IOException {
    Disk disk = new LocalDisk();
    SnapshotManifest backup = readManifest(disk, backupFile);
    RevokedIdentities revocations = BackupAttachment.decode(backup).revocations();
    if (revocations != null) {
      requireUnrevokedNode(revocations.names());
    }
    UUID restoredId = clusterId != null ? clusterId : generateId(backup);
    long revision = StoreNode.restore(config, disk, restoredId, backupFile);
    if (revocations == null) {
      getErrorOutput()
          .println(
              "warning: a backup from before 0.4.0 lacks the revoked identities; revoke them again before clients can connect");
    }
    printResult(
        new Result(
            restoredId,
            backup.revision(),
            revision,
            revocations == null ? null : revocations.names()),
        "restored revision %d as revision %d on node %d of the new cluster %s"
            .formatted(backup.revision(), revision, config.nodeId(), restoredId));
  }
}
