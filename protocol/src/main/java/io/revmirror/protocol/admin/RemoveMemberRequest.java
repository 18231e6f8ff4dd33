package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Asks the leader to remove a member. Its id can never be used again. */
public record RemoveMemberRequest(int nodeId) implements AdminRequest {
  public static RemoveMemberRequest readFrom(ByteReader reader) {
    return new RemoveMemberRequest(reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
  }
}
