package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks for the newest snapshot. The reply is {@link ManifestReply}. */
public record ManifestRequest() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
