package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Reads the index definitions. The reply is {@link CatalogReply}. */
public record CatalogRequest(long viewId) implements ViewRequest {
  public static CatalogRequest readFrom(ByteReader reader) {
    return new CatalogRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
  }
}
