package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.server.index.IndexEntryChange;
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

  /** An entry of {@code index}, as its index key followed by its row key. */
  record Update(IndexDefinition index, byte[] position) {}

  private final List<Update> updates = new ArrayList<>();
  private final List<Integer> incompleteIndexIds = new ArrayList<>();
  private int byteCount;

  void addUpdate(IndexEntryChange update, CostMeter meter) {
    if (byteCount < MAX_BYTES) {
      int updateBytes = OVERHEAD_BYTES + update.indexKey().length + update.key().length;
      meter.chargeCopy(updateBytes);
      byteCount += updateBytes;
      updates.add(new Update(update.index(), update.buildPosition()));
    } else if (!incompleteIndexIds.contains(update.index().id())) {
      incompleteIndexIds.add(update.index().id());
    }
  }

  List<Update> getUpdates() {
    return updates;
  }

  /** Returns the indexes of the omitted updates. */
  List<Integer> getIncompleteIndexIds() {
    return incompleteIndexIds;
  }
}
