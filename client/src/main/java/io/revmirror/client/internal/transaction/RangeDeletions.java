package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;

/** A transaction that can record the deletion of a key range, or conflict with one. */
public interface RangeDeletions {
  /** Records a delete of every key in {@code range} that has no row. */
  void deleteAbsentKeys(KeyRange range);

  /** Makes the commit conflict with any {@link #deleteAbsentKeys} after its read revision. */
  void validateRangeDeletions();
}
