package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The keys that a range of commits put or deleted, in ascending order.
 *
 * @param throughRevision the last revision that {@code keys} covers. If it is below the requested
 *     one, the reply is full, and another request can continue after it.
 */
public record ChangedKeys(List<byte[]> keys, long throughRevision) implements Message {
  public static ChangedKeys readFrom(ByteReader reader) {
    return new ChangedKeys(reader.readList(ByteReader::readBytes), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(keys, (key, output) -> output.writeBytes(key)).writeVarLong(throughRevision);
  }
}
