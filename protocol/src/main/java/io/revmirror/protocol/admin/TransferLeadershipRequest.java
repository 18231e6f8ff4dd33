package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Asks the leader to make {@code nodeId} the leader. */
public record TransferLeadershipRequest(int nodeId) implements AdminRequest {
  public static TransferLeadershipRequest readFrom(ByteReader reader) {
    return new TransferLeadershipRequest(reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
  }
}
