package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;

/** Finds the spellings in one JSON value that the mapper guesses at, or that a query would miss. */
@FunctionalInterface
interface SpellingCheck {
  SpellingCheck NONE = scan -> scan.skipValue();

  /** Consumes the next value of {@code scan}, which is neither null nor an array. */
  void checkValue(SpellingScan scan) throws IOException;
}
