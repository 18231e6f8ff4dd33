package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;

/**
 * A replicated change of a client session. A commit needs none: it carries its transaction id.
 *
 * @param id the session, and the sequence where the type has one
 * @param revision the leader's revision when it made the change
 */
public record SessionChange(Type type, TransactionId id, long revision) {
  private static final Type[] TYPES = Type.values();

  /** The ordinal is the encoding, so constants are append-only. */
  public enum Type {
    /** Has {@link Session#getScopeId} in place of a sequence. */
    OPEN,
    EXPIRE,
    /** Raises the watermark to the sequence and discards the outcomes up to it. */
    ACKNOWLEDGE,
    /** Keeps the sequence's outcome, or else a fence, although the watermark passes it. */
    RETAIN,
    /** Records that the sequence did not commit and never will. */
    FENCE,
    /** Records that the sequence succeeded without changing anything. */
    COMMIT_NO_OP,
    /** Fences every sequence up to this one that has no outcome. Needs an upgraded cluster. */
    FENCE_THROUGH
  }

  static SessionChange readFrom(ByteReader reader) {
    return new SessionChange(
        reader.readEnum(TYPES), TransactionId.readFrom(reader), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    id.writeTo(writer.writeEnum(type));
    writer.writeVarLong(revision);
  }
}
