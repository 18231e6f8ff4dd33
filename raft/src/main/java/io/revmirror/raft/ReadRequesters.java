package io.revmirror.raft;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The node processes that may have served a recent read, by their nonces.
 *
 * <p>Every read needs a request that a leader receives after the read began. A leader thus knows
 * the requesters of its own term, including restarted and removed nodes and former hosts. Reads
 * that earlier leaders confirmed began before its election, and {@link #UNKNOWN_NONCE} stands for
 * them.
 *
 * <p>A request gets the time of the next tick: after a pause, the previous one is arbitrarily old.
 */
public final class ReadRequesters {
  public static final long UNKNOWN_NONCE = 0;

  /** Above the duration of a probe's permit. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long ownNonce;
  private final Set<Long> noncesSinceTick = new TreeSet<>(Set.of(UNKNOWN_NONCE));
  private final Map<Long, Long> requestNanosByNonce = new TreeMap<>();
  private long tickNanos;

  /** The term that this node led at the last event, or 0. */
  private long leaderTerm;

  ReadRequesters(long ownNonce) {
    this.ownNonce = ownNonce;
  }

  public long getOwnNonce() {
    return ownNonce;
  }

  /**
   * Returns a lower bound of the time since each process last requested a read. Any read that this
   * omits is over 10 s old, or includes all entries that this node knows to be committed.
   */
  public Map<Long, Long> getAgeNanosByNonce() {
    Map<Long, Long> ages = new TreeMap<>();
    requestNanosByNonce.forEach((nonce, requestNanos) -> ages.put(nonce, tickNanos - requestNanos));
    noncesSinceTick.forEach(nonce -> ages.put(nonce, 0L));
    ages.put(ownNonce, 0L);
    return ages;
  }

  void recordRequest(long nonce) {
    noncesSinceTick.add(nonce);
  }

  /** Sets the term that this node leads now, or 0. */
  void setLeaderTerm(long term) {
    if (term == 0 || term != leaderTerm) {
      recordRequest(UNKNOWN_NONCE);
    }
    leaderTerm = term;
  }

  void tick(long nowNanos) {
    tickNanos = nowNanos;
    noncesSinceTick.forEach(nonce -> requestNanosByNonce.put(nonce, nowNanos));
    noncesSinceTick.clear();
    requestNanosByNonce
        .values()
        .removeIf(requestNanos -> nowNanos - requestNanos > RETENTION_NANOS);
  }
}
