package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** A batch boundary at or after every commit acknowledged before the probe arrived. */
public record ProbeReply(long revision, long historyHash, long digest) implements Message {
  public static ProbeReply readFrom(ByteReader reader) {
    return new ProbeReply(reader.readVarLong(), reader.readLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeLong(historyHash).writeLong(digest);
  }
}
