package io.revmirror.engine.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The file-system operations that the store and mirrors use. All methods block and are thread-safe.
 *
 * <p>Durability follows POSIX: file content survives a power loss only after {@link DiskFile#sync},
 * and a creation, rename or deletion only after {@link #syncDirectory} on the parent directory.
 */
public interface Disk {
  /** Opens an existing file for reading. The handle stays readable after the file is deleted. */
  DiskFile openForReading(Path path) throws IOException;

  /** Opens a file for reading and writing, creating it if absent. Existing content is kept. */
  DiskFile openForWriting(Path path) throws IOException;

  /** Returns whether a file or directory exists at {@code path}. */
  boolean exists(Path path) throws IOException;

  /**
   * Returns a value that a file keeps across renames and reboots while nothing writes it, and that
   * a copy of it lacks, unless the whole device is copied.
   */
  String getFileId(Path file) throws IOException;

  /** Returns the free space of the file system of {@code directory}, or 0 if it is unknown. */
  long getUsableBytes(Path directory);

  /** Returns the names of the entries of {@code directory} in ascending order. */
  List<String> listNames(Path directory) throws IOException;

  /** Creates {@code directory} and its missing parents durably. */
  void createDirectories(Path directory) throws IOException;

  /** Renames a file atomically within one file system, replacing {@code target} if it exists. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes a file if it exists. */
  void delete(Path path) throws IOException;

  /** Makes all earlier creations, renames and deletions in {@code directory} durable. */
  void syncDirectory(Path directory) throws IOException;

  /**
   * Takes an exclusive lock that lasts until it is closed or the process ends.
   *
   * @throws IOException if the lock at {@code path} is already held
   */
  Closeable acquireLock(Path path) throws IOException;
}
