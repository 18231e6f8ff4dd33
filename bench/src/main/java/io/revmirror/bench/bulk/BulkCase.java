package io.revmirror.bench.bulk;

/** A kind of unpaced job. */
enum BulkCase {
  /** No job, as the control for the others. */
  NONE,
  /** A bulk writer inserts indexed rows, and overwrites them once the table is full. */
  LOAD,
  /** Like {@link #LOAD}, in single commits close to the size limit. */
  LARGE_COMMITS,
  /** Like {@link #LOAD}, in commits of a few hundred KB from several clients. */
  ATOMIC_COMMITS,
  /** A bulk writer deletes the whole table. */
  DELETE,
  /** The store builds a second copy of each index of the data set. */
  BACKFILL,
  /** Keys that are never reused are inserted, rewritten with another size, and deleted. */
  CHURN,
  /** Like {@link #LOAD}, while one more mirror is suspended for nine tenths of the time. */
  SLOW_MIRROR,
  /** As many rows as the table holds are due together. The phase first builds their index. */
  EXPIRY_WAVE,
  /** Rows are written that expire after a second. It also reports {@code expiry_lag_p99_ms}. */
  STEADY_EXPIRY;

  boolean expiresRows() {
    return this == EXPIRY_WAVE || this == STEADY_EXPIRY;
  }
}
