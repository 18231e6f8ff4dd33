package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks for the batches after {@code revision} that the node has in memory now. */
public record FetchRequest(long revision) implements Message {
  public static FetchRequest readFrom(ByteReader reader) {
    return new FetchRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
