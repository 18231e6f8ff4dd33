package io.revmirror.client.internal.transaction;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** A set that hashes its keys only when a lookup needs them, which most large reads never do. */
final class LazyKeySet {
  private final Set<ByteBuffer> hashedKeys = new HashSet<>();
  private final ArrayList<byte[]> unhashedKeys = new ArrayList<>();

  void reserveKeys(int additionalKeyCount) {
    unhashedKeys.ensureCapacity(unhashedKeys.size() + additionalKeyCount);
  }

  void addKey(byte[] key) {
    unhashedKeys.add(key);
  }

  boolean containsKey(byte[] key) {
    boolean isFound = hashedKeys.contains(ByteBuffer.wrap(key));
    while (!isFound && !unhashedKeys.isEmpty()) {
      byte[] newestKey = unhashedKeys.removeLast();
      hashedKeys.add(ByteBuffer.wrap(newestKey));
      isFound = Arrays.equals(newestKey, key);
    }
    return isFound;
  }
}
