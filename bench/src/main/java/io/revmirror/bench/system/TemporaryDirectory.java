package io.revmirror.bench.system;

import io.revmirror.cli.cluster.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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
  public void close() {
    FileTrees.deleteTree(path);
  }
}
