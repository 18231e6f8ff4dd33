package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Encoded Raft messages, pushed from one node to another. */
public record RaftPayload(byte[] bytes) implements Message {
  public static RaftPayload readFrom(ByteReader reader) {
    return new RaftPayload(reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }
}
