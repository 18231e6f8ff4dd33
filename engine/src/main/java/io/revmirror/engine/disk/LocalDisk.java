package io.revmirror.engine.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The operating system's file system. New files are accessible to their owner only. */
public final class LocalDisk implements Disk {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  @Override
  public DiskFile openForReading(Path path) throws IOException {
    return new LocalDiskFile(path, FileChannel.open(path, READ));
  }

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    return new LocalDiskFile(path, openWritableChannel(path));
  }

  @Override
  public boolean exists(Path path) {
    // Files.exists is also false on an I/O or permission error, which must not pass for absence.
    return !Files.notExists(path);
  }

  /** Device numbers change between boots, and inode numbers alone are reused. */
  @Override
  public String getFileId(Path file) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
    return attributes.get("ino") + "@" + attributes.get("creationTime");
  }

  @Override
  public long getUsableBytes(Path directory) {
    // Files.getFileStore would read the mount table on each call.
    return directory.toFile().getUsableSpace();
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path path) throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public Closeable acquireLock(Path path) throws IOException {
    return LocalFileLock.acquire(path);
  }

  static FileChannel openWritableChannel(Path path) throws IOException {
    return FileChannel.open(path, EnumSet.of(CREATE, READ, WRITE), OWNER_ONLY);
  }
}
