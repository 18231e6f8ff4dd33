package io.revmirror.protocol.transfer;

import io.revmirror.engine.Engine;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.snapshot.SnapshotLoader;
import io.revmirror.engine.snapshot.SnapshotManifest;

/** Loads a downloaded snapshot into a new engine. */
public final class EngineSink implements SnapshotSink<Engine> {
  private final SnapshotLoader loader;

  public EngineSink(SnapshotManifest manifest, CompressionPolicy compression) {
    loader = new SnapshotLoader(manifest, compression, null);
  }

  @Override
  public void acceptChunk(int chunkIndex, byte[] chunk) {
    loader.loadChunk(chunkIndex, chunk);
  }

  @Override
  public Engine finish() {
    return loader.finish();
  }

  @Override
  public void discardResult(Engine engine) {
    engine.close();
  }

  @Override
  public void close() {
    loader.close();
  }
}
