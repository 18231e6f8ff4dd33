package io.revmirror.server.snapshot;

import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** A checkpoint file that is being written. Closing it without a commit deletes it. */
record NewCheckpoint(CheckpointStore store, Path path, SnapshotFileWriter writer)
    implements Closeable {
  /** Makes the file durable and available for serving. */
  void commit(SnapshotManifest manifest) throws IOException {
    writer.commit(manifest);
    store.addCheckpoint(path);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
