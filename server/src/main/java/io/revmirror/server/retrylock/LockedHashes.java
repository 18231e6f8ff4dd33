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

  /** A bit for each count above 0. Every commit reads it, and it is small enough to stay cached. */
  private final long[] lockedSlots = new long[SLOT_COUNT / Long.SIZE + 1];

  private final Supplier<IndexCatalog> catalog;

  LockedHashes(Supplier<IndexCatalog> catalog) {
    this.catalog = catalog;
  }

  /** Counts a lock, and returns the slot for {@link #removeLock}. */
  int addLock(LockRange lock) {
    int space = lock.start().space();
    KeyRange range = lock.range();
    OptionalInt hash = OptionalInt.empty();
    if (space != Keys.ROW_SPACE) {
      IndexDefinition index = catalog.get().findById(ReadRange.getIndexId(space));
      hash = index == null ? hash : PositionHashes.hashEntryRange(index, range);
    } else if (lock.isSingleKey()) {
      hash = OptionalInt.of(PositionHashes.hashKey(range.from()));
    }
    int slot =
        hash.isPresent() ? getSlot(hash.getAsInt(), ReadRange.isUpdateSpace(space)) : UNHASHED_SLOT;
    lockCounts[slot]++;
    lockedSlots[slot / Long.SIZE] |= 1L << slot;
    return slot;
  }

  void removeLock(int slot) {
    if (slot != NO_SLOT && --lockCounts[slot] == 0) {
      lockedSlots[slot / Long.SIZE] &= ~(1L << slot);
    }
  }

  /** Returns false only if no lock covers a position of {@code changes}. */
  boolean mayChangeLockedPosition(ChangeSet changes) {
    return isLocked(UNHASHED_SLOT)
        || hasLockedSlot(changes.positions(), /* isUpdate= */ false)
        || hasLockedSlot(changes.entryUpdates().getPositions(), /* isUpdate= */ true);
  }

  /** Tests the positions of {@code changes} that may be locked, until one matches. */
  boolean changesLockedPosition(ChangeSet changes, ChangeSet.PositionPredicate predicate) {
    return hasLockedPosition(changes.positions(), /* isUpdate= */ false, predicate)
        || hasLockedPosition(
            changes.entryUpdates().getPositions(), /* isUpdate= */ true, predicate);
  }

  private boolean hasLockedSlot(ChangedPositions positions, boolean isUpdate) {
    for (int index = 0; index < positions.getCount(); index++) {
      if (isLocked(getSlot(positions.getHash(index), isUpdate))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasLockedPosition(
      ChangedPositions positions, boolean isUpdate, ChangeSet.PositionPredicate predicate) {
    for (int index = 0; index < positions.getCount(); index++) {
      if (isLocked(UNHASHED_SLOT) || isLocked(getSlot(positions.getHash(index), isUpdate))) {
        int space = positions.getSpace(index);
        if (predicate.matches(
            isUpdate ? ReadRange.getUpdateSpace(space) : space, positions.copyPosition(index))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isLocked(int slot) {
    return (lockedSlots[slot / Long.SIZE] & 1L << slot) != 0;
  }

  private static int getSlot(int hash, boolean isUpdate) {
    return (isUpdate ? ~hash : hash) & (SLOT_COUNT - 1);
  }
}
