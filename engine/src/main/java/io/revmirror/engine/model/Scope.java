package io.revmirror.engine.model;

import static java.util.stream.Collectors.joining;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The keys under a set of disjoint prefixes: the keyspaces that a partial mirror holds, or those
 * that a store declares. Immutable; callers must not modify the arrays.
 */
public final class Scope {
  /** Every key. Its only prefix is empty, which that of a keyspace never is. */
  public static final Scope ALL = new Scope(new byte[][] {new byte[0]});

  public static final Scope NONE = new Scope(new byte[0][]);
  public static final int NOT_FOUND = -1;

  /** In {@link Keys#ORDER}. None starts with another. */
  private final byte[][] prefixes;

  private Scope(byte[][] prefixes) {
    this.prefixes = prefixes;
  }

  /**
   * Returns the scope of the keyspaces with {@code prefixes}, which may repeat.
   *
   * @throws IllegalArgumentException if a prefix is empty, too long or inside another, or if there
   *     are too many
   */
  public static Scope of(Collection<byte[]> prefixes) {
    TreeSet<byte[]> sorted = new TreeSet<>(Keys.ORDER);
    prefixes.forEach(prefix -> sorted.add(prefix.clone()));
    if (sorted.size() > Limits.MAX_KEYSPACE_COUNT) {
      throw new IllegalArgumentException(
          sorted.size() + " keyspaces exceed the limit of " + Limits.MAX_KEYSPACE_COUNT);
    }
    byte[][] array = sorted.toArray(byte[][]::new);
    for (int index = 0; index < array.length; index++) {
      if (array[index].length == 0 || array[index].length > Limits.MAX_KEYSPACE_PREFIX_BYTES) {
        throw new IllegalArgumentException(
            "a keyspace prefix has %d bytes, expected 1 to %d"
                .formatted(array[index].length, Limits.MAX_KEYSPACE_PREFIX_BYTES));
      }
      if (index > 0 && Keys.hasPrefix(array[index], array[index - 1])) {
        throw new IllegalArgumentException(
            "the keyspaces '%s' and '%s' overlap"
                .formatted(
                    Keys.toDisplayString(array[index - 1]), Keys.toDisplayString(array[index])));
      }
    }
    return new Scope(array);
  }

  /** Like {@link #of(Collection)}, for UTF-8 prefixes. */
  public static Scope of(String... prefixes) {
    return of(Arrays.stream(prefixes).map(Keys::fromString).toList());
  }

  public static Scope readFrom(ByteReader reader) {
    List<byte[]> prefixes = reader.readList(Limits.MAX_KEYSPACE_COUNT, ByteReader::readBytes);
    if (prefixes.size() == 1 && prefixes.getFirst().length == 0) {
      return ALL;
    }
    try {
      return of(prefixes);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid scope: " + e.getMessage(), e);
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(getPrefixes(), (prefix, output) -> output.writeBytes(prefix));
  }

  public boolean isAll() {
    return prefixes.length == 1 && prefixes[0].length == 0;
  }

  public List<byte[]> getPrefixes() {
    return List.of(prefixes);
  }

  public int getPrefixCount() {
    return prefixes.length;
  }

  /** Returns the total length of the prefixes. */
  public int countBytes() {
    int byteCount = 0;
    for (byte[] prefix : prefixes) {
      byteCount += prefix.length;
    }
    return byteCount;
  }

  public byte[] getPrefix(int prefixIndex) {
    return prefixes[prefixIndex];
  }

  public boolean containsKey(byte[] key) {
    return findPrefixOf(key) != NOT_FOUND;
  }

  /** Returns whether {@code range} is empty or lies inside one prefix. */
  public boolean containsRange(KeyRange range) {
    int index = findPrefixOf(range.from());
    return range.isEmpty()
        || (index != NOT_FOUND && KeyRange.ofPrefix(prefixes[index]).encloses(range));
  }

  /** Returns whether every row that the index can cover is in this scope. */
  public boolean containsIndex(IndexSpec spec) {
    return containsKey(spec.keyPrefix());
  }

  /** Returns the indexes of the prefixes that hold a key with {@code keyPrefix}. */
  public BitSet findOverlappingPrefixes(byte[] keyPrefix) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < prefixes.length; index++) {
      indexes.set(
          index,
          Keys.hasPrefix(keyPrefix, prefixes[index]) || Keys.hasPrefix(prefixes[index], keyPrefix));
    }
    return indexes;
  }

  /** Returns whether each prefix of {@code other} equals one of this scope. */
  public boolean hasPrefixes(Scope other) {
    return equals(other)
        || Arrays.stream(other.prefixes).allMatch(prefix -> indexOf(prefix) != NOT_FOUND);
  }

  /** Returns the index of the prefix that equals {@code prefix}, or {@link #NOT_FOUND}. */
  public int indexOf(byte[] prefix) {
    return Math.max(NOT_FOUND, Arrays.binarySearch(prefixes, prefix, Keys.ORDER));
  }

  /** Returns the index of the prefix that {@code key} starts with, or {@link #NOT_FOUND}. */
  public int findPrefixOf(byte[] key) {
    return findPrefixOf(key, 0, key.length);
  }

  /** Like {@link #findPrefixOf(byte[])}, for a key inside {@code buffer}. */
  public int findPrefixOf(byte[] buffer, int keyOffset, int keyLength) {
    int low = 0;
    int high = prefixes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] prefix = prefixes[middle];
      int keyEnd = keyOffset + Math.min(keyLength, prefix.length);
      int order = Arrays.compareUnsigned(buffer, keyOffset, keyEnd, prefix, 0, prefix.length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return NOT_FOUND;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Scope scope && Arrays.deepEquals(prefixes, scope.prefixes);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(prefixes);
  }

  @Override
  public String toString() {
    return isAll()
        ? "all keys"
        : Arrays.stream(prefixes).map(Keys::toDisplayString).collect(joining(", ", "[", "]"));
  }
}
