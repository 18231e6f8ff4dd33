package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The effect of an attempt's own writes on one space. It is brought up to date only when a query
 * needs it, and derives the positions of each write once, so that alternating writes and queries do
 * not cost their product.
 */
final class SpaceOverlay {

  /** A row at one position of the space. */
  record IndexEntry(byte[] indexKey, StoredRow row) {
    byte[] getPosition() {
      return Keys.concat(indexKey, row.key());
    }
  }

  private final int space;
  private final KeyRange coveredKeys;
  private final Function<StoredRow, List<byte[]>> indexKeyExtractor;
  private final Predicate<Write.Update> mayChangeEntries;
  private final Consumer<KeyRange> updateApplier;
  private final RowSource base;
  private final WrittenRows writtenRows;

  /** The entries that written rows contribute, by position. */
  private final NavigableMap<byte[], IndexEntry> addedEntries = new TreeMap<>(Keys.ORDER);

  private final Map<byte[], List<IndexEntry>> addedEntriesByKey = new TreeMap<>(Keys.ORDER);

  /** Scanned ranges in which every entry of {@code base} belongs to a written row. */
  private RangeUnion hiddenRanges = new RangeUnion();

  // Every position that a write has added to the space or removed from it.
  private final PositionCounter additions = new PositionCounter();
  private final PositionCounter removals = new PositionCounter();

  /** The written keys whose positions in {@code base} are not in {@code removals} yet. */
  private final Queue<byte[]> uncountedKeys = new ArrayDeque<>();

  private int addedLogIndex;
  private int updateLogIndex;

  /** {@code updateApplier} applies the deferred updates of some keys, which reads their rows. */
  SpaceOverlay(
      int space, RowSource base, WrittenRows writtenRows, Consumer<KeyRange> updateApplier) {
    this.space = space;
    this.base = base;
    this.writtenRows = writtenRows;
    this.updateApplier = updateApplier;
    if (space == Keys.ROW_SPACE) {
      coveredKeys = KeyRange.ALL;
      mayChangeEntries = _ -> true;
      indexKeyExtractor = _ -> List.of(RowSource.NO_INDEX_KEY);
    } else {
      IndexDefinition index = requireNonNull(base.getCatalog().findById(space));
      coveredKeys = KeyRange.ofPrefix(index.spec().keyPrefix());
      mayChangeEntries = update -> update.mayChangeEntries(index.spec());
      RowParser parser = new RowParser(List.of(index.spec()));
      IndexKeyExtractor extractor = new IndexKeyExtractor(index);
      indexKeyExtractor =
          row ->
              row.modRevision() == 0
                  ? extractor.extractNewKeys(parser.openNewRow(row))
                  : extractor.extractStoredKeys(parser.openIndexedRow(row));
    }
  }

  /** Applies the updates that may decide which entries {@code range} has. */
  void applyRelevantUpdates(KeyRange range) {
    if (space == Keys.ROW_SPACE) {
      updateApplier.accept(range);
      return;
    }
    List<Write.Update> updates = writtenRows.getUpdateLog();
    for (; updateLogIndex < updates.size(); updateLogIndex++) {
      Write.Update update = updates.get(updateLogIndex);
      if (coveredKeys.contains(update.key()) && mayChangeEntries.test(update)) {
        updateApplier.accept(KeyRange.ofKey(update.key()));
      }
    }
  }

  /**
   * Visits the entries as of this call, whatever {@code visitor} writes. Unless {@code keysOnly} is
   * set, their rows include their other updates too.
   */
  void scanMembers(
      KeyRange range, boolean reverse, long limit, boolean keysOnly, IndexEntryVisitor visitor) {
    if (!keysOnly && space != Keys.ROW_SPACE && writtenRows.hasDeferredUpdate(coveredKeys)) {
      // With values, because a remote view then caches the rows that the updates read.
      mergeEntries(
          range,
          reverse,
          limit,
          /* keysOnly= */ false,
          (_, row) -> {
            updateApplier.accept(KeyRange.ofKey(row.key()));
            return true;
          });
    }
    mergeEntries(range, reverse, limit, keysOnly, visitor);
  }

  private void mergeEntries(
      KeyRange range, boolean reverse, long limit, boolean keysOnly, IndexEntryVisitor visitor) {
    List<IndexEntry> addedCopies = copyAddedEntries(range, reverse, limit);
    int logSize = writtenRows.getLogSize();
    // Nested scans get their own ranges, because the visitor's writes hide no row from this one.
    RangeUnion outerRanges = hiddenRanges;
    hiddenRanges = new RangeUnion();
    try {
      new OverlayScan(
              range,
              reverse,
              limit,
              addedCopies,
              key -> writtenRows.containsKeyAt(key, logSize),
              outerRanges,
              visitor)
          .mergeEntries(base, space, keysOnly);
    } finally {
      hiddenRanges = outerRanges;
    }
  }

  /** Returns the parts of {@code scannedRange} in which no stored row is hidden by a write. */
  List<KeyRange> excludeHiddenRows(KeyRange scannedRange) {
    return hiddenRanges.subtractFrom(scannedRange);
  }

  long countMembers(KeyRange range) {
    updateAddedEntries();
    for (; !uncountedKeys.isEmpty(); uncountedKeys.remove()) {
      deriveEntries(base.getRow(uncountedKeys.element()))
          .forEach(entry -> removals.addPosition(entry.getPosition()));
    }
    return base.countMembers(space, range)
        + additions.countPositions(range)
        - removals.countPositions(range);
  }

  private List<IndexEntry> copyAddedEntries(KeyRange range, boolean reverse, long limit) {
    updateAddedEntries();
    NavigableSet<byte[]> positions = WrittenRows.selectRange(addedEntries.navigableKeySet(), range);
    Iterator<byte[]> iterator = reverse ? positions.descendingIterator() : positions.iterator();
    List<IndexEntry> entries = new ArrayList<>();
    while (entries.size() < limit && iterator.hasNext()) {
      IndexEntry entry = requireNonNull(addedEntries.get(iterator.next()));
      entries.add(new IndexEntry(entry.indexKey(), RowSource.copyRow(entry.row())));
    }
    return entries;
  }

  private void updateAddedEntries() {
    for (; addedLogIndex < writtenRows.getLogSize(); addedLogIndex++) {
      byte[] key = writtenRows.getLoggedKey(addedLogIndex);
      List<IndexEntry> entries = deriveEntries(writtenRows.getRow(key));
      List<IndexEntry> previousEntries = addedEntriesByKey.put(key, entries);
      if (previousEntries != null) {
        for (IndexEntry entry : previousEntries) {
          addedEntries.remove(entry.getPosition());
          removals.addPosition(entry.getPosition());
        }
      } else if (coveredKeys.contains(key) && base.getScopeCheck().getScope().containsKey(key)) {
        // A partial mirror counts no range that has any other key.
        uncountedKeys.add(key);
      }
      for (IndexEntry entry : entries) {
        byte[] position = entry.getPosition();
        addedEntries.put(position, entry);
        additions.addPosition(position);
      }
    }
  }

  private List<IndexEntry> deriveEntries(@Nullable StoredRow row) {
    if (row == null || !coveredKeys.contains(row.key())) {
      return List.of();
    }
    try {
      return indexKeyExtractor.apply(row).stream()
          .map(indexKey -> new IndexEntry(indexKey, row))
          .toList();
    } catch (InvalidValueException e) {
      throw Failures.fromInvalidValue(e);
    }
  }
}
