package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteWriter;

/**
 * Asks a node to be part of a cluster. The reply is {@code Success} once that cluster exists.
 *
 * <p>A node without a cluster id refuses every {@code Hello}, and takes this request as the first
 * message of a connection instead.
 */
public record InitRequest() implements AdminRequest {
  @Override
  public void writeTo(ByteWriter writer) {}
}
