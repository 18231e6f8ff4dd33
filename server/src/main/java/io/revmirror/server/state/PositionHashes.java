package io.revmirror.server.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Hashes a row by its key, and an index entry by its first field. A change can be in a read with a
 * hash only if it has the same one, so a hash can prove that a read is unchanged, but never the
 * opposite.
 */
public final class PositionHashes {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private PositionHashes() {}

  public static int hashKey(byte[] key) {
    return hashKey(key, 0, key.length);
  }

  /** Returns the hash of all entries in {@code positions}, if they share their first field. */
  public static OptionalInt hashEntryRange(IndexDefinition index, KeyRange positions) {
    byte[] from = positions.from();
    int fieldLength = getFirstFieldLength(index, from, 0);
    return fieldLength <= from.length
            && KeyRange.ofPrefix(Arrays.copyOf(from, fieldLength)).encloses(positions)
        ? OptionalInt.of(hashEntry(index, from, 0))
        : OptionalInt.empty();
  }

  static int hashKey(byte[] buffer, int start, int length) {
    return (int) HASHER.hashBytesToLong(buffer, start, length) + Keys.ROW_SPACE;
  }

  /** Hashes the entry whose index key begins at {@code start}. */
  static int hashEntry(IndexDefinition index, byte[] buffer, int start) {
    return (int) HASHER.hashBytesToLong(buffer, start, getFirstFieldLength(index, buffer, start))
        + index.id();
  }

  /** Returns the encoded length of the first field, which exceeds the buffer if it is truncated. */
  static int getFirstFieldLength(IndexDefinition index, byte[] buffer, int start) {
    return switch (index.spec().fields().getFirst().type()) {
      case BOOLEAN -> 1;
      case INTEGER -> Long.BYTES;
      case STRING, INSTANT -> {
        int end = start + 2;
        while (end <= buffer.length && !(buffer[end - 2] == 0 && buffer[end - 1] == 1)) {
          end++;
        }
        yield end - start;
      }
    };
  }
}
