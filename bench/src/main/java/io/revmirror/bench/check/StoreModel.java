package io.revmirror.bench.check;

import io.revmirror.bench.data.Dataset;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The expected content of the store at one revision: a value hash and an entry for each row, the
 * sorted members of each entry, and the revision that last changed each. About 50 bytes a record.
 */
public final class StoreModel {
  private static final int NO_ENTRY = -1;

  private final Dataset dataset;
  private final long[] valueHashes;
  private final int[] entryIds;
  private final long[] rowChangeRevisions;
  private final long[] entryChangeRevisions;
  private final IntArrayList[] entryMembers;

  public StoreModel(Dataset dataset) {
    this.dataset = dataset;
    valueHashes = new long[dataset.getRowIdCount()];
    entryIds = new int[dataset.getRowIdCount()];
    rowChangeRevisions = new long[dataset.getRowIdCount()];
    entryChangeRevisions = new long[dataset.getEntryIdCount()];
    entryMembers = new IntArrayList[dataset.getEntryIdCount()];
    Arrays.fill(entryIds, NO_ENTRY);
  }

  /** Sets a row before the replay starts. Threads may set distinct rows concurrently. */
  public void setInitialRow(int rowId, byte[] value) {
    valueHashes[rowId] = Digests.hashValue(value);
    entryIds[rowId] = dataset.getTableOfRow(rowId).parseEntryId(value);
  }

  /** Derives the entries from the initial rows. */
  void buildEntries() {
    Arrays.setAll(entryMembers, _ -> new IntArrayList());
    for (int rowId = 0; rowId < entryIds.length; rowId++) {
      if (entryIds[rowId] != NO_ENTRY) {
        entryMembers[entryIds[rowId]].add(rowId);
      }
    }
  }

  /** Returns the result that {@code read} must have now. */
  long getExpectedResult(Operation read) {
    return switch (read.kind()) {
      case GET -> valueHashes[read.id()];
      case COUNT -> entryMembers[read.id()].size();
      case FIND -> {
        long digest = Digests.ABSENT;
        for (int rowId : getFoundRowIds(read)) {
          digest = Digests.appendRow(digest, dataset.createKey(rowId), valueHashes[rowId]);
        }
        yield digest;
      }
      case PUT, DELETE -> throw new IllegalArgumentException("not a read: " + read);
    };
  }

  /**
   * Returns the last revision that changed the row, the counted or wholly found entry or a found
   * row of {@code read}.
   */
  long getChangeRevision(Operation read) {
    return switch (read.kind()) {
      case GET -> rowChangeRevisions[read.id()];
      case COUNT -> entryChangeRevisions[read.id()];
      case FIND ->
          Arrays.stream(getFoundRowIds(read))
              .mapToLong(rowId -> rowChangeRevisions[rowId])
              .reduce(
                  entryMembers[read.id()].size() < read.argument()
                      ? entryChangeRevisions[read.id()]
                      : 0,
                  Math::max);
      case PUT, DELETE -> throw new IllegalArgumentException("not a read: " + read);
    };
  }

  private int[] getFoundRowIds(Operation find) {
    IntArrayList members = entryMembers[find.id()];
    return Arrays.copyOf(members.elements(), Math.min(members.size(), find.argument()));
  }

  void applyWrite(Operation write, long revision) {
    int rowId = write.id();
    int oldEntryId = entryIds[rowId];
    int newEntryId = write.kind() == Operation.Kind.PUT ? write.argument() : NO_ENTRY;
    if (oldEntryId == NO_ENTRY && newEntryId == NO_ENTRY) {
      return;
    }
    valueHashes[rowId] = write.result();
    entryIds[rowId] = newEntryId;
    rowChangeRevisions[rowId] = revision;
    if (oldEntryId != newEntryId) {
      toggleMember(oldEntryId, rowId, revision);
      toggleMember(newEntryId, rowId, revision);
    }
  }

  private void toggleMember(int entryId, int rowId, long revision) {
    if (entryId == NO_ENTRY) {
      return;
    }
    IntArrayList members = entryMembers[entryId];
    int index = Arrays.binarySearch(members.elements(), 0, members.size(), rowId);
    if (index >= 0) {
      members.removeInt(index);
    } else {
      members.add(-index - 1, rowId);
    }
    entryChangeRevisions[entryId] = revision;
  }
}
