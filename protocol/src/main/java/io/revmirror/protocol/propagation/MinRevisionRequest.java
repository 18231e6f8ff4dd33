package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Pushed to a mirror, which answers with a {@link MinRevisionReport} of at least the committed
 * {@code revision}.
 */
public record MinRevisionRequest(long revision) implements Message {

  public static MinRevisionRequest readFrom(ByteReader reader) {
    return new MinRevisionRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
