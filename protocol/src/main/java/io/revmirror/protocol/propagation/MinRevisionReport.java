package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Pushed by a mirror that will never begin a read below {@code revision}. The first one on a
 * connection precedes its probes, and assigns their permits to the random {@code holderId}.
 */
public record MinRevisionReport(long holderId, long revision) implements Message {

  public static MinRevisionReport readFrom(ByteReader reader) {
    return new MinRevisionReport(reader.readLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(holderId).writeVarLong(revision);
  }
}
