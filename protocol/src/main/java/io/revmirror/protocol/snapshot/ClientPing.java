package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Pushed by a node to a client that has sent it a delay probe. The client pushes it back at once. A
 * node ignores one that answers no ping, so it also serves as a keep-alive.
 */
public record ClientPing() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
