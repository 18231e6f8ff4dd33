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
    try {
      writer.commit(manifest);
      store.addCheckpoint(path);
    } catch (Throwable failure) {
      // No retention would ever delete a renamed file that the store has not registered.
      try {
        store.deleteUnregisteredFile(path);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
