package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * Asks the leader to confirm that a verified, current majority remains without {@code nodeId}.
 *
 * @param laggingIds the nodes that the client did not find caught up
 */
public record SafeToStopRequest(int nodeId, List<Integer> laggingIds) implements AdminRequest {
  public static SafeToStopRequest readFrom(ByteReader reader) {
    return new SafeToStopRequest(reader.readVarInt(), reader.readList(ByteReader::readVarInt));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeList(laggingIds, (id, output) -> output.writeVarInt(id));
  }
}
