package io.revmirror.client;

import java.io.IOException;

/** Converts the values of a {@link Table} to and from bytes. Implementations are thread-safe. */
public interface ValueCodec<T> {

  /** Returns the value in {@code bytes}, which the codec may keep but must not modify. */
  T decode(byte[] bytes) throws IOException;

  /** Returns a new array that holds {@code value}. */
  byte[] encode(T value) throws IOException;

  /** Encodes {@code value} as the replacement of {@code previousBytes}, which were read. */
  default byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    return encode(value);
  }
}
