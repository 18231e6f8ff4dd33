package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.Message;

/** The index definitions at the revision of the view. */
public record CatalogReply(long revision, IndexCatalog catalog) implements Message {
  public static CatalogReply readFrom(ByteReader reader) {
    return new CatalogReply(reader.readVarLong(), IndexCatalog.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    catalog.writeTo(writer);
  }
}
