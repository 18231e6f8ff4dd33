package io.revmirror.server.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.snapshot.SnapshotLoader;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.transfer.SnapshotSink;
import java.io.IOException;

/** Turns another node's checkpoint into a durable local one and a loaded engine, in one pass. */
public final class InstallSink implements SnapshotSink<LoadedCheckpoint> {
  /** Larger than for other checkpoints, because a node that needs one is not writing its log. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private final SnapshotManifest manifest;
  private final CheckpointAttachment attachment;
  private final NewCheckpoint file;
  private final SnapshotLoader loader;

  public InstallSink(CheckpointStore store, SnapshotManifest manifest) throws IOException {
    store.requireFreeSpace(manifest.getCompressedBytes());
    this.manifest = manifest;
    this.attachment = CheckpointAttachment.decode(manifest);
    this.file = store.createCheckpoint(SYNC_INTERVAL_BYTES);
    this.loader = new SnapshotLoader(manifest);
  }

  @Override
  public void acceptChunk(int chunkIndex, byte[] chunk) throws IOException {
    loader.loadChunk(chunkIndex, chunk);
    file.writer().appendChunk(chunkIndex, chunk);
  }

  @Override
  public LoadedCheckpoint finish() throws IOException {
    Engine engine = loader.finish();
    try {
      file.commit(manifest);
    } catch (IOException e) {
      engine.close();
      throw e;
    }
    return attachment.attachEngine(engine);
  }

  @Override
  public void discardResult(LoadedCheckpoint result) {
    result.engine().close();
  }

  @Override
  public void close() throws IOException {
    loader.close();
    file.close();
  }
}
