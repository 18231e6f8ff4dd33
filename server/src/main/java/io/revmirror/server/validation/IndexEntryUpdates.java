package io.revmirror.server.validation;

import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.ChangedPositions;
import java.util.ArrayList;
import java.util.List;

/**
 * The index entries whose rows one commit writes without moving them. They are not replicated, so
 * the limit on a commit does not bound them, and those beyond {@code MAX_BYTES} are omitted.
 */
public final class IndexEntryUpdates {
  static final IndexEntryUpdates NONE = new IndexEntryUpdates();

  private static final int MAX_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 48;

  // The initial capacity, which suits a transaction that writes two rows.
  private static final int INITIAL_COUNT = 2;
  private static final int INITIAL_BYTES = 96;

  private final ChangedPositions positions = new ChangedPositions(INITIAL_COUNT, INITIAL_BYTES);
  private List<Integer> incompleteIndexIds = List.of();
  private int byteCount;

  void addUpdate(IndexEntryChange update, CostMeter meter) {
    if (byteCount < MAX_BYTES) {
      int updateBytes = OVERHEAD_BYTES + update.indexKey().length + update.key().length;
      meter.chargeCopy(updateBytes);
      byteCount += updateBytes;
      positions.addEntry(update.index(), update.indexKey(), update.key());
    } else if (!incompleteIndexIds.contains(update.index().id())) {
      incompleteIndexIds = new ArrayList<>(incompleteIndexIds);
      incompleteIndexIds.add(update.index().id());
    }
  }

  /** Returns the entries, each in the space of its index. */
  public ChangedPositions getPositions() {
    return positions;
  }

  /** Returns the indexes of the omitted updates. */
  List<Integer> getIncompleteIndexIds() {
    return incompleteIndexIds;
  }
}
