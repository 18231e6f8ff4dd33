package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A half-open range of row keys or index positions.
 *
 * @param from the inclusive lower bound
 * @param toExclusive the exclusive upper bound, or null for none
 */
public record KeyRange(byte[] from, byte @Nullable [] toExclusive) {
  public static final KeyRange ALL = new KeyRange(new byte[0], null);

  public static KeyRange ofPrefix(byte[] prefix) {
    return new KeyRange(prefix, Keys.getPrefixEnd(prefix));
  }

  public static KeyRange ofKey(byte[] key) {
    return new KeyRange(key, Keys.getSuccessor(key));
  }

  public static KeyRange readFrom(ByteReader reader) {
    return new KeyRange(reader.readBytes(), reader.readNullableBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(from).writeNullableBytes(toExclusive);
  }

  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(from, key) <= 0 && isBelowEnd(key);
  }

  public boolean isEmpty() {
    return !isBelowEnd(from);
  }

  /** Returns whether every key of {@code other} is in this range. */
  public boolean encloses(KeyRange other) {
    boolean enclosesEnd =
        toExclusive == null
            || (other.toExclusive != null
                && Arrays.compareUnsigned(other.toExclusive, toExclusive) <= 0);
    return (enclosesEnd && Arrays.compareUnsigned(from, other.from) <= 0) || other.isEmpty();
  }

  /** Returns the keys in both ranges, which may be an empty range. */
  public KeyRange intersectWith(KeyRange other) {
    return new KeyRange(
        Arrays.compareUnsigned(from, other.from) >= 0 ? from : other.from,
        other.toExclusive != null && isBelowEnd(other.toExclusive)
            ? other.toExclusive
            : toExclusive);
  }

  /** Returns the part that a scan has covered once it has returned {@code lastKey}. */
  public KeyRange getConsumedRange(byte[] lastKey, boolean reverse) {
    return intersectWith(
        reverse ? new KeyRange(lastKey, null) : new KeyRange(from, Keys.getSuccessor(lastKey)));
  }

  /** Returns the part that a scan has yet to cover once it has returned {@code lastKey}. */
  public KeyRange getRemainingRange(byte[] lastKey, boolean reverse) {
    return intersectWith(
        reverse ? new KeyRange(from, lastKey) : new KeyRange(Keys.getSuccessor(lastKey), null));
  }

  /** Returns a view of this range of {@code map}, whose keys are in {@link Keys#ORDER}. */
  public <V> NavigableMap<byte[], V> selectEntries(NavigableMap<byte[], V> map) {
    byte[] end = isEmpty() ? from : toExclusive;
    return end == null ? map.tailMap(from, true) : map.subMap(from, true, end, false);
  }

  /** Returns a range of the same valid keys whose bounds are at most a byte longer than a key. */
  public KeyRange truncateBounds() {
    return new KeyRange(
        truncateBound(from), toExclusive == null ? null : truncateBound(toExclusive));
  }

  private static byte[] truncateBound(byte[] bound) {
    return Arrays.copyOf(bound, Math.min(bound.length, Limits.MAX_KEY_BYTES + 1));
  }

  private boolean isBelowEnd(byte[] key) {
    return toExclusive == null || Arrays.compareUnsigned(key, toExclusive) < 0;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyRange range
        && Arrays.equals(from, range.from)
        && Arrays.equals(toExclusive, range.toExclusive);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(from) + Arrays.hashCode(toExclusive);
  }

  @Override
  public String toString() {
    String end = toExclusive == null ? "unbounded" : Keys.toDisplayString(toExclusive);
    return "[" + Keys.toDisplayString(from) + ", " + end + ")";
  }
}
