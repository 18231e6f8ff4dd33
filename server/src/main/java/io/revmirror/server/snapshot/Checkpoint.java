package io.revmirror.server.snapshot;

import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.nio.file.Path;

/** An open, durable checkpoint file that includes the log up to {@code logIndex}. */
record Checkpoint(Path path, SnapshotFile file, long logIndex) {
  SnapshotManifest getManifest() {
    return file.getManifest();
  }
}
