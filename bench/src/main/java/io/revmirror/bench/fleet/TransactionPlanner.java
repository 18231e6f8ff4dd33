package io.revmirror.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.data.ZipfRanks;
import io.revmirror.bench.fleet.TransactionPlan.Kind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws transactions. Rows follow a Zipf distribution and entries are chosen by size, but both are
 * capped so that no row or entry is in more than 50 transactions a second, fleet-wide.
 */
final class TransactionPlanner {
  static final double MAX_RATE_PER_KEY = 50;

  /**
   * An entry is in a transaction when a row joins it, when such a row leaves and when a loaded
   * member leaves. Each of the three gets a third of the cap.
   */
  private static final double MAX_RATE_PER_ENTRY_CAUSE = MAX_RATE_PER_KEY / 3;

  private static final List<Kind> KINDS = List.of(Kind.values());

  private final Dataset dataset;
  private final RandomGenerator random;
  private final double fleetRate;
  private final Map<RecordType, ZipfRanks> ranksByType = new EnumMap<>(RecordType.class);

  TransactionPlanner(Dataset dataset, RandomGenerator random, double fleetRate) {
    this.dataset = dataset;
    this.random = random;
    this.fleetRate = fleetRate;
    for (TableLayout table : dataset.getTables()) {
      ranksByType.put(
          table.getType(),
          new ZipfRanks(random, table.getRecordCount(), MAX_RATE_PER_KEY / fleetRate));
    }
  }

  /**
   * Draws a transaction whose entry is one that starts empty with {@code emptyEntryProbability}.
   */
  TransactionPlan samplePlan(double emptyEntryProbability) {
    Kind kind = sampleKind();
    TableLayout entryTable = dataset.getTable(kind.entryType);
    int entryId =
        random.nextDouble() < emptyEntryProbability
            ? entryTable.sampleEmptyEntryId(random)
            : sampleEntryId(kind, entryTable);
    // Choosing the loaded or the spare row equally often keeps the number of permissions level.
    int permissionId = sampleRowId(kind, RecordType.PERMISSION) + random.nextInt(2);
    return new TransactionPlan(
        kind,
        sampleRowId(kind, RecordType.DEVICE),
        sampleRowId(kind, RecordType.ROUTE),
        permissionId,
        entryId,
        random.nextLong());
  }

  private Kind sampleKind() {
    double remainingShare = random.nextDouble();
    for (Kind kind : KINDS) {
      remainingShare -= kind.share;
      if (remainingShare < 0) {
        return kind;
      }
    }
    return KINDS.getLast();
  }

  private int sampleEntryId(Kind kind, TableLayout table) {
    int entryId = table.sampleEntryIdBySize(random);
    return admitEntry(kind, table, entryId) ? entryId : table.samplePopulatedEntryId(random);
  }

  private int sampleRowId(Kind kind, RecordType type) {
    TableLayout table = dataset.getTable(type);
    int rowId = table.getRowIdByRank(requireNonNull(ranksByType.get(type)).sampleRank());
    boolean leavesEntry = kind != Kind.DISPATCH && kind.entryType == type;
    return !leavesEntry || admitEntry(kind, table, table.getInitialEntryId(rowId))
        ? rowId
        : table.sampleLoadedRowId(random);
  }

  /** Accepts a draw of {@code entryId} with the probability that holds the entry to its cap. */
  private boolean admitEntry(Kind kind, TableLayout table, int entryId) {
    double uncappedRate = fleetRate * kind.share * table.getEntryShare(entryId);
    return random.nextDouble() * uncappedRate < MAX_RATE_PER_ENTRY_CAUSE;
  }
}
