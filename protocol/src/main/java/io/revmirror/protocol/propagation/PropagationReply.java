package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * No past or future permit of the node process with {@code nonce} allows a read below the requested
 * revision.
 */
public record PropagationReply(long nonce) implements Message {

  public static PropagationReply readFrom(ByteReader reader) {
    return new PropagationReply(reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(nonce);
  }
}
