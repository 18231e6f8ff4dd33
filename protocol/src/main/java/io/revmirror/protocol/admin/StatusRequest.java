package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteWriter;

/** Asks any node for its {@link NodeStatus}. */
public record StatusRequest() implements AdminRequest {
  @Override
  public void writeTo(ByteWriter writer) {}
}
