package io.revmirror.server.state;

import io.revmirror.engine.model.KeyRange;
import java.util.Arrays;

/**
 * The newest revision that changed a row under each key prefix that ends with {@code /}. Prefixes
 * share hashed slots, so a revision is an upper bound: it can prove only that nothing changed.
 */
final class PrefixFilter {
  /** Only this many bytes of a key, and this many of its prefixes, are recorded. */
  private static final int MAX_PREFIX_BYTES = 128;

  private static final int MAX_PREFIX_COUNT = 8;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  @FunctionalInterface
  private interface PrefixVisitor {
    /** Returns whether to continue with the next longer prefix. */
    boolean visitPrefix(int prefixLength, int slot);
  }

  private final long[] revisions;

  PrefixFilter(int slotCount) {
    revisions = new long[slotCount];
  }

  /** Records a change of the key at {@code offset}. Revisions must not decrease. */
  void recordChange(byte[] buffer, int offset, int keyLength, long revision) {
    visitPrefixes(
        buffer,
        offset,
        keyLength,
        (_, slot) -> {
          revisions[slot] = revision;
          return true;
        });
  }

  /** Returns false only if no recorded change after {@code readRevision} is in {@code range}. */
  boolean mayHaveChanged(KeyRange range, long readRevision) {
    byte[] from = range.from();
    return visitPrefixes(
        from,
        0,
        from.length,
        (prefixLength, slot) ->
            revisions[slot] > readRevision
                || !KeyRange.ofPrefix(Arrays.copyOf(from, prefixLength)).encloses(range));
  }

  /** Returns false if {@code visitor} did. */
  private boolean visitPrefixes(byte[] buffer, int offset, int keyLength, PrefixVisitor visitor) {
    int maxLength = Math.min(keyLength, MAX_PREFIX_BYTES);
    while (maxLength > 0 && buffer[offset + maxLength - 1] != '/') {
      maxLength--;
    }
    int prefixCount = 0;
    long hash = 0;
    for (int length = 1; length <= maxLength && prefixCount < MAX_PREFIX_COUNT; length++) {
      byte lastByte = buffer[offset + length - 1];
      hash = (hash + lastByte) * HASH_MULTIPLIER;
      if (lastByte == '/') {
        prefixCount++;
        if (!visitor.visitPrefix(length, (int) Math.unsignedMultiplyHigh(hash, revisions.length))) {
          return false;
        }
      }
    }
    return true;
  }
}
