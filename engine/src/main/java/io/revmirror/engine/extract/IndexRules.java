package io.revmirror.engine.extract;

/**
 * How a row maps to index entries. Where two rules accept a row, its entries by the later one
 * include those by the earlier one, so an upgrade only adds members.
 */
enum IndexRules {
  /** Version 0.2.0: any missing field, or a path through an array or a scalar, gives no entry. */
  LEGACY,
  /** Like {@link #V0_4_0}, but it rejects an instant without seconds or a colon in its offset. */
  V0_3_0,
  /** A row whose JSON fields share an array and are all null has no entry. */
  V0_4_0,
  CURRENT
}
