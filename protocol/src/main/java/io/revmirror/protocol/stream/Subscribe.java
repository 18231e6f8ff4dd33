package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Starts the stream after a batch boundary. The reply is {@link Subscribed}, or a failure with
 * {@code COMPACTED} or {@code HISTORY_MISMATCH}.
 */
public record Subscribe(long revision, long historyHash) implements Message {
  public static Subscribe readFrom(ByteReader reader) {
    return new Subscribe(reader.readVarLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeLong(historyHash);
  }
}
