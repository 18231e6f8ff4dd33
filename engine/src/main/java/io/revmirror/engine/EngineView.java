package io.revmirror.engine;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Scope;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows and indexes of one revision. Any number of threads may read from a view, and any thread
 * may close it.
 *
 * <p>Reading rows or indexes throws {@link ViewExpiredException} once the view has expired, and
 * {@link IllegalStateException} once it is closed. The revision, hashes, digests, catalog and row
 * count stay readable. An index that is not in the catalog reads as empty.
 */
public interface EngineView extends RowReader, AutoCloseable {
  long getHistoryHash();

  /** Returns the incrementally maintained, order-independent hash of all rows and index entries. */
  long getDigest();

  /**
   * Returns the digest of a replica that holds only {@code scope}, with the indexes inside it. It
   * is empty unless each keyspace is {@link #getTrackedKeyspaces tracked}, and has been in a
   * snapshot that this engine has loaded or begun to write since.
   */
  OptionalLong findDigest(Scope scope);

  /** Returns the keyspaces of the catalog, after {@link Engine#trackKeyspaces}. */
  Scope getTrackedKeyspaces();

  /** Computes {@link #getDigest()} again by reading every row and index entry. */
  default long recomputeDigest() {
    return recomputeDigest(Scope.ALL);
  }

  /** Like {@link #recomputeDigest()}, for {@link #findDigest}. */
  long recomputeDigest(Scope scope);

  IndexCatalog getCatalog();

  long getRowCount();

  /** Returns the total length of all keys and values. */
  long getDataBytes();

  /** Returns the value of {@link #getRow} alone, or null if the row is absent. */
  byte @Nullable [] getValue(byte[] key);

  /** Returns {@link #getValue} for each of up to about 100 keys, overlapping the cache misses. */
  byte[] @Nullable [] getValues(List<byte[]> keys);

  /** Returns the {@code modRevision} of the row without copying it, or 0 if it is absent. */
  long getModRevision(byte[] key);

  /** Loads the rows of up to about 100 keys into the processor's cache, overlapping the misses. */
  void prefetchRows(List<byte[]> keys);

  /** Like {@link #scanRows}, with each row as a member whose index key is empty. */
  void scanRowMembers(KeyRange range, boolean reverse, long limit, IndexEntryVisitor visitor);

  /** Visits at most {@code limit} members in order of position (index key, then row key). */
  void scanIndex(
      int indexId, KeyRange positionRange, boolean reverse, long limit, IndexEntryVisitor visitor);

  default void scanIndex(
      int indexId, KeyRange positionRange, boolean reverse, IndexEntryVisitor visitor) {
    scanIndex(indexId, positionRange, reverse, Long.MAX_VALUE, visitor);
  }

  /** Counts the members in {@code positionRange} in logarithmic time. */
  long countIndex(int indexId, KeyRange positionRange);

  /** Returns the lowest revision that {@link #getRowsAt} accepts. */
  long getOldestRowRevision();

  /**
   * Returns the rows as of {@code revision}, readable while this view is open.
   *
   * @throws IllegalArgumentException unless {@code revision} is from {@link
   *     #getOldestRowRevision()} to {@link #getRevision()}
   */
  RowReader getRowsAt(long revision);

  /** Releases the revision. Further calls do nothing. */
  @Override
  void close();
}
