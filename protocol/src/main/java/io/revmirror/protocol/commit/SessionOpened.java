package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** A client session whose creation has committed. */
public record SessionOpened(long sessionId) implements Message {
  public static SessionOpened readFrom(ByteReader reader) {
    return new SessionOpened(reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(sessionId);
  }
}
