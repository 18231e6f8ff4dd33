package io.revmirror.bench.bulk;

import io.revmirror.bench.data.RecordType;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Runs the jobs from a direct writer, and tracks what the bulk table must hold. */
final class BulkJobs {
  /** About 96% of the default commit limit. */
  private static final int LARGE_COMMIT_BYTES = 2_015_200;

  /** What a row adds to a commit besides its key and value when it also changes its index entry. */
  private static final int ROW_OVERHEAD_BYTES = 79;

  private static final int CHURN_LIFETIME_ROWS = 50_000;
  private static final Duration BACKFILL_TIMEOUT = Duration.ofMinutes(15);

  private final StoreClient client;
  private final AtomicCommitJob atomicCommits;
  private final ExpiryJobs expiry;
  private BulkTable table;

  BulkJobs(StoreClient client, BulkTable table, AtomicCommitJob atomicCommits) {
    this.client = client;
    this.table = table;
    this.atomicCommits = atomicCommits;
    expiry = new ExpiryJobs(client);
    client.createIndex(BulkTable.BY_GROUP);
    client.waitForIndex(BulkTable.BY_GROUP.name(), BACKFILL_TIMEOUT);
  }

  BulkTable getTable() {
    return table;
  }

  ExpiryJobs getExpiryJobs() {
    return expiry;
  }

  void fillTable() {
    loadRows(() -> table.getRowCount() < table.capacity());
  }

  /** Runs a job until it is complete or {@code isRunning} is false, and returns its row count. */
  long runJob(BulkCase bulkCase, BooleanSupplier isRunning) {
    return switch (bulkCase) {
      case NONE -> 0;
      case LOAD, SLOW_MIRROR -> loadRows(isRunning);
      case LARGE_COMMITS -> loadRowsInLargeCommits(isRunning);
      case ATOMIC_COMMITS -> {
        long firstWrite = table.endWrite();
        table = atomicCommits.writeRows(table, isRunning);
        yield table.endWrite() - firstWrite;
      }
      case DELETE -> deleteRows(isRunning);
      case BACKFILL -> buildIndexCopies();
      case EXPIRY_WAVE -> expiry.waitForWave(isRunning);
      case STEADY_EXPIRY -> expiry.writeShortLivedRows(isRunning);
      case CHURN -> churnRows(isRunning);
    };
  }

  private long loadRows(BooleanSupplier isRunning) {
    long firstWrite = table.endWrite();
    try (BulkWriter writer = client.openBulkWriter()) {
      while (isRunning.getAsBoolean()) {
        table = table.appendWrites(1, writer::put);
      }
    }
    return table.endWrite() - firstWrite;
  }

  private long loadRowsInLargeCommits(BooleanSupplier isRunning) {
    long firstWrite = table.endWrite();
    while (isRunning.getAsBoolean()) {
      table = client.transact(this::writeLargeCommit).value();
    }
    return table.endWrite() - firstWrite;
  }

  private BulkTable writeLargeCommit(Transaction transaction) {
    return table.appendWrites(
        LARGE_COMMIT_BYTES / (table.rowBytes() + ROW_OVERHEAD_BYTES), transaction::put);
  }

  private long deleteRows(BooleanSupplier isRunning) {
    long deletedCount = 0;
    try (BulkWriter writer = client.openBulkWriter()) {
      while (deletedCount < table.getRowCount() && isRunning.getAsBoolean()) {
        writer.delete(table.getKeyOfWrite(table.firstWrite() + deletedCount++));
      }
    }
    table =
        new BulkTable(
            table.capacity(),
            table.rowBytes(),
            table.firstWrite() + deletedCount,
            table.endWrite());
    return deletedCount;
  }

  /** Uses negative row numbers, which no other job writes, and leaves none of them behind. */
  private long churnRows(BooleanSupplier isRunning) {
    SplittableRandom random = new SplittableRandom(0);
    long keyCount = 0;
    try (BulkWriter writer = client.openBulkWriter()) {
      while (isRunning.getAsBoolean()) {
        List<byte[]> keys =
            LongStream.range(keyCount, keyCount + CHURN_LIFETIME_ROWS)
                .mapToObj(number -> BulkTable.createKey(~number))
                .toList();
        for (int pass = 0; pass < 2; pass++) {
          for (byte[] key : keys) {
            writer.put(
                key,
                BulkTable.createValue(
                    random.nextInt(1 << 30), random.nextInt(2 * table.getPayloadBytes() + 1)));
          }
        }
        keys.forEach(writer::delete);
        keyCount += keys.size();
      }
    }
    return 3 * keyCount;
  }

  private long buildIndexCopies() {
    long rowCount = 0;
    for (RecordType type : RecordType.values()) {
      String name = type.getIndexName() + "_copy";
      Table<byte[]> rows = Table.ofBytes(type.getKeyPrefix());
      client.createIndex(
          IndexSpec.of(name, type.getKeyPrefix(), IndexField.ofJson("/" + type.getIndexedField())));
      client.waitForIndex(name, BACKFILL_TIMEOUT);
      rowCount += client.read(view -> countIndexedRows(view, rows, name)).value();
      client.dropIndex(name);
    }
    return rowCount;
  }

  private static long countIndexedRows(View view, Table<byte[]> rows, String indexName) {
    long rowCount = view.count(rows.selectAll());
    long memberCount = view.count(rows.getIndex(indexName));
    if (memberCount != rowCount) {
      throw new IllegalStateException(
          "index %s has %d members, expected %d".formatted(indexName, memberCount, rowCount));
    }
    return rowCount;
  }
}
