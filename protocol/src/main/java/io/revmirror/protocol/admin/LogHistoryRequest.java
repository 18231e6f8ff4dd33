package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteWriter;

/** Asks a node for its {@link LogHistory}. The node reads the entries that it has not applied. */
public record LogHistoryRequest() implements AdminRequest {
  @Override
  public void writeTo(ByteWriter writer) {}
}
