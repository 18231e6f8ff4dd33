package io.revmirror.server.retrylock;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.ChangedPositions;
import io.revmirror.server.state.PositionHashes;
import io.revmirror.server.validation.ChangeSet;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Counts the locks that can defer writes, by their {@link PositionHashes}. For most commits that
 * proves, without reading a position, that no lock covers what they change.
 */
final class LockedHashes {
  /** Stands for a queue that no slot counts. */
  static final int NO_SLOT = -1;

  private static final int SLOT_COUNT = 1 << 14;

  /** Counts the locks whose range has no hash. Any change may be in those. */
  private static final int UNHASHED_SLOT = SLOT_COUNT;

  private final int[] lockCounts = new int[SLOT_COUNT + 1];
  private final Supplier<IndexCatalog> catalog;

  LockedHashes(Supplier<IndexCatalog> catalog) {
    this.catalog = catalog;
  }

  /** Counts a lock, and returns the slot for {@link #removeLock}. */
  int addLock(int space, KeyRange range, boolean isSingleKey) {
    OptionalInt hash = OptionalInt.empty();
    if (space != Keys.ROW_SPACE) {
      IndexDefinition index = catalog.get().findById(ReadRange.getIndexId(space));
      hash = index == null ? hash : PositionHashes.hashEntryRange(index, range);
    } else if (isSingleKey) {
      hash = OptionalInt.of(PositionHashes.hashKey(range.from()));
    }
    int slot =
        hash.isPresent() ? getSlot(hash.getAsInt(), ReadRange.isUpdateSpace(space)) : UNHASHED_SLOT;
    lockCounts[slot]++;
    return slot;
  }

  void removeLock(int slot) {
    if (slot != NO_SLOT) {
      lockCounts[slot]--;
    }
  }

  /** Tests the positions of {@code changes} that may be locked, until one matches. */
  boolean changesLockedPosition(ChangeSet changes, ChangeSet.PositionPredicate predicate) {
    return hasLockedPosition(changes.positions(), /* isUpdate= */ false, predicate)
        || hasLockedPosition(
            changes.entryUpdates().getPositions(), /* isUpdate= */ true, predicate);
  }

  private boolean hasLockedPosition(
      ChangedPositions positions, boolean isUpdate, ChangeSet.PositionPredicate predicate) {
    for (int index = 0; index < positions.getCount(); index++) {
      if (lockCounts[UNHASHED_SLOT] + lockCounts[getSlot(positions.getHash(index), isUpdate)] > 0) {
        int space = positions.getSpace(index);
        if (predicate.matches(
            isUpdate ? ReadRange.getUpdateSpace(space) : space, positions.copyPosition(index))) {
          return true;
        }
      }
    }
    return false;
  }

  private static int getSlot(int hash, boolean isUpdate) {
    return (isUpdate ? ~hash : hash) & (SLOT_COUNT - 1);
  }
}
