package io.revmirror.server.validation;

import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.index.MemberChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One index-only commit that indexes the next rows after a building index's cursor. It reads the
 * pending state, so it sees every write ordered before it, and every write ordered after it sees
 * the new cursor. The cursor is replicated, so any leader can take the next step.
 */
public final class BackfillStep {
  /** The row and member bytes after which a step ends. */
  private static final int STEP_BYTES = 64 << 10;

  public static final int MAX_ROW_COUNT = 384;

  private final PendingState pending;
  private final IndexDefinition index;
  private final IndexDeriver deriver;
  private final int maxCommitBytes;
  private final List<MemberChange> memberChanges = new ArrayList<>();
  private long processedBytes;
  private int rowCount;
  private byte @Nullable [] nextCursor;

  public BackfillStep(PendingState pending, IndexDefinition index, int maxCommitBytes) {
    this.pending = pending;
    this.index = index;
    this.deriver = new IndexDeriver(index);
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns a commit that advances the cursor, completes the build or fails it. */
  public ChangeSet buildChangeSet() {
    long revision = pending.getRevision() + 1;
    IndexSpec spec = index.spec();
    KeyRange remaining = new KeyRange(index.backfillCursor(), Keys.getPrefixEnd(spec.keyPrefix()));
    try {
      pending.getRows().scanRows(remaining, false, MAX_ROW_COUNT + 1, this::indexRow);
      new IndexCounts(pending, memberChanges).checkUniqueIndexes();
    } catch (InvalidValueException | CommitException e) {
      // The engine drops the members of a failed index, so writes need not maintain it.
      IndexDefinition failed =
          IndexDefinition.ofFailed(index.id(), spec, String.valueOf(e.getMessage()));
      return new ChangeSet(revision, List.of(), List.of(), new CatalogChange(null, failed));
    }
    IndexDefinition advanced =
        nextCursor == null
            ? IndexDefinition.ofReady(index.id(), spec)
            : IndexDefinition.ofBuilding(index.id(), spec, nextCursor);
    return new ChangeSet(revision, List.of(), memberChanges, new CatalogChange(null, advanced));
  }

  private boolean indexRow(StoredRow row) {
    if (rowCount++ == MAX_ROW_COUNT || processedBytes >= STEP_BYTES) {
      nextCursor = row.key();
      return false;
    }
    long memberBytes = 0;
    for (byte[] indexKey : deriver.extractIndexKeys(row)) {
      memberChanges.add(new MemberChange(index, indexKey, row.key(), 1));
      memberBytes += CommitBudget.CHANGE_OVERHEAD_BYTES + indexKey.length + row.key().length;
    }
    if (memberBytes > maxCommitBytes) {
      throw new CommitException(
          ErrorCode.COMMIT_TOO_LARGE,
          "the entries of key %s in index %s have %d bytes, limit %d"
              .formatted(
                  Keys.toDisplayString(row.key()),
                  index.spec().name(),
                  memberBytes,
                  maxCommitBytes));
    }
    processedBytes += row.key().length + row.value().length + memberBytes;
    return true;
  }
}
