package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Message;

/** Pushed when an attempt waits for a hot entry, so that it leaves its client's window. */
public record CommitDeferred(TransactionId transactionId) implements Message {
  public static CommitDeferred readFrom(ByteReader reader) {
    return new CommitDeferred(TransactionId.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    transactionId.writeTo(writer);
  }
}
