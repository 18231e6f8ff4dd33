package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The answer to a {@link LinkProbe}.
 *
 * @param hasRoom whether the connection holds a slot or one is free. It is advice: a full replica
 *     refuses no stream.
 */
public record LinkProbeReply(boolean hasRoom) implements Message {
  public static LinkProbeReply readFrom(ByteReader reader) {
    return new LinkProbeReply(reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(hasRoom);
  }
}
