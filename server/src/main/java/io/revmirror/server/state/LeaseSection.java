package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Keys;

/**
 * The optional start of a checkpoint's state attachment: {@code 0x80 0x00 table:bytes}. The rest
 * starts with a varint, which is never written that way. A backup needs this part alone.
 */
public final class LeaseSection {
  private static final byte[] MARKER = {(byte) 0x80, 0};

  private LeaseSection() {}

  /** Returns the encoded {@link LeaseTable} of {@code attachment}. */
  public static byte[] readTable(byte[] attachment) {
    return readTable(attachment, new ByteReader(attachment));
  }

  /** {@code reader} is at the start of {@code attachment}, and ends after the section. */
  static byte[] readTable(byte[] attachment, ByteReader reader) {
    if (!Keys.hasPrefix(attachment, MARKER)) {
      return new byte[0];
    }
    reader.skipBytes(MARKER.length);
    return reader.readBytes();
  }

  /** An empty {@code table} adds nothing, so 0.5.0 reads the attachments of a mixed cluster. */
  static byte[] prependTable(byte[] table, byte[] attachment) {
    return table.length == 0
        ? attachment
        : new ByteWriter().writeRaw(MARKER).writeBytes(table).writeRaw(attachment).toByteArray();
  }
}
