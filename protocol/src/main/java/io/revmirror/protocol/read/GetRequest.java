package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Reads one row. The reply is {@link GetReply}. */
public record GetRequest(long viewId, byte[] key) implements ViewRequest {
  public static GetRequest readFrom(ByteReader reader) {
    return new GetRequest(reader.readVarLong(), reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId).writeBytes(key);
  }
}
