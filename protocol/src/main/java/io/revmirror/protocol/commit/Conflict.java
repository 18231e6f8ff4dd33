package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The commit was rejected because something that it read has changed.
 *
 * @param space 0 for a row, otherwise an index id
 * @param key the row key or index position that changed
 * @param revision the revision at or after which a retry must read
 */
public record Conflict(int space, byte[] key, long revision) implements Message {
  public static Conflict readFrom(ByteReader reader) {
    return new Conflict(reader.readVarInt(), reader.readBytes(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(space).writeBytes(key).writeVarLong(revision);
  }
}
