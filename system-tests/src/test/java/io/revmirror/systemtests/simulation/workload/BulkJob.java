package io.revmirror.systemtests.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Overwrites a few rows of its own through a pipeline of commits, and loses its lock in half of the
 * runs. The last writes that it reports as saved must win, and none may follow that loss.
 */
final class BulkJob {
  private static final int WRITE_COUNT = 12;
  private static final int KEY_COUNT = 8;
  private static final String PADDING = "x".repeat(24 << 10);
  private static final String LOCK_KEY = "lock";

  private BulkJob() {}

  static void runJob(Client client, Client reader, RandomGenerator random) {
    Table<String> table = Table.ofStrings("bulk/" + random.nextLong() + "/");
    long lockRevision = client.put(table, LOCK_KEY, "").revision();
    int lockLossIndex = random.nextInt(2 * WRITE_COUNT);
    long lockLossRevision = Long.MAX_VALUE;
    List<String> keys = new ArrayList<>();
    BulkWriter writer =
        client.openBulkWriter(
            TransactionOptions.DEFAULT,
            guards -> guards.requireModRevision(table, LOCK_KEY, lockRevision));
    try (writer) {
      for (int index = 0; index < WRITE_COUNT; index++) {
        if (index == lockLossIndex) {
          lockLossRevision = client.put(table, LOCK_KEY, "taken over").revision();
        }
        keys.add("k" + random.nextInt(KEY_COUNT));
        writer.put(table, keys.getLast(), PADDING + index);
      }
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.GUARD_FAILED
          || !writer.getUnresolvedTransactionIds().isEmpty()) {
        throw e;
      }
      assertThat(lockLossRevision).as("the loss of a bulk job's lock").isLessThan(Long.MAX_VALUE);
    }
    if (lockLossIndex >= WRITE_COUNT) {
      assertThat(writer.getSavedCount()).as("saved writes of a bulk job").isEqualTo(WRITE_COUNT);
    }
    Map<String, String> actual = new TreeMap<>();
    for (Row<String> row : reader.read(view -> view.find(table.selectAll())).value()) {
      if (!row.key().equals(LOCK_KEY)) {
        assertThat(row.modRevision()).as("a guarded write").isLessThan(lockLossRevision);
        actual.put(row.key(), row.value().substring(PADDING.length()));
      }
    }
    assertThat(actual).as("rows of a bulk job").isEqualTo(computeSavedRows(writer, keys));
    SimulationLog.recordEvent("bulk job", table);
    client.write(
        transaction -> {
          transaction.delete(table, LOCK_KEY);
          actual.keySet().forEach(key -> transaction.delete(table, key));
        });
  }

  private static Map<String, String> computeSavedRows(BulkWriter writer, List<String> keys) {
    Map<String, String> rows = new TreeMap<>();
    for (BulkWriter.WriteRange range : writer.getSavedRanges()) {
      for (int index = (int) range.start(); index < range.end(); index++) {
        rows.put(keys.get(index), Integer.toString(index));
      }
    }
    return rows;
  }
}
