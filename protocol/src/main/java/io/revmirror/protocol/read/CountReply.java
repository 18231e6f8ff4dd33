package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** The size of a range at the revision of the view. */
public record CountReply(long revision, long count) implements Message {
  public static CountReply readFrom(ByteReader reader) {
    return new CountReply(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeVarLong(count);
  }
}
