package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexEntryChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entry counts as they would be after one more commit. */
final class IndexCounts {
  private final PendingState pending;
  private final List<IndexEntryChange> changes;

  /** Built on first use, because most commits have no unique index and no count guard. */
  private @Nullable IndexEntryOverlay overlay;

  IndexCounts(PendingState pending, List<IndexEntryChange> changes) {
    this.pending = pending;
    this.changes = changes;
  }

  long countEntries(int indexId, KeyRange positions) {
    if (overlay == null) {
      overlay = new IndexEntryOverlay();
      for (IndexEntryChange change : changes) {
        overlay.addChange(change, pending.getRevision() + 1);
      }
    }
    return pending.countEntries(indexId, positions)
        + overlay.sumDeltas(indexId, positions, pending.getMeter());
  }

  /** Checks only the final state, so rows may swap their values within one commit. */
  void checkUniqueIndexes() {
    for (IndexEntryChange change : changes) {
      if (isDuplicate(change)) {
        throw new CommitException(ErrorCode.UNIQUE_VIOLATION, describeDuplicate(change));
      }
    }
  }

  /** Returns whether a row joins another in a unique entry. Entries with a null are not unique. */
  boolean isDuplicate(IndexEntryChange change) {
    IndexDefinition index = change.index();
    return index.spec().unique()
        && change.delta() > 0
        && !change.hasNullField()
        && countEntries(IndexTrees.getNonNullId(index.id()), KeyRange.ofPrefix(change.indexKey()))
            > 1;
  }

  static String describeDuplicate(IndexEntryChange change) {
    IndexSpec spec = change.index().spec();
    return "key %s shares entry %s of unique index %s with another row"
        .formatted(
            Keys.toDisplayString(change.key()),
            IndexKeyBuilder.decodeValues(spec, change.indexKey()),
            spec.name());
  }
}
