package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;

/**
 * A range that a transaction read.
 *
 * @param space 0 for row keys, the id of the index whose positions were read, or the {@linkplain
 *     #getUpdateSpace update space} of that index
 */
public record ReadRange(int space, KeyRange range) {
  private static final int UPDATE_SPACE_FLAG = 1 << 28;

  /**
   * Returns the space in which a position of the index changes when its row is written and stays
   * there. A range in both spaces of an index stands for all rows in that range.
   */
  public static int getUpdateSpace(int indexId) {
    return indexId | UPDATE_SPACE_FLAG;
  }

  public static boolean isUpdateSpace(int space) {
    return (space & UPDATE_SPACE_FLAG) != 0;
  }

  /** Returns the id of the index that {@code space} belongs to, or 0 for row keys. */
  public static int getIndexId(int space) {
    return space & ~UPDATE_SPACE_FLAG;
  }

  public static ReadRange ofKey(byte[] key) {
    return new ReadRange(Keys.ROW_SPACE, KeyRange.ofKey(key));
  }

  public static ReadRange readFrom(ByteReader reader) {
    return new ReadRange(reader.readVarInt(), KeyRange.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(space);
    range.writeTo(writer);
  }
}
