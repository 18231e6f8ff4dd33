package io.revmirror.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheLogTest {
  private final Disk disk = new LocalDisk();

  @Test
  void nextSegmentCreatesAndLocksADeletedDirectory(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("cache");
    try (CacheLog log = new CacheLog(disk, directory, new byte[0])) {
      log.startSegment(1);
      for (String name : disk.listNames(directory)) {
        disk.delete(directory.resolve(name));
      }
      disk.delete(directory);

      log.startSegment(2);

      assertThat(disk.listNames(directory))
          .containsExactly("mirror-0000000000000002.log", "mirror.lock");
      assertThatIOException().isThrownBy(() -> disk.acquireLock(directory.resolve("mirror.lock")));
    }
  }
}
