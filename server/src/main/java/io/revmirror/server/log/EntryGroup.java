package io.revmirror.server.log;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one write and one sync make durable.
 *
 * <pre>
 * group = magic:i32 bodyBytes:i32 headerCrc:i32 bodyCrc:i32 body
 * body  = sequence:varint isReset:u8 baseIndex:varint baseTerm:varint entry*
 * entry = term:varint type:varint payload:bytes
 * </pre>
 *
 * <p>{@code headerCrc} also covers the segment number and the offset, so a group is valid only
 * where it was written.
 *
 * @param sequence consecutive over all segments, which exposes a missing group
 * @param isReset whether all earlier groups are discarded
 * @param base the position before the first entry. Earlier groups' entries after it are discarded.
 */
record EntryGroup(long sequence, boolean isReset, LogPosition base, List<LogEntry> entries) {
  private static final int MAGIC = 0x52564D4C; // "RVML"
  private static final int HEADER_BYTES = 16;
  private static final EntryType[] ENTRY_TYPES = EntryType.values();

  /** Replaces the content of {@code writer} with this group. */
  void encode(ByteWriter writer, long segmentNumber, long fileOffset) {
    writer.truncateTo(0);
    writer.writeInt(MAGIC).writeInt(0).writeLong(0);
    writer
        .writeVarLong(sequence)
        .writeBoolean(isReset)
        .writeVarLong(base.index())
        .writeVarLong(base.term());
    for (LogEntry entry : entries) {
      writer.writeVarLong(entry.term()).writeEnum(entry.type()).writeBytes(entry.payload());
    }
    int bodyBytes = writer.getSize() - HEADER_BYTES;
    writer.setInt(4, bodyBytes);
    writer.setInt(8, computeHeaderChecksum(segmentNumber, fileOffset, bodyBytes));
    writer.setInt(12, computeChecksum(writer.getBuffer(), HEADER_BYTES, bodyBytes));
  }

  /**
   * Returns the encoded size of the group at {@code bytes[offset]}, or 0 if no valid header is
   * there. The body may still be damaged or incomplete.
   */
  static int readGroupBytes(byte[] bytes, int offset, long segmentNumber, long fileOffset) {
    if (bytes.length - offset < HEADER_BYTES || bytes[offset] != (byte) (MAGIC >>> 24)) {
      return 0;
    }
    ByteReader reader = new ByteReader(bytes, offset, HEADER_BYTES);
    if (reader.readInt() != MAGIC) {
      return 0;
    }
    int bodyBytes = reader.readInt();
    boolean isValid =
        bodyBytes > 0
            && reader.readInt() == computeHeaderChecksum(segmentNumber, fileOffset, bodyBytes);
    return isValid ? Math.max(0, HEADER_BYTES + bodyBytes) : 0;
  }

  /** Returns the group whose size {@link #readGroupBytes} returned, or null if it is not intact. */
  static @Nullable EntryGroup decode(byte[] bytes, int offset, int groupBytes) {
    if (groupBytes == 0 || groupBytes > bytes.length - offset) {
      return null;
    }
    ByteReader reader = new ByteReader(bytes, offset, groupBytes);
    reader.skipBytes(HEADER_BYTES - Integer.BYTES);
    if (reader.readInt() != computeChecksum(bytes, reader.getPosition(), reader.getRemaining())) {
      return null;
    }
    long sequence = reader.readVarLong();
    boolean isReset = reader.readBoolean();
    LogPosition base = new LogPosition(reader.readVarLong(), reader.readVarLong());
    List<LogEntry> entries = new ArrayList<>();
    while (reader.hasRemaining()) {
      long index = base.index() + entries.size() + 1;
      entries.add(
          new LogEntry(
              index, reader.readVarLong(), reader.readEnum(ENTRY_TYPES), reader.readBytes()));
    }
    return new EntryGroup(sequence, isReset, base, entries);
  }

  long getLastIndex() {
    return base.index() + entries.size();
  }

  private static int computeHeaderChecksum(long segmentNumber, long fileOffset, int bodyBytes) {
    ByteWriter writer =
        new ByteWriter(20).writeLong(segmentNumber).writeLong(fileOffset).writeInt(bodyBytes);
    return computeChecksum(writer.getBuffer(), 0, writer.getSize());
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
