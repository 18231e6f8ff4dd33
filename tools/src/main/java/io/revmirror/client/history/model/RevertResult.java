package io.revmirror.client.history.model;

import java.util.List;

/**
 * What a {@code Revert} did, or in a preview would do. Each selected key is counted once.
 *
 * @param revision a revision that includes the revert's commits
 * @param unchangedCount the rows that need no write: an earlier run has restored them, or the
 *     selected changes left their values as they were
 * @param skippedRows in key order
 */
public record RevertResult(
    long revision, long revertedCount, long unchangedCount, List<SkippedRow> skippedRows) {
  /** Copies {@code skippedRows}. */
  public RevertResult {
    skippedRows = List.copyOf(skippedRows);
  }
}
