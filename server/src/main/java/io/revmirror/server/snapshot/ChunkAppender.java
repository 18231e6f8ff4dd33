package io.revmirror.server.snapshot;

import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Appends the chunks of a checkpoint, so that one which does not fit fails before the disk is full.
 * A log write at that moment would stop the node.
 *
 * <p>The size of a checkpoint is known only at its end. Chunks that would leave less than {@link
 * #LOG_RESERVE_BYTES} free therefore wait in memory, and are written once the rest is known to fit.
 * A checkpoint that fits must not fail, because only it can free the log.
 */
final class ChunkAppender {
  /** Also the bound on the buffered chunks, apart from the newest one. */
  private static final long LOG_RESERVE_BYTES = 16 << 20;

  private record Chunk(int index, byte[] bytes) {}

  private final SnapshotFileWriter writer;
  private final LongSupplier freeBytesSupplier;
  private final List<Chunk> bufferedChunks = new ArrayList<>();
  private long bufferedBytes;

  ChunkAppender(SnapshotFileWriter writer, LongSupplier freeBytesSupplier) {
    this.writer = writer;
    this.freeBytesSupplier = freeBytesSupplier;
  }

  /** Encodes the next chunk of {@code source}. Returns its size, or 0 once all are written. */
  int appendNextChunk(SnapshotWriter source) throws IOException {
    SnapshotWriter.PendingChunk pendingChunk = source.nextChunk();
    if (pendingChunk == null) {
      flushChunks();
      return 0;
    }
    byte[] bytes = pendingChunk.encode();
    bufferedChunks.add(new Chunk(pendingChunk.getIndex(), bytes));
    bufferedBytes += bytes.length;
    long freeBytes = freeBytesSupplier.getAsLong();
    if (bufferedBytes > freeBytes) {
      throw new IOException(
          "No space left on device: the checkpoint needs at least %d more bytes, and %d are free"
              .formatted(bufferedBytes, freeBytes));
    }
    if (freeBytes - bufferedBytes >= LOG_RESERVE_BYTES) {
      flushChunks();
    }
    return bytes.length;
  }

  private void flushChunks() throws IOException {
    for (Chunk chunk : bufferedChunks) {
      writer.appendChunk(chunk.index(), chunk.bytes());
    }
    bufferedChunks.clear();
    bufferedBytes = 0;
  }
}
