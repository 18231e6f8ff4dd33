package io.revmirror.engine.compress;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.Executor;

/** The {@link KeyGroup}s of one engine, and the policy by which they train. Thread-safe. */
public final class TableLearner {
  private static final int GROUP_INDEX_BITS = 4;
  static final int GROUP_COUNT = 1 << GROUP_INDEX_BITS;

  private static final int MAX_SEGMENT_BYTES = 32;

  private final TableRegistry tables;
  private final KeyGroup[] groups = new KeyGroup[GROUP_COUNT];
  private volatile CompressionPolicy policy = CompressionPolicy.NONE;
  private volatile Executor executor = Runnable::run;

  public TableLearner(TableRegistry tables) {
    this.tables = tables;
    Arrays.setAll(groups, _ -> new KeyGroup(this, tables));
  }

  /** Replaces the policy and the executor. A task of the previous executor need not run. */
  public void setPolicy(CompressionPolicy newPolicy, Executor trainingExecutor) {
    policy = newPolicy;
    executor = trainingExecutor;
    for (KeyGroup group : groups) {
      group.abandonTraining();
    }
  }

  /** Returns all tables, which include those of every version that a valid view has read. */
  @SuppressWarnings("ReferenceEquality")
  public StoredTables captureTables() {
    SortedMap<Integer, SymbolTable> tablesById = tables.copyTablesById();
    List<StoredTables.Group> storedGroups = new ArrayList<>();
    for (int index = 0; index < GROUP_COUNT; index++) {
      KeyGroup.CurrentTable current = groups[index].getCurrentTable();
      if (current != null && tablesById.get(current.id()) == current.encoder().getTable()) {
        int ratioPercent = (int) Math.round(100 * current.expectedRatio());
        storedGroups.add(new StoredTables.Group(index, current.id(), ratioPercent));
      }
    }
    return new StoredTables(tablesById, storedGroups);
  }

  /** Continues with the result of {@link #captureTables}. No value may have been coded yet. */
  public void restoreTables(StoredTables stored) {
    tables.restoreTables(stored.getTablesById());
    Map<Integer, SymbolEncoder> encodersById = new HashMap<>();
    for (StoredTables.Group group : stored.getGroups()) {
      SymbolEncoder encoder =
          encodersById.computeIfAbsent(
              group.tableId(),
              id -> new SymbolEncoder(Objects.requireNonNull(stored.getTablesById().get(id))));
      groups[group.groupIndex()].restoreTable(encoder, group.expectedRatioPercent() / 100.0);
    }
  }

  /**
   * Hashes the first segment of a key, which usually names its table. Keys without one share a
   * group. Values of different shapes in one group are coded only slightly less well.
   */
  static int getGroupIndex(byte[] buffer, int keyOffset, int keyLength) {
    int hash = 0;
    int end = keyOffset + Math.min(keyLength, MAX_SEGMENT_BYTES);
    for (int index = keyOffset + 1; index < end; index++) {
      if (buffer[index] == '/' || buffer[index] == ':') {
        return ((hash + buffer[keyOffset]) * 0x9E3779B1) >>> -GROUP_INDEX_BITS;
      }
      hash = 31 * hash + buffer[index];
    }
    return 0;
  }

  KeyGroup getGroup(int groupIndex) {
    return groups[groupIndex];
  }

  int getSampleBytes() {
    return policy.sampleBytes();
  }

  Executor getExecutor() {
    return executor;
  }

  List<SymbolEncoder> listCurrentEncoders() {
    return Arrays.stream(groups)
        .map(KeyGroup::getCurrentTable)
        .filter(Objects::nonNull)
        .map(KeyGroup.CurrentTable::encoder)
        .distinct()
        .toList();
  }
}
