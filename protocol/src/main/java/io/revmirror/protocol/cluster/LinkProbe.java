package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Measures the network's round trip to a node, which answers at once with a {@link LinkProbeReply}.
 *
 * @param claimsSlot whether the connection carries a stream, and so takes one of a replica's slots
 *     until it closes
 */
public record LinkProbe(boolean claimsSlot) implements Message {
  public static LinkProbe readFrom(ByteReader reader) {
    return new LinkProbe(reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(claimsSlot);
  }
}
