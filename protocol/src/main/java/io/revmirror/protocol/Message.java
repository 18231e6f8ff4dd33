package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteWriter;

/**
 * An immutable wire message. Each implementation has a static {@code readFrom} method and a {@link
 * MessageType} in the message table.
 */
public interface Message {
  /** Writes the fields, without the frame header. May be called from any thread, repeatedly. */
  void writeTo(ByteWriter writer);

  /**
   * Writes the fields that {@link WireVersion#V0_4_0} added. They follow those of {@link #writeTo},
   * and are omitted on a connection of an earlier version, so {@code readFrom} reads them only if
   * bytes remain.
   */
  default void writeExtensionTo(ByteWriter writer) {}

  /**
   * Like {@link #writeExtensionTo}, for the fields that {@link WireVersion#V0_5_0} added after
   * those.
   */
  default void writeSecondExtensionTo(ByteWriter writer) {}
}
