package io.revmirror.engine.model;

/** The type of an index field, which sets its sort order. */
public enum FieldType {
  /** Ordered by UTF-8 bytes. */
  STRING,
  /** A signed 64-bit integer. */
  INTEGER,
  /** False sorts before true. */
  BOOLEAN
}
