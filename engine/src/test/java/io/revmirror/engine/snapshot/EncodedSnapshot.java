package io.revmirror.engine.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.snapshot.SnapshotWriter.PendingChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** A snapshot held in memory. */
public record EncodedSnapshot(SnapshotManifest manifest, List<byte[]> chunks) {
  /** Encodes the chunks in parallel, and passes the manifest through its encoding. */
  static EncodedSnapshot writeSnapshot(Engine engine, int targetChunkBytes) {
    try (EngineView view = engine.openView()) {
      SnapshotWriter writer = new SnapshotWriter(view, targetChunkBytes);
      List<PendingChunk> pendingChunks = new ArrayList<>();
      for (PendingChunk chunk = writer.nextChunk(); chunk != null; chunk = writer.nextChunk()) {
        pendingChunks.add(chunk);
      }
      List<byte[]> chunks = pendingChunks.parallelStream().map(PendingChunk::encode).toList();
      byte[] manifest = writer.finish(new UUID(1, 2), new byte[] {3}).encode();
      return new EncodedSnapshot(SnapshotManifest.decode(manifest), chunks);
    }
  }

  /** Returns an engine that is loaded from a snapshot of {@code engine}. */
  public static Engine copyEngine(Engine engine) {
    return writeSnapshot(engine, 4 << 20).loadEngine();
  }

  /** Like {@link #copyEngine(Engine)}, and compresses the values. */
  public static Engine copyEngine(
      Engine engine, int targetChunkBytes, CompressionPolicy compression) {
    return writeSnapshot(engine, targetChunkBytes).loadEngine(compression);
  }

  /** Returns the chunks that a node serves to a holder of {@code offered}. */
  EncodedSnapshot selectChunks(SnapshotManifest offered) {
    ChunkLayout layout = new ChunkLayout(manifest);
    return new EncodedSnapshot(
        offered,
        IntStream.range(0, offered.getChunkCount())
            .mapToObj(
                index -> chunks.get(layout.findChunkIndex(offered.getChunkId(index), _ -> true)))
            .toList());
  }

  Engine loadEngine() {
    return loadEngine(CompressionPolicy.NONE);
  }

  /** Loads the chunks in parallel, starting with the index entries. */
  Engine loadEngine(CompressionPolicy compression) {
    try (SnapshotLoader loader = new SnapshotLoader(manifest, compression, null)) {
      IntStream.range(0, chunks.size())
          .map(index -> chunks.size() - 1 - index)
          .parallel()
          .forEach(index -> loader.loadChunk(index, chunks.get(index)));
      return loader.finish();
    }
  }
}
