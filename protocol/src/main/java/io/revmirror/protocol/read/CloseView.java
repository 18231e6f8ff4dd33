package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Releases a view. Sent as a push, with no reply. */
public record CloseView(long viewId) implements Message {
  public static CloseView readFrom(ByteReader reader) {
    return new CloseView(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
  }
}
