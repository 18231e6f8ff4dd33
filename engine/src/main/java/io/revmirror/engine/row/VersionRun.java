package io.revmirror.engine.row;

import static io.revmirror.engine.row.RowVersion.countNumberBytes;
import static io.revmirror.engine.row.RowVersion.encodeNumber;

import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.memory.BlockAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive {@link RowVersion}s of a load, which are laid out on the heap and then allocated and
 * copied at once. A load is over in seconds, and code that only touches arrays is fast before it is
 * compiled, and quick to compile. Reusable.
 */
public final class VersionRun {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  public static final int MAX_VERSION_COUNT = 256;

  private static final int TARGET_BYTES = 32 << 10;
  private static final int KEY_OFFSET = BlockAllocator.HEADER_BYTES + VersionHeader.HEADER_BYTES;

  /** Covers the headers, three numbers, a digest term and the alignment of one version. */
  private static final int MAX_OVERHEAD_BYTES = 64;

  private final int[] blockOffsets = new int[MAX_VERSION_COUNT];
  private final int[] keyLengths = new int[MAX_VERSION_COUNT];
  private byte[] image = new byte[2 * TARGET_BYTES];
  private int imageBytes;
  private int versionCount;
  private int lastKeyOffset;
  private int lastKeyEnd;

  public boolean isFull() {
    return versionCount == MAX_VERSION_COUNT || imageBytes >= TARGET_BYTES;
  }

  public int getVersionCount() {
    return versionCount;
  }

  /** Compares the key that was last appended, also before {@link #allocateVersions}. */
  public int compareLastKey(RowSlice row) {
    int keyEnd = row.keyOffset() + row.keyLength();
    return Arrays.compareUnsigned(
        image, lastKeyOffset, lastKeyEnd, row.buffer(), row.keyOffset(), keyEnd);
  }

  /** Like {@link RowVersion#createVersion}, for a version without a predecessor. */
  public void appendVersion(RowSlice row, @Nullable CodedValue coded, long digestTerm, int rowId) {
    int storedLength = coded != null ? coded.getLength() : row.valueLength();
    int start = imageBytes;
    int maxEnd = start + row.keyLength() + storedLength + MAX_OVERHEAD_BYTES;
    if (maxEnd > image.length) {
      image = Arrays.copyOf(image, maxEnd + TARGET_BYTES);
    }
    lastKeyOffset = start + KEY_OFFSET;
    lastKeyEnd = lastKeyOffset + row.keyLength();
    System.arraycopy(row.buffer(), row.keyOffset(), image, lastKeyOffset, row.keyLength());
    int end = putNumber(lastKeyEnd, row.modRevision());
    if (coded != null) {
      System.arraycopy(coded.getBuffer(), coded.getOffset(), image, end, storedLength);
    } else {
      System.arraycopy(row.buffer(), row.valueOffset(), image, end, storedLength);
    }
    end = putNumber(end + storedLength, row.modRevision() - row.createRevision());
    end = putNumber(end, row.version());
    if (RowVersion.isWideValue(coded != null ? coded.getDecodedLength() : row.valueLength())) {
      LONG.set(image, end, digestTerm);
      end += Long.BYTES;
    }
    int blockBytes = BlockAllocator.computeBlockBytes(end - start - BlockAllocator.HEADER_BYTES);
    int overheadBytes = blockBytes - KEY_OFFSET - row.keyLength() - storedLength;
    int header = start + BlockAllocator.HEADER_BYTES;
    INT.set(image, start, blockBytes);
    LONG.set(image, header, VersionHeader.encodeLengths(row.keyLength(), overheadBytes));
    INT.set(image, header + Long.BYTES, VersionHeader.encodeRowId(rowId, coded != null));
    blockOffsets[versionCount] = start;
    keyLengths[versionCount++] = row.keyLength();
    imageBytes = start + blockBytes;
  }

  /** Stores the {@link RowHashTable#hashKey hash} of each version's key. */
  public void hashKeys(long[] hashes) {
    for (int index = 0; index < versionCount; index++) {
      hashes[index] =
          RowHashTable.hashKey(image, blockOffsets[index] + KEY_OFFSET, keyLengths[index]);
    }
  }

  /** Stores the address of each version, of which there must be one, and empties this run. */
  public void allocateVersions(BlockAllocator allocator, long[] versions) {
    long firstVersion = allocator.allocateBlocks(image, imageBytes);
    for (int index = 0; index < versionCount; index++) {
      versions[index] = firstVersion + blockOffsets[index];
    }
    versionCount = 0;
    imageBytes = 0;
  }

  /** Returns the offset after the number. It overwrites up to seven further bytes. */
  private int putNumber(int offset, long number) {
    int byteCount = countNumberBytes(number);
    BIG_ENDIAN_LONG.set(image, offset, encodeNumber(number) << (Long.SIZE - byteCount * Byte.SIZE));
    return offset + byteCount;
  }
}
