package io.revmirror.bench.data;

import java.util.List;

/**
 * The data set of a seed: 40% devices, 20% routes and 40% permissions. Immutable; holds no rows.
 */
public final class Dataset {
  public static final int MIN_RECORD_COUNT = 100;
  public static final int MAX_RECORD_COUNT = 1_000_000_000;

  private final long seed;
  private final int recordCount;
  private final TableLayout devices;
  private final TableLayout routes;
  private final TableLayout permissions;

  public Dataset(long seed, int recordCount) {
    if (recordCount < MIN_RECORD_COUNT || recordCount > MAX_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "record count must be between %d and %d, but is %d"
              .formatted(MIN_RECORD_COUNT, MAX_RECORD_COUNT, recordCount));
    }
    this.seed = seed;
    this.recordCount = recordCount;
    int fifth = recordCount / 5;
    long tableSeed = Mixer.deriveSeed(seed, 0);
    devices = new TableLayout(RecordType.DEVICE, tableSeed, 2 * fifth, 0, 0);
    routes =
        new TableLayout(
            RecordType.ROUTE, tableSeed, fifth, devices.getEndRowId(), devices.getEndEntryId());
    permissions =
        new TableLayout(
            RecordType.PERMISSION,
            tableSeed,
            recordCount - 3 * fifth,
            routes.getEndRowId(),
            routes.getEndEntryId());
  }

  public long getSeed() {
    return seed;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the number of row ids, loaded and spare. */
  public int getRowIdCount() {
    return permissions.getEndRowId();
  }

  public int getEntryIdCount() {
    return permissions.getEndEntryId();
  }

  public List<TableLayout> getTables() {
    return List.of(devices, routes, permissions);
  }

  public TableLayout getTable(RecordType type) {
    return switch (type) {
      case DEVICE -> devices;
      case ROUTE -> routes;
      case PERMISSION -> permissions;
    };
  }

  public TableLayout getTableOfRow(int rowId) {
    if (rowId < devices.getEndRowId()) {
      return devices;
    }
    return rowId < routes.getEndRowId() ? routes : permissions;
  }

  public TableLayout getTableOfEntry(int entryId) {
    if (entryId < devices.getEndEntryId()) {
      return devices;
    }
    return entryId < routes.getEndEntryId() ? routes : permissions;
  }

  /** Returns the loaded row with the zero-based popularity {@code rank} among all tables. */
  public int getRowIdByRank(int rank) {
    int group = rank / 5;
    if (group == routes.getRecordCount()) {
      return permissions.getRowIdByRank(rank - 3 * group);
    }
    return switch (rank % 5) {
      case 0 -> devices.getRowIdByRank(2 * group);
      case 1 -> permissions.getRowIdByRank(2 * group);
      case 2 -> routes.getRowIdByRank(group);
      case 3 -> devices.getRowIdByRank(2 * group + 1);
      default -> permissions.getRowIdByRank(2 * group + 1);
    };
  }

  public byte[] createKey(int rowId) {
    return getTableOfRow(rowId).createKey(rowId);
  }
}
