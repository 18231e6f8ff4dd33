package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/** Reads the rows of several keys. The reply is {@link MultiGetReply}. */
public record MultiGetRequest(long viewId, List<byte[]> keys) implements ViewRequest {
  public static final int MAX_KEY_COUNT = 128;

  public static MultiGetRequest readFrom(ByteReader reader) {
    return new MultiGetRequest(
        reader.readVarLong(), reader.readList(MAX_KEY_COUNT, ByteReader::readBytes));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId).writeList(keys, (key, output) -> output.writeBytes(key));
  }
}
