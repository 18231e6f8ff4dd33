package io.revmirror.bench.system;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A new directory that is deleted, with its content, on close. */
public final class TemporaryDirectory implements Closeable {
  private final Path path;

  public TemporaryDirectory() throws IOException {
    path = Files.createTempDirectory("revmirror-bench-");
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
