package io.revmirror.server.validation;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.index.IndexEntryChange;
import java.util.List;

/**
 * One index-only commit that indexes the next rows after a building index's cursor. It reads the
 * pending state, so it sees every write ordered before it, and every write ordered after it sees
 * the new cursor. The cursor is replicated, so any leader can take the next step.
 */
public final class BackfillStep {
  public static final int MAX_ROW_COUNT = 384;

  /**
   * Smaller additions to a row are not compared with {@link Limits#MAX_ROW_ENTRY_BYTES}, which
   * would evaluate every index for every row. Those of all indexes at most double that limit, so
   * the row still fits {@link Limits#MAX_DELETION_COMMIT_BYTES}.
   */
  private static final int MAX_UNCHECKED_ENTRY_BYTES =
      Limits.MAX_ROW_ENTRY_BYTES / Limits.MAX_INDEX_COUNT;

  private final PendingState pending;
  private final IndexDefinition index;
  private final RowParser parser;
  private final IndexKeyExtractor extractor;
  private final int maxCommitBytes;
  private final BackfillScan scan;

  /**
   * Takes an {@code index} that {@link PendingState#findIndexToBackfill} has returned. {@code
   * scale} multiplies the limits on the rows and bytes of the step.
   */
  public BackfillStep(
      PendingState pending, IndexDefinition index, int maxCommitBytes, double scale) {
    this.scan = new BackfillScan(scale);
    this.pending = pending;
    this.index = index;
    this.parser = new RowParser(List.of(index.spec()));
    this.extractor = new IndexKeyExtractor(index);
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns a commit that advances, completes or fails the build, or advances the upgrade. */
  public ChangeSet buildChangeSet() {
    if (index.isReady()) {
      return new UpgradeStep(pending, index, scan).buildChangeSet();
    }
    long revision = pending.getRevision() + 1;
    IndexSpec spec = index.spec();
    if (index.upgrade().phase() == IndexUpgrade.Phase.PENDING) {
      // Nothing has read the index yet, so its build restarts under the current rules.
      IndexDefinition restarted =
          IndexDefinition.ofBuilding(pending.getCatalog().nextIndexId(), spec, spec.keyPrefix());
      return new ChangeSet(revision, List.of(), List.of(), new CatalogChange(index, restarted));
    }
    try {
      byte[] nextCursor = scan.scanRows(pending, index, this::indexRow);
      new IndexCounts(pending, scan.getEntryChanges()).checkUniqueIndexes();
      IndexDefinition advanced =
          nextCursor == null
              ? IndexDefinition.ofReady(index.id(), spec)
                  .withUpgrade(isRebuild() ? IndexUpgrade.NONE : index.upgrade())
              : index.withProgress(nextCursor, index.upgrade());
      return new ChangeSet(
          revision, List.of(), scan.getEntryChanges(), new CatalogChange(null, advanced));
    } catch (InvalidValueException | CommitException e) {
      // The engine drops the entries of a failed index, so writes need not maintain it.
      IndexDefinition failed =
          IndexDefinition.ofFailed(index.id(), spec, String.valueOf(e.getMessage()));
      return new ChangeSet(revision, List.of(), List.of(), new CatalogChange(null, failed));
    }
  }

  private boolean indexRow(StoredRow row) {
    long previousBytes = scan.getEntryBytes();
    for (byte[] indexKey : extractor.extractNewKeys(parser.openNewRow(row))) {
      scan.addEntry(new IndexEntryChange(index, indexKey, row.key(), 1));
    }
    if (!isRebuild()) {
      checkEntryBytes(row, scan.getEntryBytes() - previousBytes);
    }
    return true;
  }

  private boolean isRebuild() {
    return index.upgrade().equals(IndexUpgrade.REBUILDING);
  }

  private void checkEntryBytes(StoredRow row, long entryBytes) {
    if (entryBytes > maxCommitBytes) {
      throw new CommitException(
          ErrorCode.COMMIT_TOO_LARGE,
          "the entries of key %s in index %s have %d bytes, limit %d"
              .formatted(
                  Keys.toDisplayString(row.key()),
                  index.spec().name(),
                  entryBytes,
                  maxCommitBytes));
    }
    if (entryBytes > MAX_UNCHECKED_ENTRY_BYTES) {
      IndexDeriver.requireEntryBytes(
          row.key(), entryBytes + pending.getDeriver().countEntryBytes(row));
    }
  }
}
