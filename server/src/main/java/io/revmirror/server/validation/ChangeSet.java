package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.EncodedChanges;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.ChangedPositions;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one validated commit changes. An empty one takes no revision. Immutable.
 *
 * <p>The thread that evaluates a commit also encodes and hashes its changes. To accept it at a
 * later revision, the core loop reads only that flat form, and none of the objects in the lists.
 */
public final class ChangeSet {
  public static final ChangeSet EMPTY = new ChangeSet(0, List.of(), List.of(), CatalogChange.NONE);

  /** At least the type, lengths and counters of a typical encoded change. */
  private static final int ENCODED_OVERHEAD_BYTES = 16;

  private final long revision;

  /** The revision that the rows of {@code evaluatedRowChanges} have. */
  private final long evaluatedRevision;

  private final List<RowChange> evaluatedRowChanges;
  private final List<IndexEntryChange> entryChanges;
  private final CatalogChange catalogChange;
  private final IndexEntryUpdates entryUpdates;
  private final List<LeaseChange> leaseChanges;
  private final @Nullable ChangeLayer layer;
  private final ChangedPositions positions;
  private final EncodedChanges encoded;
  private final int rowChangeCount;
  private final int deletedRowCount;
  private final boolean hasRangeDeletion;
  private final boolean changesUniqueIndex;

  /** Created on first use. Threads may race, because the list is immutable. */
  private @Nullable List<RowChange> renumberedRowChanges;

  public ChangeSet(
      long revision,
      List<RowChange> rowChanges,
      List<IndexEntryChange> entryChanges,
      CatalogChange catalogChange) {
    this(revision, rowChanges, entryChanges, catalogChange, IndexEntryUpdates.NONE, List.of());
  }

  ChangeSet(
      long revision,
      List<RowChange> rowChanges,
      List<IndexEntryChange> entryChanges,
      CatalogChange catalogChange,
      IndexEntryUpdates entryUpdates,
      List<LeaseChange> leaseChanges) {
    this.revision = revision;
    this.evaluatedRevision = revision;
    this.evaluatedRowChanges = rowChanges;
    this.entryChanges = entryChanges;
    this.catalogChange = catalogChange;
    this.entryUpdates = entryUpdates;
    this.leaseChanges = leaseChanges;
    this.layer = null;
    int positionBytes = 0;
    int valueBytes = 0;
    int deletedCount = 0;
    for (RowChange change : rowChanges) {
      positionBytes += change.key().length;
      valueBytes += change.row() == null ? 0 : change.row().value().length;
      deletedCount += change.deletesRow() ? 1 : 0;
    }
    boolean hasUniqueIndex = false;
    for (IndexEntryChange change : entryChanges) {
      positionBytes += change.indexKey().length + change.key().length;
      hasUniqueIndex |= change.index().spec().unique();
    }
    rowChangeCount = rowChanges.size();
    deletedRowCount = deletedCount;
    hasRangeDeletion = rowChangeCount > 0 && rowChanges.getLast().absentRange() != null;
    changesUniqueIndex = hasUniqueIndex;
    int changeCount = rowChangeCount + entryChanges.size();
    positions = collectPositions(new ChangedPositions(changeCount, positionBytes));
    int encodedBytes = positionBytes + valueBytes + ENCODED_OVERHEAD_BYTES * changeCount;
    encoded = EncodedChanges.encodeChanges(revision, encodedBytes, this::encodeChanges);
  }

  private ChangeSet(ChangeSet source, long revision, @Nullable ChangeLayer layer) {
    this.revision = revision;
    this.layer = layer;
    evaluatedRevision = source.evaluatedRevision;
    evaluatedRowChanges = source.evaluatedRowChanges;
    entryChanges = source.entryChanges;
    catalogChange = source.catalogChange;
    entryUpdates = source.entryUpdates;
    leaseChanges = source.leaseChanges;
    positions = source.positions;
    encoded = source.encoded;
    rowChangeCount = source.rowChangeCount;
    deletedRowCount = source.deletedRowCount;
    hasRangeDeletion = source.hasRangeDeletion;
    changesUniqueIndex = source.changesUniqueIndex;
  }

  public long revision() {
    return revision;
  }

  public List<RowChange> rowChanges() {
    if (revision == evaluatedRevision) {
      return evaluatedRowChanges;
    }
    List<RowChange> renumbered = renumberedRowChanges;
    if (renumbered == null) {
      RowChange[] changes = new RowChange[rowChangeCount];
      Arrays.setAll(changes, this::getRowChange);
      renumbered = List.of(changes);
      renumberedRowChanges = renumbered;
    }
    return renumbered;
  }

  public List<IndexEntryChange> entryChanges() {
    return entryChanges;
  }

  public CatalogChange catalogChange() {
    return catalogChange;
  }

  List<LeaseChange> leaseChanges() {
    return leaseChanges;
  }

  public IndexEntryUpdates entryUpdates() {
    return entryUpdates;
  }

  /** Returns the changes that can conflict with a read, apart from the {@link #entryUpdates}. */
  public ChangedPositions positions() {
    return positions;
  }

  /** Returns the changes in searchable form, if a worker has built it. */
  @Nullable ChangeLayer layer() {
    return layer;
  }

  /** Tests one position of a {@linkplain ReadRange space}. */
  @FunctionalInterface
  public interface PositionPredicate {
    boolean matches(int space, byte[] position);
  }

  /** Returns whether this commit changes a key or an entry of {@code read}. */
  public boolean changesRange(ReadRange read) {
    return (ReadRange.isUpdateSpace(read.space()) ? entryUpdates.getPositions() : positions)
        .hasPositionIn(ReadRange.getIndexId(read.space()), read.range());
  }

  public boolean hasRangeDeletion() {
    return hasRangeDeletion;
  }

  /** Returns the change of one of {@code keys} by a range deletion. Those are the last changes. */
  public @Nullable RecentChange findRangeDeletion(RangeSet keys) {
    for (RowChange change : evaluatedRowChanges.reversed()) {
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
    return rowChangeCount == 0 && catalogChange.isEmpty() && leaseChanges.isEmpty();
  }

  public boolean changesCatalog() {
    return !catalogChange.isEmpty();
  }

  public int countDeletedRows() {
    return deletedRowCount;
  }

  boolean changesUniqueIndex() {
    return changesUniqueIndex;
  }

  /** Returns the same changes as a commit at {@code newRevision}. */
  public ChangeSet withRevision(long newRevision) {
    return new ChangeSet(this, newRevision, layer);
  }

  ChangeSet withLayer(ChangeLayer newLayer) {
    return new ChangeSet(this, revision, newLayer);
  }

  RowChange getRowChange(int index) {
    return evaluatedRowChanges.get(index).withRevision(evaluatedRevision, revision);
  }

  /** Returns the change of {@code key}, or null if there is none. */
  @Nullable RowChange findRowChange(byte[] key) {
    int index =
        layer != null ? layer.findChangeIndex(new HashedKey(key)) : positions.findKeyIndex(key);
    return index < 0 ? null : getRowChange(index);
  }

  /** Adds the changes to the open commit of {@code builder}, which gives them its revision. */
  public void writeTo(ChangeBatchBuilder builder) {
    builder.addChanges(encoded);
  }

  int getEncodedBytes() {
    return encoded.getSizeBytes();
  }

  int prefetchArrays() {
    return positions.prefetchArrays()
        + entryUpdates.getPositions().prefetchArrays()
        + encoded.prefetchBytes();
  }

  /** The row changes come first, so they have the same indexes in both lists. */
  private ChangedPositions collectPositions(ChangedPositions target) {
    for (RowChange change : evaluatedRowChanges) {
      target.addKey(change.key());
    }
    for (IndexEntryChange change : entryChanges) {
      // No read of an index passes validation before that index is ready.
      if (change.index().isReady()) {
        target.addEntry(change.index(), change.indexKey(), change.key());
      }
    }
    for (RowChange change : evaluatedRowChanges) {
      if (change.absentRange() != null) {
        target.addDeletedRange(change.absentRange());
      }
    }
    return target;
  }

  /** Encodes the changes in the order that keeps every index entry's row and tree present. */
  private void encodeChanges(ChangeBatchBuilder builder) {
    catalogChange.writeTo(builder);
    for (LeaseChange change : leaseChanges) {
      builder.addLeaseChange(change);
    }
    for (IndexEntryChange change : entryChanges) {
      if (change.delta() < 0) {
        builder.removeIndexEntry(change.getTreeId(), change.indexKey(), change.key());
      }
    }
    for (RowChange change : evaluatedRowChanges) {
      change.writeTo(builder);
    }
    for (IndexEntryChange change : entryChanges) {
      if (change.delta() > 0) {
        builder.addIndexEntry(change.getTreeId(), change.indexKey(), change.key());
      }
    }
  }
}
