package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteWriter;

/** Asks a node for its {@link RecoveryStatus}. */
public record RecoveryStatusRequest() implements AdminRequest {
  @Override
  public void writeTo(ByteWriter writer) {}
}
