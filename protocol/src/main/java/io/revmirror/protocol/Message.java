package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteWriter;

/**
 * An immutable wire message, with a {@link MessageType} in the message table. {@link RecordCodec}
 * encodes it, unless it overrides {@link #writeTo} and has a static {@code readFrom} method. Those
 * on the path of a commit or a read do, to avoid reflection, and so do those with an extension.
 */
public interface Message {
  /** Writes the fields, without the frame header. May be called from any thread, repeatedly. */
  default void writeTo(ByteWriter writer) {
    RecordCodec.writeRecord(this, writer);
  }

  /**
   * Writes the fields that the previous protocol version lacks. They follow those of {@link
   * #writeTo}, and are omitted on a connection of that version, so {@code readFrom} reads them only
   * if bytes remain.
   */
  default void writeExtensionTo(ByteWriter writer) {}
}
