package io.revmirror.systemtests.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Table;
import io.revmirror.testkit.SimulationLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Overwrites a few rows of its own through a pipeline of commits. The last writes must win. */
final class BulkJob {
  private static final int WRITE_COUNT = 12;
  private static final int KEY_COUNT = 8;
  private static final String PADDING = "x".repeat(24 << 10);

  private BulkJob() {}

  static void runJob(Client client, Client reader, RandomGenerator random) {
    Table<String> table = Table.ofStrings("bulk/" + random.nextLong() + "/");
    Map<String, String> expected = new TreeMap<>();
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < WRITE_COUNT; index++) {
        String key = "k" + random.nextInt(KEY_COUNT);
        writer.put(table, key, PADDING + index);
        expected.put(key, Integer.toString(index));
      }
    }
    Map<String, String> actual = new TreeMap<>();
    reader
        .read(view -> view.find(table.selectAll()))
        .value()
        .forEach(row -> actual.put(row.key(), row.value().substring(PADDING.length())));
    assertThat(actual).as("rows of a bulk job").isEqualTo(expected);
    SimulationLog.recordEvent("bulk job", table);
    client.write(transaction -> expected.keySet().forEach(key -> transaction.delete(table, key)));
  }
}
