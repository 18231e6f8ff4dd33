package io.revmirror.engine.model;

/** The type of an index field, which sets its sort order. */
public enum FieldType {
  /** Ordered by UTF-8 bytes. */
  STRING,
  /** A signed 64-bit integer. */
  INTEGER,
  /** False sorts before true. */
  BOOLEAN,
  /**
   * An instant in the years 0000 to 9999, written as ISO 8601 text with any offset and fraction
   * digits, or as epoch seconds with a decimal point. Ordered and compared by time.
   */
  INSTANT
}
