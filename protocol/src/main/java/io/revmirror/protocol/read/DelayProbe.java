package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Measures the delay of a node. The node returns this message at the point where it would start a
 * read, so the round trip covers its links to the client and to the leader, and its own lag.
 *
 * @param revision 0 in a request; in a reply, the revision that such a read would have
 */
public record DelayProbe(long revision) implements Message {
  public DelayProbe() {
    this(0);
  }

  public static DelayProbe readFrom(ByteReader reader) {
    return new DelayProbe(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
