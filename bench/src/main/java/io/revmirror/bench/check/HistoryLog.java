package io.revmirror.bench.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of one process during one phase. They are encoded at once into large chunks, so that
 * the history adds few objects to the garbage collections of the measured process. Thread-safe.
 */
public final class HistoryLog {
  /** Every record starts at an offset below this; a larger record has a chunk of its own. */
  static final int CHUNK_BYTES = 1 << 17;

  private final List<byte[]> chunks = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);

  public synchronized void appendRecord(HistoryRecord record) {
    if (buffer.remaining() < record.getEncodedBytes()) {
      finishChunk(Math.max(CHUNK_BYTES, record.getEncodedBytes()));
    }
    record.writeTo(buffer);
  }

  /** Returns the encoded records, for {@link HistoryChecker#checkPhase}. */
  public synchronized List<byte[]> getChunks() {
    finishChunk(CHUNK_BYTES);
    return List.copyOf(chunks);
  }

  private void finishChunk(int nextCapacity) {
    byte[] chunk = new byte[buffer.position()];
    buffer.get(0, chunk);
    chunks.add(chunk);
    buffer = ByteBuffer.allocate(nextCapacity);
  }
}
