package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.transfer.FileSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FileSinkTest {
  @Test
  void overlappingDownloadsKeepEachOthersFilesAndUnrelatedOnes() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    Path directory = Path.of("/backups");
    Path path = directory.resolve("monday");
    disk.createDirectories(directory);
    disk.openForWriting(directory.resolve("monday.tmp")).close();
    SnapshotManifest manifest;
    try (Engine engine = OffHeapEngine.createEmpty(1, 0);
        EngineView view = engine.openView();
        SnapshotWriter source = new SnapshotWriter(view, () -> false)) {
      assertThat(source.nextChunk()).isNull();
      manifest = source.finish(new UUID(1, 2), new byte[0]);
    }

    try (FileSink first = new FileSink(disk, path, manifest);
        FileSink _ = new FileSink(disk, path, manifest)) {
      first.finish();
    }

    try (SnapshotFile file = SnapshotFile.open(disk, path)) {
      assertThat(file.getManifest()).isEqualTo(manifest);
    }
    assertThat(disk.listNames(directory)).containsExactly("monday", "monday.tmp");
  }
}
