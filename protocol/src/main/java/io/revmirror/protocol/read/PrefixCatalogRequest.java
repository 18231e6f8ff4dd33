package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Reads the keyspaces and schemas, from V0_6_0 on. The reply is {@link PrefixCatalogReply}. */
public record PrefixCatalogRequest(long viewId) implements ViewRequest {
  public static PrefixCatalogRequest readFrom(ByteReader reader) {
    return new PrefixCatalogRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
  }
}
