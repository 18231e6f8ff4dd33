package io.revmirror.server.validation;

import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit that deletes the next due rows of an expiring index. Its getters describe the last
 * evaluation, also one that has thrown.
 *
 * <p>Safety (P15): the published index only proposes rows. A row is deleted only if its pending
 * version is due. That read is a dependency of the evaluation, so a renewal that is ordered before
 * this commit always wins. Liveness: a write that leaves the row due is no renewal.
 */
public final class ExpiryStep {
  /** The key and value bytes after which a step ends. */
  private static final int STEP_BYTES = 128 << 10;

  private final IndexDefinition index;
  private final Instant dueTime;
  private final List<KeyRange> positions;
  private final int maxRowCount;
  private final List<byte[]> visitedPositions = new ArrayList<>();
  private @Nullable ExpiryRule rule;
  private long rowBytes;
  private byte @Nullable [] nextPosition;

  /**
   * Creates a step that visits up to {@code maxRowCount} rows.
   *
   * @param positions ascending ranges of {@code index}, in which all rows are due at {@code
   *     dueTime}
   */
  public ExpiryStep(
      IndexDefinition index, Instant dueTime, List<KeyRange> positions, int maxRowCount) {
    this.index = index;
    this.dueTime = dueTime;
    this.positions = positions;
    this.maxRowCount = maxRowCount;
  }

  public ChangeSet evaluateStep(PendingState pending, int maxCommitBytes) {
    if (pending.getCatalog().findById(index.id()) == null) {
      return ChangeSet.EMPTY;
    }
    return pending.readState(() -> deleteRows(pending, pending.createDraft(maxCommitBytes)));
  }

  public List<byte[]> getVisitedPositions() {
    return visitedPositions;
  }

  /** Returns the total length of the keys and values of the visited rows. */
  public long getRowBytes() {
    return rowBytes;
  }

  /** Returns where the following step continues, or null if no due row remains. */
  public byte @Nullable [] getNextPosition() {
    return nextPosition;
  }

  private ChangeSet deleteRows(PendingState pending, CommitDraft draft) {
    visitedPositions.clear();
    rowBytes = 0;
    nextPosition = null;
    for (int rangeIndex = 0; rangeIndex < positions.size() && nextPosition == null; rangeIndex++) {
      pending
          .getView()
          .scanIndex(
              index.id(),
              positions.get(rangeIndex),
              false,
              maxRowCount - visitedPositions.size() + 1L,
              (indexKey, published) -> visitEntry(draft, indexKey, published));
    }
    return draft.buildChangeSet();
  }

  private boolean visitEntry(CommitDraft draft, byte[] indexKey, StoredRow published) {
    byte[] position = Keys.concat(indexKey, published.key());
    if (visitedPositions.size() == maxRowCount || rowBytes >= STEP_BYTES) {
      nextPosition = position;
      return false;
    }
    visitedPositions.add(position);
    rowBytes += published.key().length + published.value().length;
    StoredRow current = draft.getRow(published.key());
    if (current != null
        && (current.modRevision() == published.modRevision() || isDue(current, draft.getMeter()))) {
      draft.deleteScannedRow(current);
    }
    return true;
  }

  private boolean isDue(StoredRow row, CostMeter meter) {
    meter.chargeParsing(row.value().length, 1);
    if (rule == null) {
      rule = new ExpiryRule(index.spec());
    }
    return rule.findTime(row.key(), row.value()).filter(time -> !time.isAfter(dueTime)).isPresent();
  }
}
