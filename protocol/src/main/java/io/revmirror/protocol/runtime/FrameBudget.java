package io.revmirror.protocol.runtime;

import io.revmirror.protocol.wire.FrameCodec;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that several connections hold in incomplete frames. Thread-safe. */
final class FrameBudget {
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  FrameBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns a budget for one connection alone, which any valid frame fits. */
  static FrameBudget createExclusive() {
    return new FrameBudget(FrameCodec.MAX_BODY_BYTES);
  }

  void reserveBytes(int byteCount) throws IOException {
    if (reservedBytes.addAndGet(byteCount) > maxBytes) {
      releaseBytes(byteCount);
      throw new IOException(
          "a frame of %d bytes exceeds the rest of the %d-byte budget for incomplete frames"
              .formatted(byteCount, maxBytes));
    }
  }

  void releaseBytes(int byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
