package io.revmirror.server.snapshot;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.raft.model.SnapshotMetadata;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A checkpoint of many tiny random chunks, which can be transferred but not loaded. */
public final class SyntheticCheckpoint {
  private SyntheticCheckpoint() {}

  /** Adds the checkpoint to {@code store}. Equal arguments give equal chunks. */
  public static void writeCheckpoint(CheckpointStore store, int chunkCount, int chunkBytes)
      throws IOException, NoSuchAlgorithmException {
    writeCheckpoint(store, chunkCount, chunkBytes, IndexCatalog.EMPTY);
  }

  public static void writeCheckpoint(
      CheckpointStore store, int chunkCount, int chunkBytes, IndexCatalog catalog)
      throws IOException, NoSuchAlgorithmException {
    List<ChunkDescriptor> descriptors = new ArrayList<>();
    try (NewCheckpoint file = store.createCheckpoint(Integer.MAX_VALUE)) {
      for (int index = 0; index < chunkCount; index++) {
        byte[] chunk = new byte[chunkBytes];
        new SplittableRandom(index).nextBytes(chunk);
        file.writer().appendChunk(index, chunk);
        descriptors.add(
            new ChunkDescriptor(
                0, 1, chunkBytes, chunkBytes, MessageDigest.getInstance("SHA-256").digest(chunk)));
      }
      file.commit(
          new SnapshotManifest(
              store.getClusterId(),
              2,
              0,
              0,
              catalog,
              descriptors,
              new CheckpointAttachment(SnapshotMetadata.EMPTY, new byte[0]).encode()));
    }
  }
}
