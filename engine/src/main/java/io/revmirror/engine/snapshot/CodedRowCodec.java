package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.store.ChunkImporter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk of a coded snapshot, whose values are as the engine stores them. All numbers
 * but the last are varints.
 *
 * <pre>
 * row = sharedLength suffixLength (2 * valueLength + isCoded) version age modRevision suffix value
 *       digestTerm:i64?     if the value is coded and wide
 * </pre>
 *
 * <p>A key is the first {@code sharedLength} bytes of the chunk's previous key, and {@code suffix}.
 */
final class CodedRowCodec {
  private CodedRowCodec() {}

  /** Writes the rows of one chunk. */
  static final class RowWriter {
    private final ByteWriter writer;
    private final byte[] previousKey = new byte[Limits.MAX_KEY_BYTES];
    private int previousKeyLength;
    private int uncodedBytes;

    RowWriter(ByteWriter writer) {
      this.writer = writer;
    }

    void writeRow(RowSlice row, @Nullable CodedValue coded, long digestTerm) {
      int keyEnd = row.keyOffset() + row.keyLength();
      int sharedLength =
          Math.max(
              0,
              Arrays.mismatch(
                  previousKey, 0, previousKeyLength, row.buffer(), row.keyOffset(), keyEnd));
      System.arraycopy(row.buffer(), row.keyOffset(), previousKey, 0, row.keyLength());
      previousKeyLength = row.keyLength();
      writer.writeVarInt(sharedLength).writeVarInt(row.keyLength() - sharedLength);
      writer.writeVarInt(coded == null ? 2 * row.valueLength() : 2 * coded.getLength() + 1);
      ChunkCodec.writeRevisions(row, writer);
      writer.writeRaw(previousKey, sharedLength, row.keyLength() - sharedLength);
      if (coded == null) {
        writer.writeRaw(row.buffer(), row.valueOffset(), row.valueLength());
        uncodedBytes += row.valueLength();
      } else {
        writer.writeRaw(coded.getBuffer(), coded.getOffset(), coded.getLength());
        if (RowVersion.isWideValue(row.valueLength())) {
          writer.writeLong(digestTerm);
        }
      }
    }

    /** Returns whether zstd is worth its time, as for values that are too large to be coded. */
    boolean isMostlyUncoded() {
      return uncodedBytes > writer.getSize() / 2;
    }
  }

  /**
   * Imports rows from {@code reader}, which must read {@code buffer}. Each key is completed in
   * place, over bytes that have been read.
   */
  static void readRows(
      ByteReader reader,
      byte[] buffer,
      int firstRank,
      int rowCount,
      ChunkImporter importer,
      ProcessorYielder yielder) {
    RowSlice row = new RowSlice().setData(buffer, 0, 0, 0, 0);
    CodedValue coded = new CodedValue().setSlice(buffer, 0, 0);
    for (int index = 0; index < rowCount; index++) {
      readRow(reader, row, coded, importer, firstRank + index);
      yielder.countEntry();
    }
  }

  /** {@code row} holds the previous row. */
  private static void readRow(
      ByteReader reader, RowSlice row, CodedValue coded, ChunkImporter importer, int rank) {
    byte[] buffer = row.buffer();
    int sharedLength = reader.readVarInt();
    int suffixLength = reader.readVarInt();
    int valueField = reader.readVarInt();
    long version = reader.readVarLong();
    long age = reader.readVarLong();
    long modRevision = reader.readVarLong();
    if (sharedLength > row.keyLength()) {
      throw new MalformedDataException(
          "a key shares " + sharedLength + " bytes with one of " + row.keyLength());
    }
    int keyOffset = reader.skipBytes(suffixLength) - sharedLength;
    System.arraycopy(buffer, row.keyOffset(), buffer, keyOffset, sharedLength);
    int valueLength = valueField >>> 1;
    int valueOffset = reader.skipBytes(valueLength);
    row.setData(buffer, keyOffset, sharedLength + suffixLength, valueOffset, valueLength)
        .setRevisions(modRevision - age, modRevision, version);
    if ((valueField & 1) == 0) {
      importer.addRow(row, rank);
    } else {
      coded.setSlice(buffer, valueOffset, valueLength);
      long digestTerm = RowVersion.isWideValue(coded.getDecodedLength()) ? reader.readLong() : 0;
      importer.addCodedRow(row, coded, digestTerm, rank);
    }
  }
}
