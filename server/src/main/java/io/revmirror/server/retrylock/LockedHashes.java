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
 * Counts the held locks by their {@link PositionHashes}. For most commits that proves, without
 * reading a position, that no lock covers what they change.
 */
final class LockedHashes {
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
    lockCounts[slot]--;
  }

  /** Returns false only if no lock contains a key or an index entry of {@code changes}. */
  boolean mayBeLocked(ChangeSet changes) {
    return lockCounts[UNHASHED_SLOT] > 0
        || hasLockedHash(changes.positions(), /* isUpdate= */ false)
        || hasLockedHash(changes.entryUpdates().getPositions(), /* isUpdate= */ true);
  }

  private boolean hasLockedHash(ChangedPositions positions, boolean isUpdate) {
    for (int index = 0; index < positions.getCount(); index++) {
      if (lockCounts[getSlot(positions.getHash(index), isUpdate)] > 0) {
        return true;
      }
    }
    return false;
  }

  private static int getSlot(int hash, boolean isUpdate) {
    return (isUpdate ? ~hash : hash) & (SLOT_COUNT - 1);
  }
}
