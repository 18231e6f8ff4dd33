package io.revmirror.bench.worker;

import io.revmirror.bench.check.Digests;
import io.revmirror.bench.check.HistoryRecord;
import io.revmirror.bench.check.Operation;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.TargetView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads by row id and entry id, and records each result for the checker. */
public sealed class RecordingView permits RecordingTransaction {
  final Dataset dataset;
  final List<Operation> operations = new ArrayList<>();
  private final TargetView view;
  private long readRevision;

  public RecordingView(Dataset dataset, TargetView view) {
    this.dataset = dataset;
    this.view = view;
  }

  public byte @Nullable [] getValue(int rowId) {
    byte[] value = view.getValue(dataset.createKey(rowId));
    recordRead(Operation.ofGet(rowId, value));
    return value;
  }

  /** Reads the first {@code limit} rows of {@code entryId}, and returns their keys. */
  public List<byte[]> findRows(int entryId, int limit) {
    List<byte[]> keys = new ArrayList<>();
    long digest =
        Digests.digestEntry(view, dataset.getTableOfEntry(entryId), entryId, limit, keys::add);
    recordRead(Operation.ofFind(entryId, limit, digest));
    return keys;
  }

  public long countRows(int entryId) {
    TableLayout table = dataset.getTableOfEntry(entryId);
    long memberCount = view.countRows(table.getType(), table.getEntryName(entryId));
    recordRead(Operation.ofCount(entryId, memberCount));
    return memberCount;
  }

  private void recordRead(Operation read) {
    readRevision = view.getRevision();
    operations.add(read);
  }

  /** Returns the record of a commit, or of a read for {@link HistoryRecord#NO_COMMIT}. */
  public HistoryRecord toRecord(long commitRevision) {
    return new HistoryRecord(commitRevision, readRevision, operations);
  }
}
