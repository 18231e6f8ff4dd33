package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/** Lets a node take part in a cold start without the members {@code absentIds}. */
public record VouchRequest(List<Integer> absentIds) implements AdminRequest {
  public static VouchRequest readFrom(ByteReader reader) {
    return new VouchRequest(reader.readList(ByteReader::readVarInt));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(absentIds, (element, output) -> output.writeVarInt(element));
  }
}
