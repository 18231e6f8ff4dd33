package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Asks a node to keep replaced rows up to its memory bound, whatever their age, so that a change
 * feed can resume. Sent as a push, with no reply.
 */
public record RowHistoryHold() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
