package io.revmirror.client.internal.codec;

import java.io.IOException;

/** Decodes JSON with the application's class and encodes the result again. */
@FunctionalInterface
interface RoundTrip {
  /** One update has decoded too much JSON. */
  final class ProbeLimitException extends IOException {
    private static final long serialVersionUID = 1;

    ProbeLimitException(String message) {
      super(message);
    }
  }

  JsonTree reencodeTree(JsonTree stored) throws IOException;
}
