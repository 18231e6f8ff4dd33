package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The index definitions at the revision of the view.
 *
 * @param catalog the indexes that the identity may read
 * @param hiddenIndexPointers for each key prefix that it may write, the pointers of the other
 *     indexes that cover it, truncated to the request's {@code memberNames}, possibly to ""
 */
public record CatalogReply(
    long revision, IndexCatalog catalog, List<IndexedPointer> hiddenIndexPointers)
    implements Message {
  public static CatalogReply readFrom(ByteReader reader) {
    return new CatalogReply(
        reader.readVarLong(),
        IndexCatalog.readFrom(reader),
        reader.readList(IndexedPointer::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    catalog.writeTo(writer);
    writer.writeList(hiddenIndexPointers, IndexedPointer::writeTo);
  }
}
