package io.revmirror.bench.reads;

/** A variation of the fleet's device table. Each changes one property of {@link #FLEET}. */
enum Shape {
  /** 20-byte keys, JSON values of about 130 bytes, and skewed entries of 20 members on average. */
  FLEET,
  /** Keys with a common prefix of 200 bytes. */
  LONG_KEYS,
  /** 16 random bytes after the table prefix, so rows are loaded in random order. */
  BINARY_KEYS,
  /** Consecutive decimal numbers. */
  ASCENDING_KEYS,
  /** Empty values, and so no index. */
  EMPTY_VALUES,
  /** Values of 4 KiB, in proportionally fewer rows. */
  LARGE_VALUES,
  /** Values of 1 MiB, in proportionally fewer rows. */
  MAX_VALUES,
  /** One member in each index entry. */
  UNIQUE_ENTRIES,
  /** A million members in each index entry. */
  HUGE_ENTRIES,
  /** Sixteen indexes over every row. */
  MANY_INDEXES
}
