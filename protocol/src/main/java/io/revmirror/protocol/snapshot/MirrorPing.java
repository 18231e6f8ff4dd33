package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Pushed by a node on the stream of a serving mirror, which pushes it back at once. */
public record MirrorPing() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
