package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowIdTable;
import io.revmirror.engine.row.RowVersion;

/**
 * Searches one run of a leaf for a position. Leaves hold no row keys, so each comparison costs two
 * dependent cache misses: the id table entry, then the row.
 *
 * <p>A round narrows the range to one gap between evenly spaced pivots. Its steps are separate, so
 * that the misses of all pivots overlap, also across several searches.
 */
final class RunSearch {
  /** Two rounds of this many pivots search a full leaf. */
  static final int MAX_PIVOT_COUNT = 11;

  /** A pivot count that makes the last member of the range the only pivot. */
  static final int LAST_MEMBER_ONLY = 0;

  private final RowIdTable rowIds;
  private final long payload;
  private final byte[] buffer;
  private final int keyOffset;
  private final int keyLength;
  private final int runEndRank;

  // The result is from lowRank to highRank, inclusive.
  private int lowRank;
  private int highRank;
  private int stride;

  RunSearch(long leaf, int run, Position position, RowIdTable rowIds) {
    this.rowIds = rowIds;
    int indexKeyLength = TreeNode.getKeyLength(leaf, run);
    payload = TreeNode.getPayloadAddress(leaf);
    buffer = position.buffer();
    keyOffset = position.offset() + indexKeyLength;
    keyLength = position.length() - indexKeyLength;
    runEndRank = TreeNode.getFirstRank(leaf, run + 1);
    lowRank = TreeNode.getFirstRank(leaf, run);
    highRank = runEndRank;
  }

  /** Runs the remaining rounds, and returns the number of the leaf's members below the position. */
  int findRank() {
    while (!isDone()) {
      long[] pivots = new long[MAX_PIVOT_COUNT];
      rowIds.prefetchKeys(pivots, choosePivots(MAX_PIVOT_COUNT, pivots, 0));
      comparePivots();
    }
    return lowRank;
  }

  boolean isDone() {
    return lowRank == highRank;
  }

  /** Returns how many members of the run are at or above the position, once the search is done. */
  int getSuccessorCount() {
    return runEndRank - lowRank;
  }

  /** Ends the search if {@code successorCount} is right, and otherwise at most narrows it. */
  void trySuccessorCount(int successorCount) {
    int likelyRank = runEndRank - successorCount;
    for (int rank = likelyRank - 1; rank <= likelyRank; rank++) {
      if (rank >= lowRank && rank < highRank) {
        narrowAt(rank);
      }
    }
  }

  /** Begins a round: stores its pivots' row ids from {@code offset} on, and returns their end. */
  int choosePivots(int maxPivotCount, long[] pivots, int offset) {
    int memberCount = highRank - lowRank;
    stride =
        maxPivotCount == LAST_MEMBER_ONLY ? memberCount : memberCount / (maxPivotCount + 1) + 1;
    int endOffset = offset;
    for (long rank = lowRank + stride - 1L; rank < highRank; rank += stride) {
      pivots[endOffset++] = getRowId(rank);
    }
    return endOffset;
  }

  void comparePivots() {
    for (int pivotCount = (highRank - lowRank) / stride; pivotCount > 0; ) {
      int lowerCount = pivotCount >>> 1;
      boolean isBelow = narrowAt(lowRank + (lowerCount + 1) * stride - 1);
      pivotCount = isBelow ? pivotCount - lowerCount - 1 : lowerCount;
    }
  }

  /** Returns whether the member at {@code rank} is below the position. */
  private boolean narrowAt(int rank) {
    long version = rowIds.getNewestVersion(getRowId(rank));
    boolean isBelow = RowVersion.compareKey(version, buffer, keyOffset, keyLength) < 0;
    lowRank = isBelow ? rank + 1 : lowRank;
    highRank = isBelow ? highRank : rank;
    return isBelow;
  }

  private int getRowId(long rank) {
    return NativeMemory.getInt(payload + rank * Integer.BYTES);
  }
}
