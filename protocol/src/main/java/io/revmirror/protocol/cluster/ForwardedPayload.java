package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** The request of a protocol adapter that one node forwards to the leader, or its reply. */
public record ForwardedPayload(byte[] bytes) implements Message {
  public static ForwardedPayload readFrom(ByteReader reader) {
    return new ForwardedPayload(reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }
}
