package io.revmirror.bench.drivers;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Times a bulk job with and without a guard, or {@code read} and {@code readStale}, on a store with
 * the benchmark's records. See journal/drivers/time-leases-and-guards.
 *
 * <pre>
 * ENDPOINTS guard ROW_COUNT
 * ENDPOINTS stale RECORD_COUNT OUTAGE_COMMAND
 * </pre>
 */
public final class GuardAndStaleReadDriver {
  private static final Table<String> ROWS = Table.ofStrings("guarded/");
  private static final Table<String> LOCKS = Table.ofStrings("locks/");
  private static final int ROUND_COUNT = 4;
  private static final int KEY_COUNT = 2_000_000;
  private static final Duration MAX_AGE = Duration.ofMinutes(10);

  private GuardAndStaleReadDriver() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int count = Integer.parseInt(arguments[2]);
    if (arguments[1].equals("guard")) {
      try (StoreClient client = StoreClient.builder().endpoints(arguments[0]).connect()) {
        timeBulkJobs(client, count);
      }
    } else {
      try (Mirror mirror = Mirror.builder().endpoints(arguments[0]).connect()) {
        timeReads(mirror, count, arguments[3]);
      }
    }
  }

  /** The first round inserts the rows, and warms up. */
  private static void timeBulkJobs(StoreClient client, int rowCount) {
    client.write(transaction -> transaction.put(LOCKS, "job", "{\"owner\":\"driver\"}"));
    for (int round = 0; round < ROUND_COUNT; round++) {
      timeBulkJob("no guard", client.openBulkWriter(), rowCount);
      timeBulkJob(
          "requireValue",
          client.openBulkWriter(
              TransactionOptions.DEFAULT,
              guards -> guards.requireValue(LOCKS, "job", "/owner", "driver")),
          rowCount);
    }
  }

  private static void timeBulkJob(String name, BulkWriter writer, int rowCount) {
    long startNanos = System.nanoTime();
    String value = "%0130d".formatted(startNanos);
    try (writer) {
      for (int index = 0; index < rowCount; index++) {
        writer.put(ROWS, Integer.toString(index), value);
      }
    }
    System.out.printf(
        "%s: %.0f rows a second%n", name, rowCount * 1e9 / (System.nanoTime() - startNanos));
  }

  private static void timeReads(Mirror mirror, int recordCount, String outageCommand)
      throws IOException, InterruptedException {
    TableLayout table = new Dataset(1, recordCount).getTables().getFirst();
    SplittableRandom random = new SplittableRandom(1);
    byte[][] keys = new byte[KEY_COUNT][];
    Arrays.setAll(keys, _ -> table.createKey(table.sampleLoadedRowId(random)));
    Predicate<byte[]> staleRead =
        key -> mirror.readStale(MAX_AGE, view -> view.get(key).isPresent()).value();
    for (int round = 0; round < ROUND_COUNT; round++) {
      timePointReads("read", keys, key -> mirror.read(view -> view.get(key).isPresent()).value());
      timePointReads("readStale", keys, staleRead);
    }
    new ProcessBuilder(outageCommand).inheritIO().start().waitFor();
    Thread.sleep(Duration.ofSeconds(3));
    for (int round = 0; round < ROUND_COUNT; round++) {
      timePointReads("readStale, " + mirror.getStatistics().state(), keys, staleRead);
    }
  }

  private static void timePointReads(String name, byte[][] keys, Predicate<byte[]> read) {
    long startNanos = System.nanoTime();
    long foundCount = Arrays.stream(keys).filter(read).count();
    System.out.printf(
        "%s: %d ns, %d of %d found%n",
        name, (System.nanoTime() - startNanos) / keys.length, foundCount, keys.length);
  }
}
