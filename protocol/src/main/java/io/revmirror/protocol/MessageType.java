package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One row of the message table.
 *
 * @param id the type byte of the frame, from 1 to 255; never reused for another message
 */
public record MessageType<T extends Message>(
    int id, Class<T> messageClass, BiFunction<ByteReader, WireVersion, T> decoder) {
  /** Creates the type of a message whose fields are the same in every version. */
  public MessageType(int id, Class<T> messageClass, Function<ByteReader, T> decoder) {
    this(id, messageClass, (reader, _) -> decoder.apply(reader));
  }
}
