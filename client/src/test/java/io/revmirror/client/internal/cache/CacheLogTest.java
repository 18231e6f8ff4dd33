package io.revmirror.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheLogTest {
  private final Disk disk = new LocalDisk();

  /** A crash can leave the log of a new scope beside the snapshot of the previous one. */
  @Test
  void replaysOnlyTheSegmentsOfItsScope(@TempDir Path directory) throws IOException {
    byte[] scope = {1};
    try (CacheLog log = new CacheLog(disk, directory, scope)) {
      log.startSegment(1);
      log.appendBlock(
          List.of(
              new ChangeBatchBuilder(1, 0)
                  .beginCommit(TransactionId.NONE)
                  .deleteRow(scope)
                  .endCommit()
                  .build()));
    }

    assertThat(replayLog(directory, new byte[] {2})).isEqualTo(1);
    assertThat(replayLog(directory, new byte[0])).isEqualTo(1);
    assertThat(replayLog(directory, scope)).isEqualTo(2);
  }

  private long replayLog(Path directory, byte[] encodedScope) throws IOException {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      new CacheLog(disk, directory, encodedScope).replayBatches(engine, () -> {});
      return engine.getRevision();
    }
  }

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
