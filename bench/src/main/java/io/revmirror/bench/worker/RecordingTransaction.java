package io.revmirror.bench.worker;

import io.revmirror.bench.check.Operation;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.TargetTransaction;

/**
 * One attempt of a transaction, recorded for the checker. Reads must precede writes, and the
 * attempt must change a row, so that its commit has a revision of its own.
 */
public final class RecordingTransaction extends RecordingView {
  private final TargetTransaction transaction;

  RecordingTransaction(Dataset dataset, TargetTransaction transaction) {
    super(dataset, transaction);
    this.transaction = transaction;
  }

  /** Returns the underlying attempt, for operations that the history does not record. */
  public TargetTransaction getTarget() {
    return transaction;
  }

  /** Writes {@code rowId} as a member of {@code entryId}, with fields from {@code valueSeed}. */
  public void putRow(int rowId, int entryId, long valueSeed) {
    TableLayout table = dataset.getTableOfRow(rowId);
    byte[] value = table.createValue(entryId, valueSeed);
    transaction.putRow(table.createKey(rowId), value);
    operations.add(Operation.ofPut(rowId, entryId, value));
  }

  public void deleteRow(int rowId) {
    transaction.deleteRow(dataset.createKey(rowId));
    operations.add(Operation.ofDelete(rowId));
  }
}
