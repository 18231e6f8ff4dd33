package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Measures the delay of a node. The node returns this message at the point where it would start a
 * read, so the round trip covers its links to the client and to the leader, and its own lag.
 */
public record DelayProbe() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
