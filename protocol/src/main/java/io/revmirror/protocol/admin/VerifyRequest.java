package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteWriter;

/** Asks any node to recompute its digest and indexes. The reply is {@link VerifyReply}. */
public record VerifyRequest() implements AdminRequest {
  @Override
  public void writeTo(ByteWriter writer) {}
}
