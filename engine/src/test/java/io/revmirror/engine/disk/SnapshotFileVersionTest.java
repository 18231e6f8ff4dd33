package io.revmirror.engine.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SnapshotFileVersionTest {
  private static final Path PATH = Path.of("/backups/monday");

  @Test
  void fileThatRelease050CanRestoreHasVersion1() throws IOException {
    assertThat(writeAndReadVersion(IndexCatalog.EMPTY)).isEqualTo(1);
  }

  @Test
  void fileWithPrefixEntryHasVersion2() throws IOException {
    IndexCatalog catalog =
        IndexCatalog.EMPTY.withPrefixEntry(PrefixEntry.ofKeyspace(new byte[] {'a'}));

    assertThat(writeAndReadVersion(catalog)).isEqualTo(2);
  }

  private static int writeAndReadVersion(IndexCatalog catalog) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.createDirectories(PATH.getParent());
    SnapshotManifest manifest =
        new SnapshotManifest(new UUID(1, 2), 1, 0, 0, catalog, List.of(), new byte[0]);
    try (SnapshotFileWriter writer = SnapshotFileWriter.createUnlocked(disk, PATH)) {
      writer.commit(manifest);
    }
    try (SnapshotFile file = SnapshotFile.open(disk, PATH);
        DiskFile rawFile = disk.openForReading(PATH)) {
      assertThat(file.getManifest()).isEqualTo(manifest);
      return new ByteReader(rawFile.read(Integer.BYTES, Integer.BYTES)).readInt();
    }
  }
}
