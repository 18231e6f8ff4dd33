package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Starts the stream after a batch boundary. The reply is {@link Subscribed}, or a failure with
 * {@code COMPACTED} or {@code HISTORY_MISMATCH}.
 *
 * @param isReplica false for a subscriber that holds no data. It may start after any retained
 *     revision, also inside a batch, and {@code historyHash} is ignored.
 */
public record Subscribe(long revision, long historyHash, boolean isReplica) implements Message {
  public Subscribe(long revision, long historyHash) {
    this(revision, historyHash, true);
  }

  public static Subscribe readFrom(ByteReader reader) {
    return new Subscribe(reader.readVarLong(), reader.readLong(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeLong(historyHash).writeBoolean(isReplica);
  }
}
