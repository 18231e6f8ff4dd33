package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks the leader which node processes may have issued a permit below {@code revision}. */
public record IssuersRequest(long revision) implements Message {

  public static IssuersRequest readFrom(ByteReader reader) {
    return new IssuersRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
