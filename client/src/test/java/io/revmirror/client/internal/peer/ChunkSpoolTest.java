package io.revmirror.client.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkSpoolTest {
  @Test
  void dropsAChunkThatArrivesAfterTheClose(@TempDir Path directory) throws IOException {
    SnapshotManifest manifest =
        new SnapshotManifest(new UUID(1, 2), 2, 3, 4, IndexCatalog.EMPTY, List.of(), new byte[0]);
    ChunkSpool spool = new ChunkSpool(new LocalDisk(), directory.resolve("spool"), manifest);
    spool.writeChunk(0, new byte[1]);
    spool.close();

    spool.writeChunk(1, new byte[1]);

    assertThat(spool.hasChunk(0)).isTrue();
    assertThat(spool.hasChunk(1)).isFalse();
  }
}
