package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The final outcome of a transaction id.
 *
 * @param revision 0 if it did not commit
 */
public record Resolved(boolean committed, long revision) implements Message {
  public static Resolved readFrom(ByteReader reader) {
    return new Resolved(reader.readBoolean(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(committed).writeVarLong(revision);
  }
}
