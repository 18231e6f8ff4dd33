package io.revmirror.engine.model;

/** The lifecycle of an index: BUILDING becomes READY or FAILED, and both are final. */
public enum IndexState {
  /** Writes maintain the index while the backfill runs; queries fail. */
  BUILDING,
  /** The index holds every covered row and answers queries. */
  READY,
  /** The backfill met a row that it cannot index; queries fail. */
  FAILED
}
