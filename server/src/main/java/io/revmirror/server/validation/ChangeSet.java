package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one validated commit changes. An empty one takes no revision.
 *
 * @param layer the changes in searchable form, if a worker has built it
 */
public record ChangeSet(
    long revision,
    List<RowChange> rowChanges,
    List<IndexEntryChange> entryChanges,
    CatalogChange catalogChange,
    IndexEntryUpdates entryUpdates,
    @Nullable ChangeLayer layer) {
  public static final ChangeSet EMPTY = new ChangeSet(0, List.of(), List.of(), CatalogChange.NONE);

  public ChangeSet(
      long revision,
      List<RowChange> rowChanges,
      List<IndexEntryChange> entryChanges,
      CatalogChange catalogChange) {
    this(revision, rowChanges, entryChanges, catalogChange, IndexEntryUpdates.NONE, null);
  }

  /** Tests one position of a {@linkplain ReadRange space}. */
  @FunctionalInterface
  public interface PositionPredicate {
    boolean matches(int space, byte[] position);
  }

  /** Returns whether this commit changes a position that matches {@code predicate}. */
  public boolean changesPosition(PositionPredicate predicate) {
    for (RowChange change : rowChanges) {
      if (predicate.matches(Keys.ROW_SPACE, change.key())) {
        return true;
      }
    }
    for (IndexEntryChange change : entryChanges) {
      if (predicate.matches(change.index().id(), change.buildPosition())) {
        return true;
      }
    }
    for (IndexEntryUpdates.Update update : entryUpdates.getUpdates()) {
      if (predicate.matches(ReadRange.getUpdateSpace(update.index().id()), update.position())) {
        return true;
      }
    }
    return false;
  }

  public boolean hasRangeDeletion() {
    return !rowChanges.isEmpty() && rowChanges.getLast().absentRange() != null;
  }

  /** Returns the change of one of {@code keys} by a range deletion. Those are the last changes. */
  public @Nullable RecentChange findRangeDeletion(RangeSet keys) {
    for (RowChange change : rowChanges.reversed()) {
      KeyRange range = change.absentRange();
      if (range == null) {
        break;
      }
      RecentChange deletion = RecentChange.ofDeletedRange(range, keys, revision);
      if (deletion != null) {
        return deletion;
      }
    }
    return null;
  }

  public boolean isEmpty() {
    return rowChanges.isEmpty() && catalogChange.isEmpty();
  }

  public int countDeletedRows() {
    int deletedCount = 0;
    for (RowChange change : rowChanges) {
      deletedCount += change.deletesRow() ? 1 : 0;
    }
    return deletedCount;
  }

  boolean changesUniqueIndex() {
    for (IndexEntryChange change : entryChanges) {
      if (change.index().spec().unique()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the same changes as a commit at {@code newRevision}. */
  public ChangeSet withRevision(long newRevision) {
    List<RowChange> renumbered = new ArrayList<>(rowChanges.size());
    for (RowChange change : rowChanges) {
      renumbered.add(change.withRevision(revision, newRevision));
    }
    return new ChangeSet(
        newRevision,
        renumbered,
        entryChanges,
        catalogChange,
        entryUpdates,
        layer == null ? null : layer.withRevision(newRevision, renumbered));
  }

  /** Encodes the changes in the order that keeps every index entry's row and tree present. */
  public void writeTo(ChangeBatchBuilder builder) {
    catalogChange.writeTo(builder);
    for (IndexEntryChange change : entryChanges) {
      if (change.delta() < 0) {
        builder.removeIndexEntry(change.getTreeId(), change.indexKey(), change.key());
      }
    }
    for (RowChange change : rowChanges) {
      change.writeTo(builder);
    }
    for (IndexEntryChange change : entryChanges) {
      if (change.delta() > 0) {
        builder.addIndexEntry(change.getTreeId(), change.indexKey(), change.key());
      }
    }
  }
}
