package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks a node to reply once none of its permits allows a read below {@code revision}. */
public record PropagationRequest(long revision) implements Message {

  public static PropagationRequest readFrom(ByteReader reader) {
    return new PropagationRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
