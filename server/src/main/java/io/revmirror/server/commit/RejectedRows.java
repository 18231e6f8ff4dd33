package io.revmirror.server.commit;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.model.Keys;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the due rows of one index whose deletion was rejected even in a commit of its
 * own. Sweeps omit them, and they are retried one at a time, so that they delay no other row.
 */
final class RejectedRows {
  /** With this many, the cause is the disk and not the rows. */
  static final int MAX_COUNT = 256;

  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Failed attempts take at most a tenth of the worker's time. */
  private static final int RETRY_DELAY_FACTOR = 9;

  private final NavigableSet<byte[]> positions = new TreeSet<>(Keys.ORDER);
  private byte[] lastRetriedPosition = new byte[0];
  private long retryNanos;

  boolean isEmpty() {
    return positions.isEmpty();
  }

  /** Records a failed attempt that took {@code durationNanos}. Returns false if the set is full. */
  boolean tryAddRow(byte[] position, long durationNanos, long nowNanos) {
    if (positions.size() == MAX_COUNT && !positions.contains(position)) {
      return false;
    }
    positions.add(position);
    retryNanos = nowNanos + Math.max(MIN_RETRY_DELAY_NANOS, RETRY_DELAY_FACTOR * durationNanos);
    return true;
  }

  void removeRow(byte[] position) {
    positions.remove(position);
  }

  /** Returns the position whose turn it is, or null if no retry is due. */
  byte @Nullable [] selectRetry(long nowNanos) {
    if (positions.isEmpty() || nowNanos - retryNanos < 0) {
      return null;
    }
    lastRetriedPosition =
        requireNonNullElseGet(positions.higher(lastRetriedPosition), positions::first);
    return lastRetriedPosition;
  }

  NavigableSet<byte[]> getPositions() {
    return positions;
  }
}
