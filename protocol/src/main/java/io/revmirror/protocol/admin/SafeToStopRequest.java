package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Asks the leader to confirm that a verified, current majority remains without {@code nodeId}. */
public record SafeToStopRequest(int nodeId) implements AdminRequest {
  public static SafeToStopRequest readFrom(ByteReader reader) {
    return new SafeToStopRequest(reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
  }
}
