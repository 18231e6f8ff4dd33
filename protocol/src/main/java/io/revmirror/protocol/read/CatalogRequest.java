package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * Reads the index definitions. The reply is {@link CatalogReply}.
 *
 * @param memberNames normalized names of members that the client is about to write
 */
public record CatalogRequest(long viewId, List<String> memberNames) implements ViewRequest {
  public static CatalogRequest readFrom(ByteReader reader) {
    return new CatalogRequest(reader.readVarLong(), reader.readList(ByteReader::readString));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
    writer.writeList(memberNames, (name, output) -> output.writeString(name));
  }
}
