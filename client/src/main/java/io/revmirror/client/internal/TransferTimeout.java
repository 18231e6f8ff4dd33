package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The time for which a stream waits for one message whose bytes keep arriving. It is zero at first,
 * so a slow node is left promptly. If that discards a partial message, the client's own link may be
 * the cause, so the next node gets a timeout that doubles whenever it expires. Thread-safe.
 */
public final class TransferTimeout {
  private static final long INITIAL_TIMEOUT_NANOS = SECONDS.toNanos(20);

  private long timeoutNanos;
  private long startNanos;

  /** Records that the stream has left a node in the middle of a message. */
  public synchronized void onTransferAborted(long nowNanos) {
    if (!isRunning(nowNanos)) {
      timeoutNanos = Math.max(INITIAL_TIMEOUT_NANOS, 2 * timeoutNanos);
    }
    startNanos = nowNanos;
  }

  public synchronized void onBatch() {
    timeoutNanos = 0;
  }

  /** Returns whether the bytes of an incomplete message count as progress. */
  public synchronized boolean isRunning(long nowNanos) {
    return timeoutNanos > 0 && nowNanos - startNanos < timeoutNanos;
  }
}
