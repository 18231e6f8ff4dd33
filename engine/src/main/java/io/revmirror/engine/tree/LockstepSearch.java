package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowIdTable;

/**
 * Searches for several edits together, so that their cache misses overlap: one level of all their
 * trees at a time, then one round of each insertion's {@link RunSearch} at a time.
 */
final class LockstepSearch {
  /** About as many misses as a core keeps in flight. */
  private static final int PIVOTS_PER_ROUND = 32;

  private final TreeRoots roots;
  private final RowIdTable rowIds;
  private final TreeEdit[] edits;
  private final int[] unfinishedIndexes;
  private final long[] pivots;

  /** Whether most of the last insertions ended their runs, as they do in a load in key order. */
  private boolean isAppending;

  LockstepSearch(TreeRoots roots, RowIdTable rowIds, TreeEdit[] edits) {
    this.roots = roots;
    this.rowIds = rowIds;
    this.edits = edits;
    unfinishedIndexes = new int[edits.length];
    pivots = new long[Math.max(edits.length, PIVOTS_PER_ROUND)];
  }

  /** Completes the searches of the first {@code editCount} edits. */
  void searchTrees(int editCount) {
    int maxHeight = 0;
    for (int index = 0; index < editCount; index++) {
      TreeEdit edit = edits[index];
      edit.beginAt(roots.getRoot(edit.tree));
      maxHeight = Math.max(maxHeight, edit.height);
    }
    for (int height = maxHeight; height > 0; height--) {
      prefetchLevel(editCount, height);
      descendLevel(editCount, height);
    }
    prefetchLevel(editCount, 0);
    searchLeaves(editCount);
  }

  private void prefetchLevel(int editCount, int height) {
    long previousNode = NativeMemory.NULL;
    for (int index = 0; index < editCount; index++) {
      TreeEdit edit = edits[index];
      if (edit.node != previousNode && edit.height == height) {
        if (height > 0) {
          Branch.prefetchBranch(edit.node, edit.separators);
        } else {
          Leaf.prefetchLeaf(edit.node);
        }
        previousNode = edit.node;
      }
    }
  }

  private void descendLevel(int editCount, int height) {
    for (int index = 0; index < editCount; index++) {
      TreeEdit edit = edits[index];
      if (edit.height == height) {
        edit.descendTo(Branch.findChildEntry(edit.node, edit.position));
      }
    }
  }

  private void searchLeaves(int editCount) {
    int searchCount = 0;
    for (int index = 0; index < editCount; index++) {
      if (edits[index].beginLeafSearch(edits[index].node)) {
        unfinishedIndexes[searchCount++] = index;
      }
    }
    if (searchCount == 0) {
      return;
    }
    RunSearch first = edits[unfinishedIndexes[0]].runSearch;
    RunSearch last = edits[unfinishedIndexes[searchCount - 1]].runSearch;
    if (isAppending) {
      searchCount = runRound(searchCount, RunSearch.LAST_MEMBER_ONLY);
    }
    while (searchCount > 0) {
      searchCount =
          runRound(
              searchCount,
              Math.clamp(PIVOTS_PER_ROUND / searchCount, 1, RunSearch.MAX_PIVOT_COUNT));
    }
    isAppending = first.getSuccessorCount() + last.getSuccessorCount() == 0;
  }

  /** Moves the unfinished searches to the front and returns their number. */
  private int runRound(int searchCount, int pivotCount) {
    int totalCount = 0;
    for (int index = 0; index < searchCount; index++) {
      totalCount =
          edits[unfinishedIndexes[index]].runSearch.choosePivots(pivotCount, pivots, totalCount);
    }
    rowIds.prefetchKeys(pivots, totalCount);
    int unfinishedCount = 0;
    for (int index = 0; index < searchCount; index++) {
      RunSearch search = edits[unfinishedIndexes[index]].runSearch;
      search.comparePivots(pivots);
      unfinishedIndexes[unfinishedCount] = unfinishedIndexes[index];
      unfinishedCount += Integer.signum(search.getCandidateCount());
    }
    return unfinishedCount;
  }
}
