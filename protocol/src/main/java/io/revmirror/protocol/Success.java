package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteWriter;

/**
 * The reply to a request that succeeded and has no result. As a push, it reports that more bytes of
 * an incomplete request have arrived.
 */
public record Success() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
