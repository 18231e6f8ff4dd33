package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Starts the stream after a batch boundary. The reply is {@link Subscribed}, or a failure with
 * {@code COMPACTED} or {@code HISTORY_MISMATCH}.
 */
public record Subscribe(long revision, long historyHash, Mode mode) implements Message {
  /** What the subscriber holds and accepts. */
  public enum Mode {
    /**
     * It holds no data. It may start after any retained revision, also inside a batch, and {@code
     * historyHash} is ignored.
     */
    WATCH,
    /** It holds the data of {@code revision}. */
    REPLICA,
    /** A replica that prefers {@link CompressedBatchFrame}s. */
    COMPRESSED_REPLICA
  }

  public boolean isReplica() {
    return mode != Mode.WATCH;
  }

  public static Subscribe readFrom(ByteReader reader) {
    return new Subscribe(reader.readVarLong(), reader.readLong(), reader.readEnum(Mode.values()));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeLong(historyHash).writeEnum(mode);
  }
}
