package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * Asks the leader to make every node write a checkpoint. The reply is {@code Committed}, with the
 * revision of the checkpoint; the nodes write it afterward.
 *
 * @param compactHistory whether the nodes then drop the history up to that revision
 */
public record CheckpointRequest(boolean compactHistory) implements AdminRequest {
  public static CheckpointRequest readFrom(ByteReader reader) {
    return new CheckpointRequest(reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(compactHistory);
  }
}
