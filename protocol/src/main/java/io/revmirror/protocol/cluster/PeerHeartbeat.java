package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Keeps a peer connection alive, and reports the sender's replica digest at {@code appliedIndex}.
 */
public record PeerHeartbeat(long appliedIndex, long digest) implements Message {
  public static PeerHeartbeat readFrom(ByteReader reader) {
    return new PeerHeartbeat(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(digest);
  }
}
