package io.revmirror.cli.command;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A new file that appears only once it is complete and synced, and never replaces another. */
public final class OutputFile implements Closeable {
  private final Disk disk = new LocalDisk();
  private final Path path;
  private final Path directory;
  private final Path temporaryPath;
  private final Runnable cleanupAction = this::deleteTemporaryFiles;

  /** Fails if {@code path} exists, or its directory does not. */
  public OutputFile(Path path) throws IOException {
    if (Files.exists(path)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    this.path = path;
    directory = requireNonNull(path.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    temporaryPath = SnapshotFileWriter.generateTemporaryPath(path);
    ShutdownDelay.addCleanupAction(cleanupAction);
    ShutdownDelay.runAtomically(() -> disk.openForWriting(temporaryPath)).close();
  }

  /** Returns the empty file that the caller writes or replaces. */
  public Path getTemporaryPath() {
    return temporaryPath;
  }

  /** Makes the content durable under its final name, or fails if that name exists by now. */
  public void commit() throws IOException {
    try (DiskFile file = disk.openForReading(temporaryPath)) {
      file.sync();
    }
    ShutdownDelay.beginCompletion();
    try {
      Files.createLink(path, temporaryPath);
    } catch (IOException | UnsupportedOperationException _) {
      // For file systems without links. It refuses an existing path too, but not atomically.
      Files.move(temporaryPath, path);
    }
    disk.delete(temporaryPath);
    disk.syncDirectory(directory);
  }

  @Override
  public void close() {
    deleteTemporaryFiles();
    ShutdownDelay.removeCleanupAction(cleanupAction);
  }

  /** A writer that replaces {@code temporaryPath} derives its own temporary name from it. */
  private void deleteTemporaryFiles() {
    try {
      for (String name : disk.listNames(directory)) {
        if (name.startsWith(temporaryPath.getFileName().toString())) {
          disk.delete(directory.resolve(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
