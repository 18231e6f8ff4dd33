package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * A majority has synced the commit.
 *
 * @param deletedCount the rows that it deleted, or {@link #UNKNOWN_COUNT}
 */
public record Committed(long revision, int deletedCount) implements Message {
  /** The recorded outcome of a transaction id has no count. */
  public static final int UNKNOWN_COUNT = -1;

  public Committed(long revision) {
    this(revision, 0);
  }

  public static Committed readFrom(ByteReader reader) {
    return new Committed(reader.readVarLong(), reader.readVarInt() - 1);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    writer.writeVarInt(deletedCount + 1);
  }
}
