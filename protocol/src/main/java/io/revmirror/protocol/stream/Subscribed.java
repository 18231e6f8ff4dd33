package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** The subscription is accepted, and {@link BatchFrame} pushes follow. */
public record Subscribed() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
