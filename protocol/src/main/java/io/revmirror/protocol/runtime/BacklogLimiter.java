package io.revmirror.protocol.runtime;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unsent bytes of all connections of a listener. Above the bound, it closes those with a
 * backlog that have been silent longest. A running mirror probes ten times a second, so stalled
 * ones go first. Thread-safe.
 */
final class BacklogLimiter {
  /** A smaller backlog is not counted, so most sends take no shared lock. */
  static final long MIN_BACKLOG_BYTES = 32 << 10;

  private final long maxBytes;
  private final Set<Backlog> backlogs = new HashSet<>();
  private long totalBytes;

  BacklogLimiter(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** {@code closeConnection} runs on any thread, and must close {@code queue}. */
  Backlog createBacklog(OutboundQueue queue, Runnable closeConnection) {
    return new Backlog(queue, closeConnection);
  }

  /** Recounts {@code backlog}, and returns the one to evict if the total exceeds the bound. */
  private synchronized @Nullable Backlog countBacklog(Backlog backlog) {
    long byteCount = backlog.getCountableBytes();
    totalBytes += byteCount - backlog.countedBytes;
    backlog.countedBytes = byteCount;
    if (byteCount == 0) {
      backlogs.remove(backlog);
    } else {
      backlogs.add(backlog);
    }
    return totalBytes <= maxBytes
        ? null
        : Collections.min(backlogs, Comparator.comparingLong(other -> other.lastInputNanos));
  }

  /** The unsent bytes of one connection. */
  final class Backlog {
    private final OutboundQueue queue;
    private final Runnable closeConnection;
    private volatile long countedBytes;
    private volatile long lastInputNanos;
    private volatile boolean isExempt;

    private Backlog(OutboundQueue queue, Runnable closeConnection) {
      this.queue = queue;
      this.closeConnection = closeConnection;
    }

    void recordInput(long nowNanos) {
      lastInputNanos = nowNanos;
    }

    /** Call it, without holding a lock, after the queue has grown or shrunk. */
    void updateSize() {
      Backlog evicted = countedBytes == getCountableBytes() ? null : countBacklog(this);
      while (evicted != null) {
        evicted.isExempt = true;
        evicted.closeConnection.run();
        // Its event loop may be the one that is filling the other queues.
        evicted.queue.discardBuffers();
        evicted = countBacklog(evicted);
      }
    }

    /** Call it when the connection closes or becomes a link between nodes. */
    void stopCounting() {
      isExempt = true;
      var _ = countBacklog(this);
    }

    private long getCountableBytes() {
      long unsentBytes = queue.getUnsentBytes();
      return isExempt || unsentBytes < MIN_BACKLOG_BYTES ? 0 : unsentBytes;
    }
  }
}
