package io.revmirror.bench.reads;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;

/** The fleet's device table at a given size. Rows and owners are numbered from 0. */
final class DeviceRows {
  static final RecordType TYPE = RecordType.DEVICE;

  private final int rowCount;
  private final TableLayout layout;

  DeviceRows(int rowCount, long seed) {
    this.rowCount = rowCount;
    // Devices are two fifths of a data set.
    layout = new Dataset(seed, Math.multiplyExact(Math.ceilDiv(rowCount, 2), 5)).getTable(TYPE);
  }

  int getRowCount() {
    return rowCount;
  }

  byte[] createKey(int row) {
    return layout.createKey(getRowId(row));
  }

  byte[] createValue(int row) {
    return layout.createInitialValue(getRowId(row));
  }

  /** Returns a number below {@link #getRowCount}. */
  int getOwner(int row) {
    return layout.getInitialEntryId(getRowId(row));
  }

  String getOwnerName(int owner) {
    return layout.getEntryName(owner);
  }

  private int getRowId(int row) {
    return layout.getFirstRowId() + 2 * row;
  }
}
