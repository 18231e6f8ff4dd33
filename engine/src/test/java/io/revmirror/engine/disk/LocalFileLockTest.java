package io.revmirror.engine.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileLockTest {
  private static final int LOCKED_EXIT_CODE = 3;

  /** Tries the lock from another process. */
  static final class LockProbe {
    private LockProbe() {}

    public static void main(String[] arguments) {
      try {
        new LocalDisk().acquireLock(Path.of(arguments[0])).close();
      } catch (IOException e) {
        System.exit(LOCKED_EXIT_CODE);
      }
    }
  }

  @Test
  void keepsTheLockAfterASecondAttemptInTheSameProcess(@TempDir Path directory) throws Exception {
    Disk disk = new LocalDisk();
    Path path = directory.resolve("lock");
    try (Closeable _ = disk.acquireLock(path)) {
      assertThatThrownBy(() -> disk.acquireLock(directory.resolve("./lock")))
          .hasMessageContaining("locked by this process");
      assertThat(runProbe(path)).isEqualTo(LOCKED_EXIT_CODE);
    }
    assertThat(runProbe(path)).isZero();
    disk.acquireLock(path).close();
  }

  private static int runProbe(Path path) throws IOException, InterruptedException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            LockProbe.class.getName(),
            path.toString())
        .start()
        .waitFor();
  }
}
