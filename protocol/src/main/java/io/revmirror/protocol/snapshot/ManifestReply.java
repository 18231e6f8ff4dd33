package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** An encoded snapshot manifest, and whether the answering node is the leader. */
public record ManifestReply(byte[] bytes, boolean isLeader) implements Message {
  public static ManifestReply readFrom(ByteReader reader) {
    return new ManifestReply(reader.readBytes(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes).writeBoolean(isLeader);
  }
}
