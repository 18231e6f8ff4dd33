package io.revmirror.client.internal.codec;

import java.io.IOException;

/** Decodes JSON with the application's class and encodes the result again. */
@FunctionalInterface
interface RoundTrip {
  JsonTree reencodeTree(JsonTree stored) throws IOException;
}
