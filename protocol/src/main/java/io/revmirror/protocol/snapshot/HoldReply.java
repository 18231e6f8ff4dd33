package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Says whether the answering node can serve chunks of the held snapshot.
 *
 * @param isLeader whether it serves them only if no other node can. An idle leader reports false.
 */
public record HoldReply(boolean hasSnapshot, boolean isLeader) implements Message {
  public static HoldReply readFrom(ByteReader reader) {
    return new HoldReply(reader.readBoolean(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(hasSnapshot).writeBoolean(isLeader);
  }
}
