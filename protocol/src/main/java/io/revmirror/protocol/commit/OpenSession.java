package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks the leader to create a client session. The reply is {@link SessionOpened}. */
public record OpenSession() implements Message {
  @Override
  public void writeTo(ByteWriter writer) {}
}
