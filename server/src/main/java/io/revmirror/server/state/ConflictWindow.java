package io.revmirror.server.state;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row keys and index entries that changed in recent revisions, deletes included. A follower
 * records a commit when it applies it, and a leader as soon as it accepts it.
 *
 * <p>Answers are exact, because {@link PositionHashes} only select a chain and whole positions are
 * compared. A key, or an index range within one value of the first field, therefore costs one table
 * lookup unless something with its hash changed. All other ranges of a space share one pass over
 * its changes since the read revision, which a {@link PrefixFilter} spares most key ranges.
 *
 * <p>Each search returns the newest matching change after the read revision, which must be at least
 * {@link #getLowerBoundRevision()}. A search of ranges calls {@code onComparison} for each change
 * that it compares. Not thread-safe.
 */
public final class ConflictWindow {

  private static final int CAPACITY_BYTES_PER_PREFIX_SLOT = 512;

  private final ChangeRing ring;
  private final PrefixFilter rowPrefixes;
  private long revision;

  public ConflictWindow(long capacityBytes, long lowerBoundRevision) {
    ring = new ChangeRing(capacityBytes, lowerBoundRevision);
    rowPrefixes = new PrefixFilter((int) (capacityBytes / CAPACITY_BYTES_PER_PREFIX_SLOT));
    revision = lowerBoundRevision;
  }

  /** Returns the revision of the last recorded commit. */
  public long getRevision() {
    return revision;
  }

  /** Returns the lowest read revision that this window can validate. */
  public long getLowerBoundRevision() {
    return ring.getLowerBoundRevision();
  }

  /**
   * Records the commits of {@code batch} after {@link #getRevision}, and returns the catalog with
   * the index changes of all.
   *
   * @param baseCatalog the indexes at the batch's base revision or later. Entries of an index that
   *     is not ready are skipped, because no read of that index passes validation.
   */
  IndexCatalog recordBatch(ChangeBatch batch, IndexCatalog baseCatalog) {
    IndexCatalog catalog = baseCatalog;
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      boolean isNew = cursor.getRevision() > revision;
      revision = Math.max(revision, cursor.getRevision());
      while (cursor.nextChange()) {
        switch (cursor.getType()) {
          case PUT_ROW,
              DELETE_ROW,
              DELETE_ABSENT_KEY,
              DELETE_ABSENT_RANGE,
              ADD_INDEX_ENTRY,
              REMOVE_INDEX_ENTRY -> {
            if (isNew) {
              recordChange(cursor, catalog);
            }
          }
          case PUT_INDEX -> catalog = catalog.withIndex(cursor.getIndexDefinition());
          case DROP_INDEX -> catalog = catalog.withoutIndex(cursor.getIndexId());
          case PUT_PREFIX_ENTRY -> catalog = catalog.withPrefixEntry(cursor.getPrefixEntry());
          case ETCD_DELETION, LEASE_CHANGE -> {}
        }
      }
    }
    return catalog;
  }

  /** Records the commit that follows {@link #getRevision}. */
  public void recordCommit(ChangedPositions positions, long commitRevision) {
    if (commitRevision != revision + 1) {
      throw new IllegalStateException(
          "commitRevision is %d, expected %d".formatted(commitRevision, revision + 1));
    }
    revision = commitRevision;
    for (int index = 0; index < positions.getCount(); index++) {
      int start = positions.getStart(index);
      recordPosition(
          positions.getSpace(index),
          positions.getHash(index),
          positions.getBuffer(),
          start,
          positions.getEnd(index) - start);
    }
  }

  /** Removes the commits after {@code newRevision}. */
  void truncateTo(long newRevision) {
    if (newRevision < revision) {
      // The revisions of the prefix filter are upper bounds, so they may stay too high.
      ring.truncateTo(newRevision);
      revision = newRevision;
    }
  }

  /** Returns true if {@code hashes} prove that their reads are unchanged, and false if unknown. */
  public boolean areHashesUnchanged(int[] hashes, long readRevision) {
    if (readRevision < ring.getLowerBoundRevision()) {
      return false;
    }
    for (int hash : hashes) {
      if (ring.mayHaveHash(hash, readRevision)) {
        return false;
      }
    }
    return true;
  }

  public WindowSnapshot createSnapshot(long readRevision) {
    return new WindowSnapshot(ring, readRevision);
  }

  public @Nullable RecentChange findKeyChange(byte[] key, long readRevision) {
    return ring.findByHash(
        Keys.ROW_SPACE,
        PositionHashes.hashKey(key),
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
      int fieldLength = PositionHashes.getFirstFieldLength(index, range.from(), 0);
      searched = KeyRange.ofPrefix(Arrays.copyOf(range.from(), fieldLength));
      if (fieldLength > range.from().length || !searched.encloses(range)) {
        return ring.findInSpace(index.id(), readRevision, filter);
      }
      int hash = PositionHashes.hashEntry(index, range.from(), 0);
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

  private void recordChange(ChangeCursor cursor, IndexCatalog catalog) {
    byte[] buffer = cursor.getBuffer();
    int start = cursor.getPositionOffset();
    int length = cursor.getPositionLength();
    ChangeType type = cursor.getType();
    if (type == ChangeType.ADD_INDEX_ENTRY || type == ChangeType.REMOVE_INDEX_ENTRY) {
      IndexDefinition index = catalog.findById(cursor.getIndexId());
      if (index != null && index.isReady()) {
        int hash = PositionHashes.hashEntry(index, buffer, start);
        recordPosition(index.id(), hash, buffer, start, length);
      }
      return;
    }
    int hash = PositionHashes.hashKey(buffer, start, length);
    recordPosition(Keys.ROW_SPACE, hash, buffer, start, length);
    if (type == ChangeType.DELETE_ABSENT_RANGE) {
      byte[] range = DeletedRanges.encodeRange(cursor.copyKeyRange());
      recordPosition(DeletedRanges.SPACE, DeletedRanges.SPACE, range, 0, range.length);
    }
  }

  private void recordPosition(int space, int hash, byte[] buffer, int start, int length) {
    ring.append(revision, space, hash, buffer, start, length);
    if (space == Keys.ROW_SPACE) {
      rowPrefixes.recordChange(buffer, start, length, revision);
    }
  }
}
