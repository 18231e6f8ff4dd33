package io.revmirror.bench.drivers;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.FeedChange;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * The Java half of journal/drivers/time-change-feed.
 *
 * <pre>
 * ENDPOINTS update ROW_COUNT COMMIT_COUNT            commits two random rows each, as fast as possible
 * ENDPOINTS latency ROW_COUNT RATE PREVIOUS          times 20 s of commits from their start to the feed
 * ENDPOINTS drain AFTER LAST PREVIOUS [BACKUP_DIR]   reads the commits of those revisions
 * </pre>
 */
public final class FeedDriver {
  private static final Table<String> GRANTS = Table.ofStrings("grants/");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_IN_FLIGHT_COUNT = 256;
  private static final int LATENCY_SECONDS = 20;

  private FeedDriver() {}

  public static void main(String[] arguments) throws InterruptedException {
    int first = Integer.parseInt(arguments[2]);
    int second = Integer.parseInt(arguments[3]);
    FeedOptions options =
        FeedOptions.DEFAULT.withPreviousRows(
            arguments.length > 4 && Boolean.parseBoolean(arguments[4]));
    try (StoreClient client = StoreClient.builder().endpoints(arguments[0]).connect()) {
      switch (arguments[1]) {
        case "update" -> updateRows(client, first, second, 0);
        case "latency" -> printLatency(client, options, first, second);
        case "drain" ->
            drainFeed(
                client,
                options
                    .withStartAfter(first)
                    .withBackupDirectory(arguments.length > 5 ? Path.of(arguments[5]) : null),
                second);
        default -> throw new IllegalArgumentException("unknown mode " + arguments[1]);
      }
    }
  }

  private static void updateRows(
      StoreClient client, int rowCount, int commitCount, long intervalNanos) {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    Random random = new Random();
    long startNanos = System.nanoTime();
    for (int index = 0; index < commitCount; index++) {
      LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
      permits.acquireUninterruptibly();
      List<String> keys = random.ints(2, 0, rowCount).mapToObj("%09d"::formatted).toList();
      String value = Long.toString(System.nanoTime());
      var _ =
          client
              .transactAsync(
                  transaction -> {
                    keys.forEach(key -> transaction.put(GRANTS, key, value));
                    return value;
                  })
              .whenComplete((_, _) -> permits.release());
    }
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
  }

  /** The first half of the commits warms up. */
  private static void printLatency(StoreClient client, FeedOptions options, int rowCount, int rate)
      throws InterruptedException {
    long[] latencies = new long[rate * LATENCY_SECONDS];
    try (ChangeFeed feed = client.subscribe(options)) {
      Thread writer =
          Thread.ofPlatform()
              .start(() -> updateRows(client, rowCount, latencies.length, 1_000_000_000 / rate));
      for (int index = 0; index < latencies.length; index++) {
        FeedChange<String> change =
            feed.pollCommit(TIMEOUT).orElseThrow().getChanges(GRANTS).getFirst();
        latencies[index] =
            System.nanoTime() - Long.parseLong(change.getRow().orElseThrow().value());
      }
      writer.join();
    }
    long[] sorted = Arrays.stream(latencies).skip(latencies.length / 2).sorted().toArray();
    System.out.printf(
        "p50 %.1f ms, p99 %.1f ms%n",
        sorted[sorted.length / 2] / 1e6, sorted[sorted.length * 99 / 100] / 1e6);
  }

  private static void drainFeed(StoreClient client, FeedOptions options, long lastRevision)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long firstNanos = 0;
    long rowCount = 0;
    try (ChangeFeed feed = client.subscribe(options)) {
      while (feed.getPosition().revision() < lastRevision) {
        for (FeedChange<String> change :
            feed.pollCommit(TIMEOUT).orElseThrow().getChanges(GRANTS)) {
          firstNanos = rowCount == 0 ? System.nanoTime() : firstNanos;
          rowCount += change.getRow().stream().count();
          rowCount += options.includesPreviousRows() ? change.getPreviousRow().stream().count() : 0;
        }
      }
      System.out.printf(
          "%d rows decoded, the first after %.2f s, the last after %.2f s; %s%n",
          rowCount,
          (firstNanos - startNanos) / 1e9,
          (System.nanoTime() - startNanos) / 1e9,
          feed.getStatistics());
    }
  }
}
