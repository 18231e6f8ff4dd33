package io.revmirror.bench.reads;

import java.util.Arrays;

/** A byte array as the key of a hash map. */
record ByteKey(byte[] bytes) {
  @Override
  public boolean equals(Object other) {
    return other instanceof ByteKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) Queries.hashBytes(bytes);
  }
}
