package io.revmirror.server.validation;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** A row key for hash maps. Being comparable keeps lookups logarithmic if hashes collide. */
public record HashedKey(byte[] bytes, int hash) implements Comparable<HashedKey> {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  public HashedKey(byte[] bytes) {
    this(bytes, HASHER.hashBytesToInt(bytes));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HashedKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public int compareTo(HashedKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
