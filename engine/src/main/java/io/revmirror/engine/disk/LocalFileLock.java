package io.revmirror.engine.disk;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * An exclusive lock on a file, among processes and within this one.
 *
 * <p>POSIX releases the lock of a process when it closes any descriptor of the file. So a file that
 * this process has locked must never be opened again, not even to find out that it is locked.
 */
final class LocalFileLock implements Closeable {
  private static final Set<Path> LOCKED_PATHS = new HashSet<>();

  private final Path realPath;
  private final FileChannel channel;

  private LocalFileLock(Path realPath, FileChannel channel) {
    this.realPath = realPath;
    this.channel = channel;
  }

  static LocalFileLock acquire(Path path) throws IOException {
    Path realPath =
        requireNonNull(path.toAbsolutePath().getParent()).toRealPath().resolve(path.getFileName());
    synchronized (LOCKED_PATHS) {
      if (LOCKED_PATHS.contains(realPath)) {
        throw new IOException(path + " is already locked by this process");
      }
      FileChannel channel = LocalDisk.openWritableChannel(path);
      try {
        if (channel.tryLock() == null) {
          throw new IOException(path + " is locked by another process");
        }
      } catch (IOException e) {
        channel.close();
        throw e;
      }
      LOCKED_PATHS.add(realPath);
      return new LocalFileLock(realPath, channel);
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (LOCKED_PATHS) {
      if (channel.isOpen()) {
        LOCKED_PATHS.remove(realPath);
        channel.close();
      }
    }
  }
}
