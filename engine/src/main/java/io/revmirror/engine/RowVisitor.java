package io.revmirror.engine;

import io.revmirror.engine.model.StoredRow;

/** Receives the rows of a scan. It may read from the view that it scans. */
@FunctionalInterface
public interface RowVisitor {
  /** Returns whether the scan continues. */
  boolean visitRow(StoredRow row);
}
