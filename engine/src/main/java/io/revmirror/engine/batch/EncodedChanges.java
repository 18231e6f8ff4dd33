package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The changes of one commit, encoded before its revision is known. {@link
 * ChangeBatchBuilder#addChanges} copies them into a batch. Immutable once {@link #encodeChanges}
 * has returned.
 */
public final class EncodedChanges {
  private static final int[] NO_OFFSETS = {};
  private static final int CACHE_LINE_BYTES = 64;

  /** The processor itself prefetches the rest of a longer copy. */
  private static final int MAX_PREFETCH_BYTES = 512;

  private final long provisionalRevision;
  private byte[] bytes = {};
  private int endOffset;

  /** The offsets at which the {@code createRevision} of an inserted row is omitted. */
  private int[] revisionOffsets = NO_OFFSETS;

  private int revisionCount;

  private EncodedChanges(long provisionalRevision) {
    this.provisionalRevision = provisionalRevision;
  }

  /**
   * Returns the changes that {@code encoder} adds to an open commit.
   *
   * @param provisionalRevision as a {@code createRevision}, it stands for the commit's revision
   * @param expectedBytes the initial capacity for the changes
   */
  public static EncodedChanges encodeChanges(
      long provisionalRevision, int expectedBytes, Consumer<ChangeBatchBuilder> encoder) {
    EncodedChanges changes = new EncodedChanges(provisionalRevision);
    ByteWriter writer = new ByteWriter(expectedBytes);
    encoder.accept(new ChangeBatchBuilder(changes, writer));
    changes.bytes = writer.getBuffer();
    changes.endOffset = writer.getSize();
    return changes;
  }

  /** Returns the encoded size, without the revisions that are filled in later. */
  public int getSizeBytes() {
    return endOffset;
  }

  /** Loads the first bytes into the cache, and returns a meaningless sum. */
  public int prefetchBytes() {
    int sum = 0;
    for (int offset = Math.min(endOffset, MAX_PREFETCH_BYTES) - 1;
        offset >= 0;
        offset -= CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Returns true if {@code createRevision} is provisional, and belongs at {@code offset}. */
  boolean tryOmitRevision(long createRevision, int offset) {
    if (createRevision != provisionalRevision) {
      return false;
    }
    if (revisionCount == revisionOffsets.length) {
      revisionOffsets = Arrays.copyOf(revisionOffsets, 2 * revisionCount + 2);
    }
    revisionOffsets[revisionCount++] = offset;
    return true;
  }

  void writeTo(ByteWriter writer, long revision) {
    int offset = 0;
    for (int index = 0; index < revisionCount; index++) {
      writer.writeRaw(bytes, offset, revisionOffsets[index] - offset).writeVarLong(revision);
      offset = revisionOffsets[index];
    }
    writer.writeRaw(bytes, offset, endOffset - offset);
  }
}
