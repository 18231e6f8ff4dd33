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
  /** The last run of a transaction body that wrote nothing or threw. */
  TRANSACTION
}
