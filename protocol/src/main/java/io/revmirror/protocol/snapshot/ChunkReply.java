package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** A compressed chunk, which the receiver verifies against its manifest. */
public record ChunkReply(byte[] bytes) implements Message {
  public static ChunkReply readFrom(ByteReader reader) {
    return new ChunkReply(reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }
}
