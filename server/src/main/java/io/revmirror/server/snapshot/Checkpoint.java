package io.revmirror.server.snapshot;

import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.ChunkLayout;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.nio.file.Path;

/**
 * An open, durable checkpoint file that includes the log up to {@code logIndex}.
 *
 * @param manifest names the present cluster, also if a predecessor wrote the file
 */
record Checkpoint(
    Path path, SnapshotFile file, SnapshotManifest manifest, long logIndex, ChunkLayout layout) {
  Checkpoint(Path path, SnapshotFile file, SnapshotManifest manifest, long logIndex) {
    this(path, file, manifest, logIndex, new ChunkLayout(manifest));
  }

  SnapshotManifest getManifest() {
    return manifest;
  }
}
