package io.revmirror.engine.batch;

/** The kinds of change in a commit. The ordinal is the encoding, so constants are append-only. */
public enum ChangeType {
  PUT_ROW,
  DELETE_ROW,
  ADD_INDEX_MEMBER,
  REMOVE_INDEX_MEMBER,
  /** Creates an index or replaces its definition. */
  PUT_INDEX,
  /** Removes an index with all its members. */
  DROP_INDEX
}
