package io.revmirror.engine.snapshot;

import io.revmirror.engine.EngineView;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Signatures only; the implementation follows. */
@SuppressWarnings({"DoNotCallSuggester", "unused"})
public final class SnapshotWriter {
  /** The caller keeps {@code view} open until {@link #finish}, and closes it. */
  public SnapshotWriter(EngineView view) {}

  /** Delimits the next chunk (cheap, thread-safe), or returns null after the last. */
  public @Nullable PendingChunk nextChunk() {
    throw new UnsupportedOperationException();
  }

  /** Returns the manifest once every chunk has been encoded. */
  public SnapshotManifest finish(UUID clusterId, byte[] attachment) {
    throw new UnsupportedOperationException();
  }

  /** A chunk that any thread can encode, in parallel with others. */
  public static final class PendingChunk {
    public int getIndex() {
      throw new UnsupportedOperationException();
    }

    public byte[] encode() {
      throw new UnsupportedOperationException();
    }
  }
}
