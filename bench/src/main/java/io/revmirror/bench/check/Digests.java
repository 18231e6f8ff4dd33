package io.revmirror.bench.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.TargetView;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The 64-bit hashes that stand for values and query results in a history. */
public final class Digests {
  /** The hash of an absent row, and the digest of no rows. */
  public static final long ABSENT = 0;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Digests() {}

  static long hashValue(byte @Nullable [] value) {
    return value == null ? ABSENT : HASHER.hashBytesToLong(value) | 1;
  }

  /** Returns the order-dependent digest of the rows in {@code digest} followed by one more. */
  public static long appendRow(long digest, byte[] key, byte[] value) {
    return appendRow(digest, key, hashValue(value));
  }

  static long appendRow(long digest, byte[] key, long valueHash) {
    return HASHER.hashLongLongLongToLong(digest, HASHER.hashBytesToLong(key), valueHash);
  }

  /**
   * Returns the digest of the first {@code limit} rows that {@code view} has in an entry, and
   * passes their keys to {@code keyVisitor}.
   */
  public static long digestEntry(
      TargetView view, TableLayout table, int entryId, int limit, Consumer<byte[]> keyVisitor) {
    long[] digest = {ABSENT};
    view.findRows(
        table.getType(),
        table.getEntryName(entryId),
        limit,
        (key, value) -> {
          digest[0] = appendRow(digest[0], key, value);
          keyVisitor.accept(key);
        });
    return digest[0];
  }
}
