package io.revmirror.systemtests.faults.history;

import java.util.List;

/**
 * How operations spread over the groups of {@link Items}.
 *
 * @param scale multiplies the number of groups of each type, so that a higher rate need not mean
 *     more conflicts
 * @param uniqueGroupPercent the share of operations on rows under a unique index
 */
public record KeySpace(int scale, int uniqueGroupPercent) {
  /** Returns the fields whose index exists throughout a run. */
  public List<String> listPermanentFields() {
    return uniqueGroupPercent == 0 ? List.of(Items.OWNER) : List.of(Items.OWNER, Items.SERIAL);
  }
}
