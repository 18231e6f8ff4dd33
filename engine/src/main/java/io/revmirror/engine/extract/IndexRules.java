package io.revmirror.engine.extract;

/**
 * How a row maps to index entries. Where both accept a row, its CURRENT entries include its LEGACY
 * entries, so an upgrade only adds members.
 */
enum IndexRules {
  /** Version 0.2.0: any missing field, or a path through an array or a scalar, gives no entry. */
  LEGACY,
  CURRENT
}
