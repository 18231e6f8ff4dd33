package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.getInt;

import io.revmirror.engine.row.RowIdTable;
import io.revmirror.engine.row.RowVersion;
import java.util.Arrays;

/**
 * Annotations with which a search of a {@link Leaf} reads one row key instead of seven, as in a
 * Patricia trie. They take the low six bits of each member, and so need row ids below 2^26.
 *
 * <p>An annotated leaf has a window offset. Within each run, all row keys have the same bytes
 * before that offset. A key's <em>word</em> is its next seven bytes, padded with zeros, as the high
 * bytes of a long. A member's <em>critical bit</em> is the index of the highest bit in which its
 * word differs from its predecessor's, or {@link #EQUAL_WORDS}. That of a run's first member is
 * undefined.
 *
 * <p>A split annotates leaves, and edits maintain the bits. A leaf loses them in a merge, or when a
 * new member does not fit the rules above. See journal/critical-bits.md.
 */
final class CriticalBits {
  static final int BIT_COUNT = 6;
  static final int EQUAL_WORDS = 0;

  /** The window offset of a leaf that is not annotated. */
  static final int NO_WINDOW = -1;

  private static final int MASK = (1 << BIT_COUNT) - 1;
  private static final int WORD_BYTES = 7;
  private static final int MAX_ROW_ID = -1 >>> BIT_COUNT;

  /** The low byte of a word is zero, so that {@link #findCandidate} can put a rank there. */
  private static final int RANK_MASK = 0xFF;

  /** A window starts this far before the first difference, for later keys at a leaf's ends. */
  private static final int MARGIN_BYTES = 1;

  /** Splits lengthen the common prefix. The window moves when it starts with more equal bytes. */
  private static final int MAX_UNUSED_BYTES = 2;

  private final RowIdTable rowIds;
  private final long[] versions = new long[RANK_MASK + 1];

  CriticalBits(RowIdTable rowIds) {
    this.rowIds = rowIds;
  }

  static boolean canAnnotate(int rowId) {
    return rowId <= MAX_ROW_ID;
  }

  /** Returns the word of a key whose {@code length} bytes from the window offset begin as given. */
  static long createWord(long bigEndianBytes, int length) {
    return bigEndianBytes & ~(-1L >>> (Math.clamp(length, 0, WORD_BYTES) * Byte.SIZE));
  }

  static long getWord(long version, int windowOffset) {
    int keyLength = RowVersion.getKeyLength(version);
    return createWord(
        RowVersion.getKeyBytes(version, Math.min(windowOffset, keyLength)),
        keyLength - windowOffset);
  }

  static int computeCriticalBit(long word, long otherWord) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros((word ^ otherWord) | 1);
  }

  static int getCriticalBit(long payload, int rank) {
    return getInt(payload + (long) rank * Integer.BYTES) & MASK;
  }

  static int encodeMember(int rowId, int criticalBit) {
    return (rowId << BIT_COUNT) | criticalBit;
  }

  static int replaceCriticalBit(int member, int criticalBit) {
    return (member & ~MASK) | criticalBit;
  }

  /**
   * Returns the rank of a member of a run whose word has the longest common prefix with {@code
   * word}. It follows the trie's branch for each critical bit, without checking the bits between.
   */
  static int findCandidate(long payload, int fromRank, int toRank, long word) {
    long zeroBits = ~word & ~RANK_MASK;
    // The critical bits on the current member's path that are set in it, but not in word.
    long conflicts = 0;
    // The last member without a conflict has the lowest score. The sign bit is flipped for that.
    long rankScore = Long.MIN_VALUE + RANK_MASK - fromRank;
    long minScore = rankScore;
    long endAddress = payload + (long) toRank * Integer.BYTES;
    for (long address = payload + (fromRank + 1L) * Integer.BYTES;
        address != endAddress;
        address += Integer.BYTES) {
      long bit = 1L << getInt(address); // A shift uses the low six bits of its distance.
      conflicts = (conflicts | bit) & (-bit & zeroBits);
      minScore = Math.min(minScore, conflicts ^ --rankScore);
    }
    return RANK_MASK - ((int) minScore & RANK_MASK);
  }

  /** Makes each member of an unpublished {@code leaf} a plain row id. */
  static void removeAnnotations(long leaf) {
    int shift = Leaf.getRowIdShift(leaf);
    for (int rank = 0; rank < Leaf.getMemberCount(leaf); rank++) {
      Leaf.setMember(leaf, rank, Leaf.getMember(leaf, rank) >>> shift);
    }
    TreeNode.setWindowOffset(leaf, NO_WINDOW);
  }

  /** Annotates an unpublished {@code leaf} from its row keys, unless it has a suitable window. */
  void annotateLeaf(long leaf) {
    int memberCount = Leaf.getMemberCount(leaf);
    if (memberCount == TreeNode.getEntryCount(leaf) || hasSuitableWindow(leaf)) {
      return;
    }
    for (int rank = 0; rank < memberCount; rank++) {
      int rowId = Leaf.getRowId(leaf, rank);
      if (!canAnnotate(rowId)) {
        return;
      }
      versions[rank] = rowId;
    }
    rowIds.prefetchKeys(versions, memberCount);
    int windowOffset = Math.max(0, computeCommonPrefixLength(leaf) - MARGIN_BYTES);
    long previousWord = 0;
    for (int rank = 0; rank < memberCount; rank++) {
      long word = getWord(versions[rank], windowOffset);
      Leaf.setMember(
          leaf,
          rank,
          encodeMember(Leaf.getRowId(leaf, rank), computeCriticalBit(previousWord, word)));
      previousWord = word;
    }
    TreeNode.setWindowOffset(leaf, windowOffset);
  }

  private static boolean hasSuitableWindow(long leaf) {
    if (TreeNode.getWindowOffset(leaf) == NO_WINDOW) {
      return false;
    }
    long payload = Leaf.getPayloadAddress(leaf);
    for (int run = 0; run < TreeNode.getEntryCount(leaf); run++) {
      int toRank = Leaf.getFirstRank(leaf, run + 1);
      for (int rank = Leaf.getFirstRank(leaf, run) + 1; rank < toRank; rank++) {
        if (getCriticalBit(payload, rank) >= Long.SIZE - (MAX_UNUSED_BYTES + 1) * Byte.SIZE) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the shortest of the common prefixes of the runs that have several members. */
  private int computeCommonPrefixLength(long leaf) {
    int prefixLength = Integer.MAX_VALUE;
    for (int run = 0; run < TreeNode.getEntryCount(leaf); run++) {
      int firstRank = Leaf.getFirstRank(leaf, run);
      int lastRank = Leaf.getFirstRank(leaf, run + 1) - 1;
      if (firstRank < lastRank) {
        prefixLength =
            Math.min(
                prefixLength,
                Arrays.mismatch(
                    RowVersion.copyKey(versions[firstRank]),
                    RowVersion.copyKey(versions[lastRank])));
      }
    }
    return prefixLength;
  }
}
