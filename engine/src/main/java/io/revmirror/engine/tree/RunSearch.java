package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowIdTable;
import io.revmirror.engine.row.RowVersion;

/**
 * Searches one run of a leaf for a position. Leaves hold no row keys, so each comparison costs two
 * dependent cache misses: the id table entry, then the row. Reusable.
 *
 * <p>With {@link CriticalBits}, the first round compares one candidate, and leaves only members
 * with the position's word. Any other round narrows the range to one gap between evenly spaced
 * pivots. Its steps are separate, so that the misses of all pivots overlap, also across several
 * searches. Outcomes of comparisons are applied as masks, because a branch on them would be
 * mispredicted half of the time.
 */
final class RunSearch {
  /** Two rounds of this many pivots search a full leaf. */
  static final int MAX_PIVOT_COUNT = 11;

  /** A pivot count that makes the last member of the range the only pivot. */
  static final int LAST_MEMBER_ONLY = 0;

  private static final int NO_RANK = -1;

  private final Position position;
  private final RowIdTable rowIds;
  private long payload;
  private int keyOffset;
  private int runEndRank;

  // The result is from lowRank to highRank, inclusive.
  private int lowRank;
  private int highRank;

  // The pivots of the current round.
  private int stride;
  private int pivotOffset;
  private int pivotCount;

  private int rowIdShift;
  private int windowOffset;

  /** Whether the next round uses the critical bits. */
  private boolean needsCandidate;

  /** {@link #NO_RANK} in a round that tries the last member. */
  private int candidateRank;

  // What that round found, for the critical bits of an insertion.
  private boolean fitsWindow;
  private int criticalBit;

  /** The result for which the position's word is closer to its successor's, or {@link #NO_RANK}. */
  private int firstClosestRank;

  RunSearch(Position position, RowIdTable rowIds) {
    this.position = position;
    this.rowIds = rowIds;
  }

  void beginSearch(long leaf, int run) {
    payload = Leaf.getPayloadAddress(leaf);
    keyOffset = Leaf.getKeyLength(leaf, run);
    runEndRank = Leaf.getFirstRank(leaf, run + 1);
    lowRank = Leaf.getFirstRank(leaf, run);
    highRank = runEndRank;
    rowIdShift = Leaf.getRowIdShift(leaf);
    windowOffset = TreeNode.getWindowOffset(leaf);
    needsCandidate = windowOffset != CriticalBits.NO_WINDOW;
    fitsWindow = false;
  }

  /** Runs the remaining rounds, with space for {@link #MAX_PIVOT_COUNT} {@code pivots}. */
  void finishSearch(long[] pivots) {
    while (getCandidateCount() > 0) {
      rowIds.prefetchKeys(pivots, choosePivots(MAX_PIVOT_COUNT, pivots, 0));
      comparePivots(pivots);
    }
  }

  /** Returns the number of members that may be on either side of the position. */
  int getCandidateCount() {
    return highRank - lowRank;
  }

  /** Returns the number of the leaf's members below the position, once the search is done. */
  int getRank() {
    return lowRank;
  }

  /** Returns how many members of the run are at or above the position, once the search is done. */
  int getSuccessorCount() {
    return runEndRank - lowRank;
  }

  /** Returns whether the leaf is annotated, and the position has the prefix of the run's keys. */
  boolean fitsWindow() {
    return fitsWindow;
  }

  /** Returns the critical bit between the position and the closer of its two neighbors. */
  int getCriticalBit() {
    return criticalBit;
  }

  boolean isCloserToSuccessor() {
    return lowRank == firstClosestRank;
  }

  /** Ends the search if {@code successorCount} is right, and otherwise at most narrows it. */
  void trySuccessorCount(int successorCount) {
    if (needsCandidate) {
      if (successorCount == 0) {
        compareLastMember(rowIds.getNewestVersion(getRowId(runEndRank - 1)));
      }
      return;
    }
    int likelyRank = runEndRank - successorCount;
    for (int rank = likelyRank - 1; rank <= likelyRank; rank++) {
      if (rank >= lowRank && rank < highRank) {
        narrowAt(rank, rowIds.getNewestVersion(getRowId(rank)));
      }
    }
  }

  /** Begins a round: stores its pivots' row ids from {@code offset} on, and returns their end. */
  int choosePivots(int maxPivotCount, long[] pivots, int offset) {
    int candidateCount = getCandidateCount();
    pivotOffset = offset;
    if (needsCandidate) {
      candidateRank =
          maxPivotCount == LAST_MEMBER_ONLY
              ? NO_RANK
              : CriticalBits.findCandidate(payload, lowRank, highRank, getWord());
      pivots[offset] = getRowId(candidateRank == NO_RANK ? runEndRank - 1 : candidateRank);
      return offset + 1;
    }
    if (maxPivotCount <= 1) {
      stride = maxPivotCount == LAST_MEMBER_ONLY ? candidateCount : (candidateCount >>> 1) + 1;
      pivotCount = 1;
      pivots[offset] = getRowId(lowRank + stride - 1);
      return offset + 1;
    }
    stride = candidateCount / (maxPivotCount + 1) + 1;
    int endOffset = offset;
    for (int rank = lowRank + stride - 1; rank < highRank; rank += stride) {
      pivots[endOffset++] = getRowId(rank);
    }
    pivotCount = endOffset - offset;
    return endOffset;
  }

  /** Ends a round, once the row ids in {@code pivots} have been replaced by their versions. */
  void comparePivots(long[] pivots) {
    if (!needsCandidate) {
      bisectPivots(pivots);
    } else if (candidateRank == NO_RANK) {
      compareLastMember(pivots[pivotOffset]);
    } else {
      compareCandidate(pivots[pivotOffset]);
    }
  }

  /** The last member is as good as a candidate unless its word is above the position's. */
  private void compareLastMember(long version) {
    if (Long.compareUnsigned(CriticalBits.getWord(version, windowOffset), getWord()) <= 0) {
      candidateRank = runEndRank - 1;
      compareCandidate(version);
    }
  }

  private void compareCandidate(long version) {
    needsCandidate = false;
    int prefixOrder =
        RowVersion.comparePrefixWithPadded(
            version, position.buffer, keyOffset, position.length - keyOffset, windowOffset);
    if (prefixOrder != 0) {
      lowRank = prefixOrder < 0 ? highRank : lowRank;
      highRank = lowRank;
      return;
    }
    long word = getWord();
    fitsWindow = true;
    criticalBit =
        CriticalBits.computeCriticalBit(word, CriticalBits.getWord(version, windowOffset));
    if (criticalBit == CriticalBits.EQUAL_WORDS) {
      lowRank = findSubtreeStart();
      highRank = findSubtreeEnd();
      firstClosestRank = lowRank;
      narrowAt(candidateRank, version);
    } else if (((word >>> criticalBit) & 1) == 0) {
      lowRank = findSubtreeStart();
      highRank = lowRank;
      firstClosestRank = lowRank;
    } else {
      lowRank = findSubtreeEnd();
      highRank = lowRank;
      firstClosestRank = NO_RANK;
    }
  }

  /** Returns the first member whose word equals the candidate's above {@link #criticalBit}. */
  private int findSubtreeStart() {
    int rank = candidateRank;
    while (rank > lowRank && CriticalBits.getCriticalBit(payload, rank) <= criticalBit) {
      rank--;
    }
    return rank;
  }

  /** Like {@link #findSubtreeStart}, for the rank after the last such member. */
  private int findSubtreeEnd() {
    int rank = candidateRank + 1;
    while (rank < runEndRank && CriticalBits.getCriticalBit(payload, rank) <= criticalBit) {
      rank++;
    }
    return rank;
  }

  private long getWord() {
    return position.getWord(keyOffset + windowOffset);
  }

  private void bisectPivots(long[] pivots) {
    int first = pivotOffset;
    int count = pivotCount;
    do {
      int lowerCount = count >>> 1;
      int belowMask = narrowAt(lowRank + (lowerCount + 1) * stride - 1, pivots[first + lowerCount]);
      first += (lowerCount + 1) & belowMask;
      count = (count + belowMask) >>> 1;
    } while (count > 0);
  }

  /** Returns -1 if the member at {@code rank} is below the position, and otherwise 0. */
  private int narrowAt(int rank, long version) {
    int order =
        RowVersion.compareKeyWithPadded(
            version, position.buffer, keyOffset, position.length - keyOffset);
    int belowMask = order >> (Integer.SIZE - 1);
    lowRank += (rank + 1 - lowRank) & belowMask;
    highRank += (rank - highRank) & ~belowMask;
    return belowMask;
  }

  private int getRowId(int rank) {
    return NativeMemory.getInt(payload + (long) rank * Integer.BYTES) >>> rowIdShift;
  }
}
