package io.revmirror.server.validation;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.MarkerTransfer;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.index.IndexEntryChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row writes of one commit while it is prepared. Reads see the base rows plus the draft's own
 * writes. A draft changes nothing outside itself, so a rejection needs no rollback.
 *
 * <p>Any method may throw {@link CommitException} for a limit, or {@link CostLimitException}. A
 * scan's visitor must not write.
 */
public final class CommitDraft implements RowReader {
  private static final int MAX_LARGE_DELETION_ROWS = 32_768;
  private static final int LARGE_DELETION_FACTOR = 4;

  private final IndexDeriver deriver;
  private final CommitBudget budget;
  private final CostMeter meter;
  private final RowOverlay rows;
  private final long commitRevision;

  /** Each written key with its row before this commit, in the order of first write. */
  private final List<RowChange> replacedRows = new ArrayList<>();

  private final List<RowChange> rangeDeletions = new ArrayList<>(0);
  private final List<KeyRange> etcdDeletedRanges = new ArrayList<>(0);
  private CatalogChange catalogChange = CatalogChange.NONE;
  private @Nullable LeaseDraft leases;
  private boolean hasDeletedKey;

  CommitDraft(RowReader base, IndexDeriver deriver, int maxCommitBytes, CostMeter meter) {
    this.meter = meter;
    this.deriver = deriver;
    this.budget = new CommitBudget(maxCommitBytes);
    this.rows = new RowOverlay(() -> base, base.getRevision());
    this.commitRevision = base.getRevision() + 1;
  }

  /** Returns the pending revision before the first write, and this commit's revision after it. */
  @Override
  public long getRevision() {
    return rows.getRevision();
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    StoredRow row = rows.getRow(key);
    if (row != null) {
      budget.chargeRead(row);
    }
    return row;
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    rows.scanRows(
        range,
        reverse,
        limit,
        row -> {
          meter.chargeRowRead(row);
          budget.chargeRead(row);
          return visitor.visitRow(row);
        });
  }

  @Override
  public long countRows(KeyRange range) {
    return rows.countRows(range);
  }

  public CostMeter getMeter() {
    return meter;
  }

  /** Rejects the commit at once if it has no room for {@code changeCount} more changes. */
  public void requireRoom(long changeCount) {
    budget.requireRoom(changeCount);
  }

  /**
   * Raises the size limit of a commit that only deletes a range of {@code rowCount} rows. The time
   * to apply it depends on its rows more than on their keys, so it may have longer keys than the
   * limit admits, but no more rows.
   */
  public void raiseLimitForRangeDeletion(long rowCount) {
    if (rowCount <= MAX_LARGE_DELETION_ROWS) {
      budget.multiplyLimit(LARGE_DELETION_FACTOR);
    }
  }

  public void putRow(byte[] key, byte[] value) {
    checkKey(key);
    putRow(key, value, getRow(key));
  }

  void putRow(Write.Put put) {
    checkKey(put.key());
    StoredRow current = getRow(put.key());
    byte[] value = put.value();
    if (put.mayDropMarkers() && current != null) {
      meter.chargeCopy(current.value().length);
      if (MarkerTransfer.mayLackMarkers(current.value(), value)) {
        meter.chargeJsonTree(2L * (current.value().length + value.length));
        value = MarkerTransfer.restoreMarkers(current.value(), value);
      }
    }
    putRow(put.key(), value, current);
  }

  private void putRow(byte[] key, byte[] value, @Nullable StoredRow current) {
    if (value.length > Limits.MAX_VALUE_BYTES) {
      throw new CommitException(
          ErrorCode.VALUE_TOO_LARGE,
          "the value of key %s has %d bytes, limit %d"
              .formatted(Keys.toDisplayString(key), value.length, Limits.MAX_VALUE_BYTES));
    }
    if (current != null && current.modRevision() == commitRevision) {
      budget.refundChange(RowChange.getDataBytes(current));
    }
    chargeChange(key.length + value.length);
    long createRevision = current == null ? commitRevision : current.createRevision();
    long version =
        current == null ? 1 : current.version() + (current.modRevision() < commitRevision ? 1 : 0);
    replaceRow(key, current, new StoredRow(key, value, createRevision, commitRevision, version));
  }

  /** Deletes the row with {@code key}. The delete of an absent key is a write too. */
  public void deleteRow(byte[] key) {
    checkKey(key);
    chargeDeletedKey(key);
    replaceRow(key, getRow(key), null);
  }

  void deleteAbsentKeys(KeyRange range) {
    chargeDeletion(RequestSizes.getRangeBytes(range), rangeDeletions.isEmpty());
    rangeDeletions.add(new RowChange(Write.DeleteAbsentKeys.getConflictKey(), null, 0, range));
  }

  /** Adds the keys of an {@link EtcdDeletion}. That is no write, so it takes no revision. */
  public void addEtcdDeletedRange(KeyRange range) {
    KeyRange truncated = range.truncateBounds();
    if (!truncated.isEmpty()) {
      etcdDeletedRanges.add(truncated);
    }
  }

  public List<KeyRange> getEtcdDeletedRanges() {
    return etcdDeletedRanges;
  }

  /** Deletes {@code row}, which this draft has returned and not changed since. */
  public void deleteScannedRow(StoredRow row) {
    chargeDeletedKey(row.key());
    replaceRow(row.key(), row, null);
  }

  void updateRow(Write.Update update) {
    byte[] key = update.key();
    checkKey(key);
    StoredRow current = getRow(key);
    if (update instanceof Write.Increment) {
      meter.chargeParsing(getValueBytes(current), 1);
    } else {
      meter.chargeJsonTree(getValueBytes(current) + update.getOperandBytes());
    }
    byte[] value;
    try {
      value = update.applyTo(current == null ? null : current.value());
    } catch (InvalidValueException e) {
      throw new CommitException(e);
    }
    if (value == null) {
      deleteRow(key);
    } else {
      putRow(key, value, current);
    }
  }

  /** Returns the indexes and prefix entries before this commit. */
  public IndexCatalog getCatalog() {
    return deriver.getCatalog();
  }

  /**
   * Makes {@code entry} the change of this commit, which must write no row. The caller bounds its
   * size.
   */
  public void putPrefixEntry(PrefixEntry entry) {
    catalogChange = CatalogChange.ofLeaderEntry(getCatalog().prefixes(), entry);
  }

  /** Returns the lease changes of a procedure's commit. */
  public LeaseDraft getLeases() {
    return requireNonNull(leases, "only the draft of a procedure has leases");
  }

  /** Enables {@link #getLeases}. {@code state} has created this draft. */
  public void openLeases(PendingState state) {
    leases = new LeaseDraft(this, state, commitRevision);
  }

  /** Derives the index changes of all writes. The caller checks unique indexes. */
  public ChangeSet buildChangeSet() {
    try {
      return deriveChangeSet(deriver);
    } catch (CommitException e) {
      StoredRow deleted = findOnlyDeletedRow();
      if (deleted == null || e.getCode() != ErrorCode.COMMIT_TOO_LARGE) {
        throw e;
      }
      budget.cancelDeletion();
      catalogChange = CatalogChange.ofOversizedRow(deriver, deleted);
      return deriveChangeSet(deriver.withCatalog(catalogChange.applyTo(getCatalog())));
    }
  }

  private @Nullable StoredRow findOnlyDeletedRow() {
    return replacedRows.size() == 1 && rows.getRow(replacedRows.getFirst().key()) == null
        ? replacedRows.getFirst().row()
        : null;
  }

  private ChangeSet deriveChangeSet(IndexDeriver indexes) {
    List<RowChange> rowChanges = new ArrayList<>(replacedRows.size());
    List<IndexEntryChange> entryChanges = new ArrayList<>();
    Consumer<IndexEntryChange> sink =
        change -> {
          chargeChange(change.indexKey().length + change.key().length);
          entryChanges.add(change);
        };
    IndexEntryUpdates updates = new IndexEntryUpdates();
    Consumer<IndexEntryChange> updateSink = update -> updates.addUpdate(update, meter);
    for (RowChange replaced : replacedRows) {
      StoredRow newRow = rows.getRow(replaced.key());
      rowChanges.add(replaced.replaceRow(newRow));
      if (newRow != null) {
        deriveEntryChanges(indexes, replaced, newRow, sink, updateSink);
      } else if (replaced.row() != null) {
        budget.beginDeletion();
        deriveEntryChanges(indexes, replaced, null, sink, updateSink);
        budget.endDeletion();
      }
    }
    rowChanges.addAll(rangeDeletions);
    return new ChangeSet(
        commitRevision,
        rowChanges,
        entryChanges,
        catalogChange,
        updates,
        leases == null ? List.of() : leases.getChanges());
  }

  private void deriveEntryChanges(
      IndexDeriver indexes,
      RowChange replaced,
      @Nullable StoredRow newRow,
      Consumer<IndexEntryChange> sink,
      Consumer<IndexEntryChange> updateSink) {
    if (newRow != null) {
      SchemaRules.requireValidRow(indexes.getSchemas(), newRow.key(), newRow.value(), meter);
    }
    meter.chargeParsing(
        getValueBytes(replaced.row()) + getValueBytes(newRow),
        indexes.countIndexes(replaced.key()));
    try {
      indexes.deriveChanges(
          replaced.key(),
          replaced.row(),
          newRow,
          sink,
          updateSink,
          meter::chargeProduct,
          budget::requireRoomForDifference);
    } catch (InvalidValueException e) {
      throw new CommitException(e);
    }
  }

  void chargeChange(int payloadBytes) {
    meter.chargeChange(payloadBytes);
    budget.chargeChange(payloadBytes);
  }

  private void chargeDeletedKey(byte[] key) {
    chargeDeletion(key.length, !hasDeletedKey);
    hasDeletedKey = true;
  }

  /** See {@link CommitBudget} for why the first of its kind is exempt from the limit. */
  private void chargeDeletion(int payloadBytes, boolean isFirst) {
    meter.chargeChange(payloadBytes);
    if (!isFirst) {
      budget.chargeChange(payloadBytes);
    }
  }

  private static long getValueBytes(@Nullable StoredRow row) {
    return row == null ? 0 : row.value().length;
  }

  private void replaceRow(byte[] key, @Nullable StoredRow current, @Nullable StoredRow newRow) {
    if (rows.writeRow(key, newRow, commitRevision)) {
      replacedRows.add(new RowChange(key, current));
    }
  }

  private static void checkKey(byte[] key) {
    if (key.length == 0) {
      throw new CommitException(ErrorCode.INVALID_KEY, "a key must not be empty");
    }
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw new CommitException(
          ErrorCode.KEY_TOO_LARGE,
          "key %s has %d bytes, limit %d"
              .formatted(Keys.toDisplayString(key), key.length, Limits.MAX_KEY_BYTES));
    }
  }
}
