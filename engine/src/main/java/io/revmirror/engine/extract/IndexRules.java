package io.revmirror.engine.extract;

/**
 * How a row maps to index entries. Where two rules accept a row, its entries by the later one
 * include those by the earlier one, so an upgrade only adds members.
 */
enum IndexRules {
  /** Version 0.2.0: any missing field, or a path through an array or a scalar, gives no entry. */
  LEGACY,
  /** A row whose JSON fields share an array and are all null has no entry. */
  V0_4_0,
  CURRENT
}
