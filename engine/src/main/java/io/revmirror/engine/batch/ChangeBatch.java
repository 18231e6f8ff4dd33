package io.revmirror.engine.batch;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Immutable, encoded commits with consecutive revisions. The same bytes are the log entry, the
 * replication payload and the stream frame.
 *
 * <pre>
 * batch  = version:u8 historyHash:i64 baseHistoryHash:i64 baseRevision:i64
 *          commitCount:i32 commitBytes:i32 [skippedCount:i64] commit* metadata
 * commit = changeBytes:i32 transactionId change*
 * change = type:varint fields
 * </pre>
 *
 * <p>{@code historyHash} is the XXH3 hash of the bytes from {@code baseHistoryHash} to the end of
 * the commits, so it chains the whole history. A batch without commits keeps the base revision and
 * hash. {@code metadata} is an optional {@link OriginSection}, then state of the store nodes.
 *
 * <p>Only a batch of version 2 or 3 has {@code skippedCount}: the number of revisions after the
 * base that no commit takes. Version 3 is {@link #isScoped() scoped}.
 */
public final class ChangeBatch {
  static final int FORMAT_VERSION = 1;
  static final int FORMAT_VERSION_WITH_SKIP = 2;
  static final int FORMAT_VERSION_SCOPED = 3;
  static final int HISTORY_HASH_OFFSET = 1;
  static final int COMMIT_COUNT_OFFSET = 25;
  static final int COMMIT_BYTES_OFFSET = 29;
  static final int HEADER_BYTES = 33;
  private static final int HASHED_REGION_OFFSET = HISTORY_HASH_OFFSET + Long.BYTES;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final byte[] bytes;
  private final long historyHash;
  private final long baseHistoryHash;
  private final long baseRevision;
  private final int commitCount;
  private final long skippedCount;
  private final int commitsOffset;
  private final int metadataOffset;
  private final int metadataEnd;

  /** The cache of {@link BatchSlicer}. */
  volatile @Nullable BatchSlices cachedSlices;

  ChangeBatch(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version < FORMAT_VERSION || version > FORMAT_VERSION_SCOPED) {
      throw new MalformedDataException(
          "change batch has format version " + version + ", expected 1 to 3");
    }
    this.bytes = bytes;
    historyHash = reader.readLong();
    baseHistoryHash = reader.readLong();
    baseRevision = reader.readLong();
    commitCount = reader.readInt();
    int commitBytes = reader.readInt();
    skippedCount = version == FORMAT_VERSION ? 0 : reader.readLong();
    commitsOffset = reader.getPosition();
    reader.skipBytes(commitBytes - (commitsOffset - HEADER_BYTES));
    metadataOffset = reader.getPosition();
    int checksumBytes = isScoped() ? Long.BYTES : 0;
    reader.skipBytes(checksumBytes);
    metadataEnd = bytes.length - checksumBytes;
  }

  /**
   * Wraps {@code bytes} without copying, after checking the header and the history hash.
   *
   * @throws MalformedDataException if either is invalid
   */
  public static ChangeBatch decode(byte[] bytes) {
    ChangeBatch batch = new ChangeBatch(bytes);
    if (batch.isScoped()) {
      long checksum = new ByteReader(bytes, batch.metadataEnd, Long.BYTES).readLong();
      if (checksum != computeChecksum(bytes, batch.metadataEnd)) {
        throw new MalformedDataException(batch + " does not match its checksum");
      }
      return batch;
    }
    boolean isValid =
        batch.hasCommits()
            ? batch.historyHash == computeHistoryHash(bytes, batch.metadataOffset)
            : batch.commitCount == 0
                && batch.metadataOffset == HEADER_BYTES
                && batch.historyHash == batch.baseHistoryHash;
    if (!isValid) {
      throw new MalformedDataException(batch + " does not match its history hash");
    }
    return batch;
  }

  /** Returns {@link #getRevision} of the batch in {@code bytes}, without checking its hash. */
  public static long readRevision(byte[] bytes) {
    return new ChangeBatch(bytes).getRevision();
  }

  static long computeHistoryHash(byte[] bytes, int metadataOffset) {
    return HASHER.hashBytesToLong(
        bytes, HASHED_REGION_OFFSET, metadataOffset - HASHED_REGION_OFFSET);
  }

  static long computeChecksum(byte[] bytes, int length) {
    return HASHER.hashBytesToLong(bytes, 0, length);
  }

  /**
   * Returns whether a node has derived this batch for a partial mirror. Each commit then starts
   * with the number of revisions omitted before it, the history hashes are masked, and a checksum
   * ends the batch. Without commits it is an <em>advance</em>, which still raises the revision.
   */
  public boolean isScoped() {
    return bytes[0] == FORMAT_VERSION_SCOPED;
  }

  /** Returns the rest of this advance, for a replica that is already inside it. */
  public ChangeBatch withBase(long newBaseRevision, long newBaseHistoryHash) {
    if (!isScoped() || hasCommits() || newBaseRevision < baseRevision) {
      throw new IllegalArgumentException(this + " cannot follow revision " + newBaseRevision);
    }
    return ScopedBatches.createAdvance(
        newBaseRevision, newBaseHistoryHash, getRevision(), historyHash);
  }

  /** Returns the revision that this batch follows. */
  public long getBaseRevision() {
    return baseRevision;
  }

  public long getBaseHistoryHash() {
    return baseHistoryHash;
  }

  /** Returns the revision of a replica that has applied this batch. */
  public long getRevision() {
    return baseRevision + skippedCount + commitCount;
  }

  /** Returns the revision of the first commit, or a lower bound on it in a scoped batch. */
  public long getFirstRevision() {
    return baseRevision + (isScoped() ? 0 : skippedCount) + 1;
  }

  /** Returns whether revisions between the base and the first commit are unused. */
  public boolean skipsRevisions() {
    return skippedCount != 0 && !isScoped();
  }

  public long getHistoryHash() {
    return historyHash;
  }

  public int getCommitCount() {
    return commitCount;
  }

  public boolean hasCommits() {
    return commitCount > 0;
  }

  public byte[] getMetadata() {
    return Arrays.copyOfRange(bytes, metadataOffset, metadataEnd);
  }

  /** Returns the encoding itself, which callers must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the commits up to {@code revision}, which must be one of them, without metadata. */
  public ChangeBatch truncateTo(long revision) {
    if (isScoped()) {
      throw new IllegalStateException("a scoped batch cannot be truncated");
    }
    int keptCount =
        Math.toIntExact(Objects.checkIndex(revision - getFirstRevision(), commitCount) + 1);
    ChangeCursor cursor = openCursor();
    for (int index = 0; index < keptCount; index++) {
      cursor.nextCommit();
    }
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, cursor.getCommitEnd());
    writer.setInt(COMMIT_COUNT_OFFSET, keptCount);
    writer.setInt(COMMIT_BYTES_OFFSET, writer.getSize() - HEADER_BYTES);
    writer.setLong(HISTORY_HASH_OFFSET, computeHistoryHash(writer.getBuffer(), writer.getSize()));
    return new ChangeBatch(writer.toByteArray());
  }

  public ChangeCursor openCursor() {
    return new ChangeCursor(this, commitsOffset, metadataOffset);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ChangeBatch batch && Arrays.equals(bytes, batch.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(historyHash);
  }

  @Override
  public String toString() {
    return "change batch of " + commitCount + " commits after revision " + baseRevision;
  }
}
