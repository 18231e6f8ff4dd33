package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Message;

/** Fences a transaction id and asks for its outcome. The reply is {@link Resolved}. */
public record ResolveRequest(TransactionId transactionId) implements Message {
  public static ResolveRequest readFrom(ByteReader reader) {
    return new ResolveRequest(TransactionId.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    transactionId.writeTo(writer);
  }
}
