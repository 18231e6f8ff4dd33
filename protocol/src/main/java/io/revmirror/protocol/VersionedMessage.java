package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteWriter;

/**
 * A message whose fields depend on the {@link WireVersion} of its connection. Its {@code writeTo}
 * and its static {@code readFrom} both take that version, and test it at each field that a later
 * release introduced.
 */
public interface VersionedMessage extends Message {
  @Override
  void writeTo(ByteWriter writer, WireVersion version);

  /** Writes the fields of {@link WireVersion#CURRENT}. */
  @Override
  default void writeTo(ByteWriter writer) {
    writeTo(writer, WireVersion.CURRENT);
  }
}
