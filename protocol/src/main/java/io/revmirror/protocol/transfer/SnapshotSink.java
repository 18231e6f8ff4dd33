package io.revmirror.protocol.transfer;

import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.Closeable;
import java.io.IOException;

/** Receives a downloaded snapshot. Methods are called on workers and may block. */
public interface SnapshotSink<T> extends Closeable {
  /** Creates a sink once the manifest is known. */
  @FunctionalInterface
  interface Factory<T> {
    SnapshotSink<T> openSink(SnapshotManifest manifest) throws IOException;
  }

  /**
   * Verifies and consumes a chunk. Calls are concurrent and in any order.
   *
   * @throws io.revmirror.engine.codec.MalformedDataException without any effect, if the chunk does
   *     not match the manifest
   */
  void acceptChunk(int chunkIndex, byte[] chunk) throws IOException;

  /** Receives the budget for passing chunks on. It is called on the loop, before any chunk. */
  default void setUploadBudget(BandwidthBudget budget) {}

  /** Returns the result, after every chunk has been accepted. */
  T finish() throws IOException;

  /** Frees a result that nobody receives because the download was cancelled during its creation. */
  default void discardResult(T result) {}

  /** Frees everything but the result. After a failure, it may run concurrently with other calls. */
  @Override
  void close() throws IOException;
}
