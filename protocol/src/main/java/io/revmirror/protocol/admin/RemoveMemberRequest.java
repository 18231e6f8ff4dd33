package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * Asks the leader to remove a member. Its id can never be used again.
 *
 * @param laggingIds the nodes that the client did not find caught up
 */
public record RemoveMemberRequest(int nodeId, List<Integer> laggingIds) implements AdminRequest {
  public static RemoveMemberRequest readFrom(ByteReader reader) {
    return new RemoveMemberRequest(reader.readVarInt(), reader.readList(ByteReader::readVarInt));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeList(laggingIds, (id, output) -> output.writeVarInt(id));
  }
}
