package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Answers the one outstanding {@link PeerPing} of a connection. */
public record PeerPong() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
