package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ScopeField;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;

/**
 * Starts the stream after a batch boundary. The reply is {@link Subscribed}, or a failure with
 * {@code COMPACTED} or {@code HISTORY_MISMATCH}.
 *
 * @param scope the keyspaces to stream. Unless it is all keys, the batches are scoped.
 */
public record Subscribe(long revision, long historyHash, Mode mode, Scope scope)
    implements VersionedMessage {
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

  public Subscribe(long revision, long historyHash, Mode mode) {
    this(revision, historyHash, mode, Scope.ALL);
  }

  public static Subscribe readFrom(ByteReader reader, WireVersion version) {
    return new Subscribe(
        reader.readVarLong(),
        reader.readLong(),
        reader.readEnum(Mode.values()),
        ScopeField.readScope(reader, version));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(revision).writeLong(historyHash).writeEnum(mode);
    ScopeField.writeScope(scope, writer, version);
  }
}
