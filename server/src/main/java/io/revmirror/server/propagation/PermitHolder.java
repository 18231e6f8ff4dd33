package io.revmirror.server.propagation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One mirror, as the holder of this node's permits. Confined to the core loop. */
final class PermitHolder {
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The last one is preferred: it carried the latest probe, and usually the stream. */
  private final List<MinRevisionChannel> channels = new ArrayList<>();

  private long expiryNanos;
  private long resendNanos;
  private long minRevision;
  private long requestedMinRevision;

  PermitHolder(long nowNanos) {
    expiryNanos = nowNanos;
  }

  void addChannel(MinRevisionChannel channel) {
    channels.addFirst(channel);
  }

  void removeChannel(MinRevisionChannel channel) {
    channels.remove(channel);
    requestedMinRevision = minRevision;
  }

  void extendPermit(MinRevisionChannel channel, long newExpiryNanos) {
    channels.remove(channel);
    channels.addLast(channel);
    expiryNanos = newExpiryNanos;
  }

  void raiseMinRevision(long revision) {
    minRevision = Math.max(minRevision, revision);
  }

  /** Returns the lowest revision at which a permit of this node may let the mirror begin a read. */
  long getMinReadableRevision(long nowNanos) {
    return hasPermit(nowNanos) ? minRevision : Long.MAX_VALUE;
  }

  boolean isUnused(long nowNanos) {
    return channels.isEmpty() && !hasPermit(nowNanos);
  }

  /** Keeps at most one request outstanding. An overdue one is repeated on another channel. */
  void requestMinRevision(long revision, long nowNanos) {
    if (getMinReadableRevision(nowNanos) >= revision || channels.isEmpty()) {
      return;
    }
    if (requestedMinRevision > minRevision) {
      if (nowNanos - resendNanos < 0) {
        return;
      }
      channels.addFirst(channels.removeLast());
    }
    requestedMinRevision = revision;
    resendNanos = nowNanos + RESEND_INTERVAL_NANOS;
    channels.getLast().requestMinRevision(revision);
  }

  private boolean hasPermit(long nowNanos) {
    return nowNanos - expiryNanos < 0;
  }
}
