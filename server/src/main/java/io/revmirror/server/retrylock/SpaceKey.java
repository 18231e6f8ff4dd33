package io.revmirror.server.retrylock;

import io.revmirror.server.validation.HashedKey;

/** A row key or an index position with its space, for hash maps. */
record SpaceKey(int space, HashedKey key) implements Comparable<SpaceKey> {
  SpaceKey(int space, byte[] bytes) {
    this(space, new HashedKey(bytes));
  }

  @Override
  public int compareTo(SpaceKey other) {
    return space != other.space ? Integer.compare(space, other.space) : key.compareTo(other.key);
  }
}
