package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;

/** Finds the encodings in one JSON value that the mapper guesses at, or that a query would miss. */
@FunctionalInterface
interface EncodingCheck {
  EncodingCheck NONE = scan -> scan.skipValue();

  /** Consumes the next value of {@code scan}, which is neither null nor an array. */
  void checkValue(EncodingScan scan) throws IOException;

  /** Consumes the next value, which is an array. Like an index, the default reads its elements. */
  default void checkArray(EncodingScan scan) throws IOException {
    scan.checkElements(this);
  }
}
