package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The committed changes as a plain list, which is searched without any hash or index. */
final class ChangeLog {
  /** A change of all {@code positions} of a {@linkplain ReadRange space}. */
  private record Change(int space, KeyRange positions, boolean isRemoval) {}

  private record Entry(int indexId, byte[] position, byte[] key) {}

  private final NavigableMap<Long, List<Change>> changesByRevision = new TreeMap<>();
  private final Map<byte[], StoredRow> rows = new TreeMap<>(Keys.ORDER);
  private final List<Entry> entries = new ArrayList<>();

  /** Adds the commits of {@code batch}, and checks the counters of their rows. */
  boolean addBatch(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      List<Change> changes = new ArrayList<>();
      changesByRevision.put(cursor.getRevision(), changes);
      while (cursor.nextChange()) {
        addChange(cursor, changes);
      }
    }
    return true;
  }

  /** Returns whether a commit after the read revision, through {@code revision}, changed a read. */
  boolean hasConflict(CommitRequest request, long revision, boolean countsOnlyRemovals) {
    return changesByRevision.subMap(request.readRevision(), false, revision, true).values().stream()
        .flatMap(List::stream)
        .anyMatch(change -> isRead(request, change, countsOnlyRemovals));
  }

  private static boolean isRead(CommitRequest request, Change change, boolean countsOnlyRemovals) {
    boolean isKeyRead =
        change.space() == Keys.ROW_SPACE
            && request.readKeys().stream().anyMatch(change.positions()::contains);
    boolean isRangeRead =
        request.readRanges().stream()
            .filter(read -> read.space() == change.space())
            .anyMatch(read -> !read.range().intersectWith(change.positions()).isEmpty());
    return isKeyRead || (isRangeRead && (change.isRemoval() || !countsOnlyRemovals));
  }

  private void addChange(ChangeCursor cursor, List<Change> changes) {
    switch (cursor.getType()) {
      case PUT_ROW -> addPut(cursor, changes);
      case DELETE_ROW, DELETE_ABSENT_KEY -> {
        boolean hadRow = rows.remove(cursor.copyKey()) != null;
        changes.add(new Change(Keys.ROW_SPACE, KeyRange.ofKey(cursor.copyKey()), hadRow));
      }
      case DELETE_ABSENT_RANGE ->
          changes.add(new Change(Keys.ROW_SPACE, cursor.copyKeyRange(), false));
      case ADD_INDEX_ENTRY -> {
        Entry entry = readEntry(cursor);
        entries.add(entry);
        changes.add(new Change(entry.indexId(), KeyRange.ofKey(entry.position()), false));
      }
      case REMOVE_INDEX_ENTRY -> {
        Entry entry = readEntry(cursor);
        entries.removeIf(
            other ->
                other.indexId() == entry.indexId()
                    && Arrays.equals(other.position(), entry.position()));
        changes.add(new Change(entry.indexId(), KeyRange.ofKey(entry.position()), true));
      }
      case DROP_INDEX -> changes.add(new Change(cursor.getIndexId(), KeyRange.ALL, true));
      default -> {}
    }
  }

  /** Removals precede the put and additions follow it, so the row stays in all its entries. */
  private void addPut(ChangeCursor cursor, List<Change> changes) {
    byte[] key = cursor.copyKey();
    long revision = cursor.getRevision();
    StoredRow row =
        new StoredRow(key, new byte[0], cursor.getCreateRevision(), revision, cursor.getVersion());
    StoredRow previous = rows.put(key, row);
    assertThat(row.createRevision())
        .isEqualTo(previous == null ? revision : previous.createRevision());
    assertThat(row.version()).isEqualTo(previous == null ? 1 : previous.version() + 1);
    changes.add(new Change(Keys.ROW_SPACE, KeyRange.ofKey(key), false));
    for (Entry entry : entries) {
      if (Arrays.equals(entry.key(), key)) {
        int space = ReadRange.getUpdateSpace(entry.indexId());
        changes.add(new Change(space, KeyRange.ofKey(entry.position()), false));
      }
    }
  }

  private static Entry readEntry(ChangeCursor cursor) {
    int start = cursor.getPositionOffset();
    return new Entry(
        IndexTrees.getIndexId(cursor.getIndexId()),
        Arrays.copyOfRange(cursor.getBuffer(), start, start + cursor.getPositionLength()),
        cursor.copyKey());
  }
}
