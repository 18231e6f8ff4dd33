package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** A reading of the sender's wall clock. It accompanies each heartbeat, from V0_6_0 on. */
public record PeerClock(long timeMillis) implements Message {
  public static PeerClock readFrom(ByteReader reader) {
    return new PeerClock(reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(timeMillis);
  }
}
