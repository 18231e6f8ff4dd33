package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** An encoded snapshot manifest. */
public record ManifestReply(byte[] bytes) implements Message {
  public static ManifestReply readFrom(ByteReader reader) {
    return new ManifestReply(reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }
}
