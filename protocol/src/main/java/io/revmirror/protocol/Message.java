package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteWriter;

/**
 * An immutable wire message. Each implementation has a static {@code readFrom} method and a {@link
 * MessageType} in the message table.
 */
public interface Message {
  /** Writes the fields, without the frame header. May be called from any thread, repeatedly. */
  void writeTo(ByteWriter writer);

  /** Writes the fields that {@code version} has. Only a {@link VersionedMessage} overrides it. */
  default void writeTo(ByteWriter writer, WireVersion version) {
    writeTo(writer);
  }
}
