package io.revmirror.engine.snapshot;

import io.revmirror.engine.Engine;

/** Signatures only; the implementation follows. */
@SuppressWarnings({"DoNotCallSuggester", "unused"})
public final class SnapshotLoader implements AutoCloseable {
  public SnapshotLoader(SnapshotManifest manifest) {}

  /** Thread-safe, any order; a repeat is ignored; MalformedDataException on a hash mismatch. */
  public void loadChunk(int chunkIndex, byte[] chunk) {
    throw new UnsupportedOperationException();
  }

  /** Verifies the digest and returns the engine, already published. Call it on a worker. */
  public Engine finish() {
    throw new UnsupportedOperationException();
  }

  /** Frees an unfinished load; safe while loadChunk runs; does nothing after finish. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
