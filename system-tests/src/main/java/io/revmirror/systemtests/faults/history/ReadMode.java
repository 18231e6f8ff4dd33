package io.revmirror.systemtests.faults.history;

/**
 * The freshness that a read asked for. Without a mirror, a read is {@code FRESH} or a {@code
 * TRANSACTION}.
 */
public enum ReadMode {
  DEFAULT,
  FRESH,
  AT_LEAST,
  PINNED,

  /**
   * {@code readStale}. Its {@code validAtNanos} is 2 s after the time that it reported as current.
   */
  STALE,
  /** The last run of a transaction body that wrote nothing or threw. */
  TRANSACTION
}
