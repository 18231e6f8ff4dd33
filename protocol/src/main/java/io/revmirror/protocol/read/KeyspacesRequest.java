package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks one node for its {@link KeyspacesReply}, from V0_6_0 on. */
public record KeyspacesRequest() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
