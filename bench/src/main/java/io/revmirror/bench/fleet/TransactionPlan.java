package io.revmirror.bench.fleet;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.worker.RecordingTransaction;
import java.util.List;

/**
 * The random choices of one transaction, fixed before its first attempt. Every transaction reads a
 * device, a route, a permission and one index entry, and writes two rows.
 *
 * @param entryId the entry that it reads; a transaction that changes an index moves a row into it
 */
record TransactionPlan(
    Kind kind, int deviceId, int routeId, int permissionId, int entryId, long valueSeed) {
  /** What a transaction does, with its share of all transactions. */
  enum Kind {
    /** Finds a subject's first permission, then updates a device and a route. */
    DISPATCH(RecordType.PERMISSION, 2.0 / 3),
    /** Counts an owner's devices, then transfers a device to it and updates a route. */
    TRANSFER_DEVICE(RecordType.DEVICE, 1.0 / 9),
    /** Counts a region's routes, then moves a route to it and updates a device. */
    MOVE_ROUTE(RecordType.ROUTE, 1.0 / 18),
    /** Counts a subject's permissions, then inserts or deletes one and updates a device. */
    GRANT_OR_REVOKE(RecordType.PERMISSION, 1.0 / 6);

    final RecordType entryType;
    final double share;

    Kind(RecordType entryType, double share) {
      this.entryType = entryType;
      this.share = share;
    }
  }

  List<Integer> getWrittenRowIds() {
    return List.of(deviceId, kind == Kind.GRANT_OR_REVOKE ? permissionId : routeId);
  }

  void runAttempt(Dataset dataset, RecordingTransaction transaction) {
    int ownerId = readEntryId(dataset, transaction, deviceId);
    int regionId = readEntryId(dataset, transaction, routeId);
    boolean permissionExists = false;
    if (kind == Kind.DISPATCH) {
      transaction.findRows(entryId, 1);
    } else {
      permissionExists = transaction.getValue(permissionId) != null;
      transaction.countRows(entryId);
    }
    transaction.putRow(deviceId, kind == Kind.TRANSFER_DEVICE ? entryId : ownerId, valueSeed);
    if (kind != Kind.GRANT_OR_REVOKE) {
      transaction.putRow(routeId, kind == Kind.MOVE_ROUTE ? entryId : regionId, ~valueSeed);
    } else if (permissionExists) {
      transaction.deleteRow(permissionId);
    } else {
      transaction.putRow(permissionId, entryId, ~valueSeed);
    }
  }

  /**
   * Loaded devices and routes are never deleted; the checker reports one that is read as absent.
   */
  private static int readEntryId(Dataset dataset, RecordingTransaction transaction, int rowId) {
    TableLayout table = dataset.getTableOfRow(rowId);
    byte[] value = transaction.getValue(rowId);
    return value == null ? table.getInitialEntryId(rowId) : table.parseEntryId(value);
  }
}
