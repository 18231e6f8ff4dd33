package io.revmirror.engine;

import io.revmirror.engine.model.StoredRow;

/** Receives the members of an index scan. It may read from the view that it scans. */
@FunctionalInterface
public interface IndexMemberVisitor {
  /**
   * Returns whether the scan continues.
   *
   * @param indexKey may be shared by consecutive members, so it must not be modified
   */
  boolean visitMember(byte[] indexKey, StoredRow row);
}
