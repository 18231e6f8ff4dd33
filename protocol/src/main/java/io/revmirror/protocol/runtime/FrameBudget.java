package io.revmirror.protocol.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that several connections hold in incomplete or unsent frames. Thread-safe. */
final class FrameBudget {
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  FrameBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns a budget for one connection alone, which only its own limits bound. */
  static FrameBudget createExclusive() {
    return new FrameBudget(Long.MAX_VALUE);
  }

  boolean tryReserveBytes(long byteCount) {
    if (reservedBytes.addAndGet(byteCount) > maxBytes) {
      releaseBytes(byteCount);
      return false;
    }
    return true;
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
