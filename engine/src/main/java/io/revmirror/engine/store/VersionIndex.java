package io.revmirror.engine.store;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.reclaim.RowHistory;
import io.revmirror.engine.row.RowVersion;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * A sparse index of the {@link RowHistory}, through which a reader enters the version list of a row
 * near its revision. Without it, reading each of a row's {@code n} versions takes {@code n * n / 2}
 * steps. One thread writes, and any thread may read within an access of its pin.
 *
 * <p>Safety: an entry leaves the index, or gets the address of its version's copy, before the epoch
 * that retires the version is published. So a reader finds only versions that were not yet retired
 * when it pinned its epoch, as it does by following links. A row id is reused only after the
 * history has released all versions of its row, so the entries of an id belong to one list.
 */
final class VersionIndex {
  /** The distance between two entries in the list of a row. An entry takes about 80 bytes. */
  private static final int SAMPLE_INTERVAL = 64;

  /** Following this many links takes about as long as a search of the index. */
  private static final int MAX_UNINDEXED_STEP_COUNT = 8;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final class Entry {
    final int rowId;
    final long modRevision;
    final long endRevision;
    volatile long version;

    Entry(int rowId, long modRevision, long endRevision, long version) {
      this.rowId = rowId;
      this.modRevision = modRevision;
      this.endRevision = endRevision;
      this.version = version;
    }
  }

  private final ConcurrentSkipListSet<Entry> entries =
      new ConcurrentSkipListSet<>(
          (first, second) ->
              first.rowId != second.rowId
                  ? Integer.compare(first.rowId, second.rowId)
                  : Long.compare(first.modRevision, second.modRevision));

  /** The same entries in order of {@code endRevision}. Only the writer uses it. */
  private final Queue<Entry> removalQueue = new ArrayDeque<>();

  /**
   * Returns the version that {@code revision} sees, or NULL if the row is absent there. {@code
   * revision} must be within the row history of the caller's view.
   */
  long findVisibleVersion(long newestVersion, long revision) {
    if (newestVersion == NULL || RowVersion.getModRevision(newestVersion) <= revision) {
      return RowVersion.isPresent(newestVersion) ? newestVersion : NULL;
    }
    return findOlderVersion(newestVersion, revision);
  }

  /** Replaces the address of {@code version}, if it has an entry, by that of its {@code copy}. */
  void relocateVersion(long version, long copy) {
    Entry entry = findFirstEntry(version, RowVersion.getModRevision(version));
    if (entry != null && entry.version == version) {
      entry.version = copy;
    }
  }

  /**
   * Takes each {@link #SAMPLE_INTERVAL}th version of a row. The write count starts again after a
   * deletion, so the last version of a row is taken with a probability in proportion to the
   * versions since the previous entry.
   */
  void sampleVersion(long version, long endRevision, boolean endsRow) {
    long distance = RowVersion.getWriteCount(version) % SAMPLE_INTERVAL;
    if (distance == 0 || (endsRow && hashVersion(version) % SAMPLE_INTERVAL <= distance)) {
      Entry entry =
          new Entry(
              RowVersion.getRowId(version),
              RowVersion.getModRevision(version),
              endRevision,
              version);
      if (entries.add(entry)) {
        removalQueue.add(entry);
      }
    }
  }

  /** Removes the entries of the versions that ended at {@code endRevision} or earlier. */
  void removeEntriesThrough(long endRevision) {
    while (!removalQueue.isEmpty() && removalQueue.element().endRevision <= endRevision) {
      entries.remove(removalQueue.remove());
    }
  }

  private long findOlderVersion(long newestVersion, long revision) {
    long version = newestVersion;
    for (int stepCount = 0;
        version != NULL && RowVersion.getModRevision(version) > revision;
        stepCount++) {
      version =
          RowVersion.getPreviousVersion(
              stepCount == MAX_UNINDEXED_STEP_COUNT ? skipVersions(version, revision) : version);
    }
    return RowVersion.isPresent(version) ? version : NULL;
  }

  /** Returns the oldest indexed version after {@code revision} if it precedes {@code version}. */
  private long skipVersions(long version, long revision) {
    Entry entry = findFirstEntry(version, revision + 1);
    return entry != null && entry.modRevision < RowVersion.getModRevision(version)
        ? entry.version
        : version;
  }

  /** Returns the first entry from {@code minRevision} on of the row of {@code version}. */
  private @Nullable Entry findFirstEntry(long version, long minRevision) {
    int rowId = RowVersion.getRowId(version);
    Entry entry = entries.ceiling(new Entry(rowId, minRevision, 0, NULL));
    return entry != null && entry.rowId == rowId ? entry : null;
  }

  private static long hashVersion(long version) {
    long hash = RowVersion.getModRevision(version) * HASH_MULTIPLIER + RowVersion.getRowId(version);
    return ((hash ^ (hash >>> 32)) * HASH_MULTIPLIER) >>> 32;
  }
}
