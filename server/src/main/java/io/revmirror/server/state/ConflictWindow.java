package io.revmirror.server.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row keys and index entries that changed in recent revisions, deletes included.
 *
 * <p>Answers are exact, because hashes only select a chain and whole positions are compared. A row
 * is hashed by its key and an index entry by its first field. A key, or an index range within one
 * value of the first field, therefore costs one table lookup unless something with its hash
 * changed. All other ranges of a space share one pass over its changes since the read revision,
 * which a {@link PrefixFilter} spares most key ranges.
 *
 * <p>Each search returns the newest matching change after the read revision, which must be at least
 * {@link #getLowerBoundRevision()}. A search of ranges calls {@code onComparison} for each change
 * that it compares. Not thread-safe.
 */
public final class ConflictWindow {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final int CAPACITY_BYTES_PER_PREFIX_SLOT = 512;

  private final ChangeRing ring;
  private final PrefixFilter rowPrefixes;

  public ConflictWindow(long capacityBytes, long lowerBoundRevision) {
    ring = new ChangeRing(capacityBytes, lowerBoundRevision);
    rowPrefixes = new PrefixFilter((int) (capacityBytes / CAPACITY_BYTES_PER_PREFIX_SLOT));
  }

  /** Returns the lowest read revision that this window can validate. */
  public long getLowerBoundRevision() {
    return ring.getLowerBoundRevision();
  }

  /**
   * Records the changes of {@code batch}, and returns the catalog with its index changes.
   *
   * @param baseCatalog the indexes at the batch's base revision or later. Entries of an index that
   *     is not ready are skipped, because no read of that index passes validation.
   */
  IndexCatalog recordBatch(ChangeBatch batch, IndexCatalog baseCatalog) {
    IndexCatalog catalog = baseCatalog;
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      while (cursor.nextChange()) {
        switch (cursor.getType()) {
          case PUT_ROW, DELETE_ROW, DELETE_ABSENT_KEY -> recordRowChange(cursor);
          case DELETE_ABSENT_RANGE -> {
            recordRowChange(cursor);
            DeletedRanges.recordRange(ring, cursor.copyKeyRange(), cursor.getRevision());
          }
          case ADD_INDEX_ENTRY, REMOVE_INDEX_ENTRY -> recordEntryChange(cursor, catalog);
          case PUT_INDEX -> catalog = catalog.withIndex(cursor.getIndexDefinition());
          case DROP_INDEX -> catalog = catalog.withoutIndex(cursor.getIndexId());
          case ETCD_DELETION, PUT_PREFIX_ENTRY -> {}
        }
      }
    }
    return catalog;
  }

  /** Records a change at {@code position} of {@code index}. Revisions must not decrease. */
  public void recordPosition(IndexDefinition index, byte[] position, long revision) {
    int hash = hashPrefix(index.id(), position, 0, getFirstFieldLength(index, position, 0));
    ring.append(revision, index.id(), hash, position, 0, position.length);
  }

  public WindowSnapshot createSnapshot(long readRevision) {
    return new WindowSnapshot(ring, readRevision);
  }

  public @Nullable RecentChange findKeyChange(byte[] key, long readRevision) {
    return ring.findByHash(
        Keys.ROW_SPACE,
        hashPrefix(Keys.ROW_SPACE, key, 0, key.length),
        readRevision,
        (buffer, start, end) -> Arrays.equals(buffer, start, end, key, 0, key.length));
  }

  public @Nullable RecentChange findRowChange(
      RangeSet keys, long readRevision, Runnable onComparison) {
    for (KeyRange range : keys.getRanges()) {
      if (rowPrefixes.mayHaveChanged(range, readRevision)) {
        return ring.findInSpace(Keys.ROW_SPACE, readRevision, createFilter(keys, onComparison));
      }
    }
    return null;
  }

  public @Nullable RecentChange findRangeDeletion(
      RangeSet keys, long readRevision, Runnable onComparison) {
    return DeletedRanges.findByHash(ring, keys, readRevision, onComparison);
  }

  public @Nullable RecentChange findEntryChange(
      IndexDefinition index, RangeSet positions, long readRevision, Runnable onComparison) {
    ChangeRing.PositionFilter filter = createFilter(positions, onComparison);
    RecentChange newest = null;
    KeyRange searched = null;
    for (KeyRange range : positions.getRanges()) {
      if (searched != null && searched.encloses(range)) {
        continue;
      }
      int fieldLength = getFirstFieldLength(index, range.from(), 0);
      searched = KeyRange.ofPrefix(Arrays.copyOf(range.from(), fieldLength));
      if (fieldLength > range.from().length || !searched.encloses(range)) {
        return ring.findInSpace(index.id(), readRevision, filter);
      }
      int hash = hashPrefix(index.id(), range.from(), 0, fieldLength);
      RecentChange change = ring.findByHash(index.id(), hash, readRevision, filter);
      newest = RecentChange.selectLater(newest, change);
    }
    return newest;
  }

  private static ChangeRing.PositionFilter createFilter(RangeSet ranges, Runnable onComparison) {
    return (buffer, start, end) -> {
      onComparison.run();
      return ranges.contains(buffer, start, end);
    };
  }

  private void recordRowChange(ChangeCursor cursor) {
    recordChange(cursor, cursor.getKeyLength());
    rowPrefixes.recordChange(
        cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength(), cursor.getRevision());
  }

  private void recordEntryChange(ChangeCursor cursor, IndexCatalog catalog) {
    IndexDefinition index = catalog.findById(cursor.getIndexId());
    if (index != null && index.isReady()) {
      int fieldLength = getFirstFieldLength(index, cursor.getBuffer(), cursor.getPositionOffset());
      recordChange(cursor, fieldLength);
    }
  }

  private void recordChange(ChangeCursor cursor, int hashedLength) {
    int space = IndexTrees.getIndexId(cursor.getIndexId());
    int start = cursor.getPositionOffset();
    int hash = hashPrefix(space, cursor.getBuffer(), start, hashedLength);
    ring.append(
        cursor.getRevision(), space, hash, cursor.getBuffer(), start, cursor.getPositionLength());
  }

  private static int hashPrefix(int space, byte[] buffer, int start, int length) {
    return (int) HASHER.hashBytesToLong(buffer, start, length) + space;
  }

  /** Returns the encoded length of the first field, which exceeds the buffer if it is truncated. */
  private static int getFirstFieldLength(IndexDefinition index, byte[] buffer, int start) {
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
