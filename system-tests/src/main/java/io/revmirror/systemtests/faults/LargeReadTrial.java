package io.revmirror.systemtests.faults;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks P1 and P3 on an external cluster for transactions that are larger than any in the fault
 * test: index reads that are validated as ranges, and commits that a worker evaluates. Each writes
 * a receipt with a checksum of what it read, which must equal the model at the commit's revision.
 *
 * <p>Arguments: endpoints, the directory of an admin certificate, seconds, and a new seed.
 */
public final class LargeReadTrial {
  private static final int GROUP_COUNT = 40;
  private static final int KEY_COUNT = 150 * GROUP_COUNT;
  private static final int THREAD_COUNT = 32;

  /** Sorts after every other rank, as a missing field does. */
  private static final int MISSING_RANK = 4;

  /** A row, or its deletion if {@code nonce} is 0. */
  private record Item(String key, int group, int rank, int nonce) {
    /** Most writes keep the row's index entry. */
    static Item choose(SplittableRandom random, int group) {
      int id = random.nextInt(KEY_COUNT / GROUP_COUNT) * GROUP_COUNT + group;
      int position = random.nextInt(20) == 0 ? random.nextInt(KEY_COUNT) : id;
      int nonce = random.nextInt(20) == 0 ? 0 : random.nextInt(1, Integer.MAX_VALUE);
      int rank = position / GROUP_COUNT % (MISSING_RANK + 1);
      return new Item("k" + id, position % GROUP_COUNT, rank, nonce);
    }

    String formatValue() {
      String rankMember = rank == MISSING_RANK ? "" : ",\"rank\":" + rank;
      return "{\"group\":" + group + rankMember + ",\"nonce\":" + nonce + "}";
    }
  }

  /** Writes, then a read of {@code limit} rows of {@code group} unless that is 0, then a delay. */
  private record Plan(List<Item> writes, int group, int limit, boolean reverse, Duration delay) {
    static Plan choose(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      int group = random.nextInt(GROUP_COUNT);
      List<Item> writes = new ArrayList<>();
      int writeCount = random.nextInt(300) == 0 ? 1500 : random.nextInt(4) / 3 * 3;
      for (int index = 0; index < writeCount; index++) {
        writes.add(Item.choose(random, (group + index / 150) % GROUP_COUNT));
      }
      int limit = !writes.isEmpty() && random.nextBoolean() ? 0 : random.nextInt(20, 250);
      int delayMillis = random.nextInt(random.nextInt(100) == 0 ? 500 : 10);
      return new Plan(writes, group, limit, random.nextBoolean(), Duration.ofMillis(delayMillis));
    }
  }

  private final String name;
  private final Table<String> items;
  private final Table<String> receipts;
  private final AtomicLong nextSeed;
  private final Map<String, Long> savedRevisions = new ConcurrentHashMap<>();
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private boolean hasViolation;

  private LargeReadTrial(long seed) {
    name = "audit_large_" + seed;
    items = Table.ofStrings(name + "/items/");
    receipts = Table.ofStrings(name + "/receipts/");
    nextSeed = new AtomicLong(seed << 32);
  }

  public static void main(String[] arguments) {
    TlsConfig tls = TlsConfig.ofDirectory(Path.of(arguments[1]));
    LargeReadTrial trial = new LargeReadTrial(Long.parseLong(arguments[3]));
    try (Mirror mirror = Mirror.builder().endpoints(arguments[0]).tls(tls).connect();
        StoreClient store = StoreClient.builder().endpoints(arguments[0]).tls(tls).connect()) {
      trial.runLoad(List.of(mirror, store), Duration.ofSeconds(Long.parseLong(arguments[2])));
      try (Snapshot snapshot = store.pinSnapshot()) {
        trial.checkHistory(snapshot);
      }
    }
    System.out.println(trial.counts);
    System.exit(trial.hasViolation ? 1 : 0);
  }

  private void runLoad(List<Client> clients, Duration duration) {
    IndexField group = IndexField.ofJson("/group", FieldType.INTEGER);
    IndexField rank = IndexField.ofJson("/rank", FieldType.INTEGER);
    clients.getFirst().createIndex(IndexSpec.of(name, name + "/items/", group, rank));
    clients.getFirst().waitForIndex(name, Duration.ofMinutes(1));
    long endNanos = System.nanoTime() + duration.toNanos();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, THREAD_COUNT)
          .mapToObj(index -> clients.get(index % clients.size()))
          .map(client -> CompletableFuture.runAsync(() -> runPlans(client, endNanos), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void runPlans(Client client, long endNanos) {
    while (System.nanoTime() - endNanos < 0) {
      long seed = nextSeed.getAndIncrement();
      try {
        long revision = client.transact(transaction -> runPlan(transaction, seed)).revision();
        savedRevisions.put(Long.toString(seed), revision);
      } catch (RevmirrorException e) {
        counts.merge(e.getCode().name(), 1L, Long::sum);
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  private int runPlan(Transaction transaction, long seed) {
    counts.merge("attempts", 1L, Long::sum);
    Plan plan = Plan.choose(seed);
    for (Item item : plan.writes()) {
      if (item.nonce() == 0) {
        transaction.delete(items, item.key());
      } else {
        transaction.put(items, item.key(), item.formatValue());
      }
    }
    List<Row<String>> rows = List.of();
    if (plan.limit() > 0) {
      Query<String> query = items.getIndex(name).select(plan.group()).limit(plan.limit());
      rows = transaction.find(plan.reverse() ? query.reverse() : query);
    }
    int checksum = rows.stream().map(row -> row.key() + row.value()).toList().hashCode();
    LockSupport.parkNanos(plan.delay().toNanos());
    transaction.put(receipts, Long.toString(seed), Integer.toString(checksum));
    return checksum;
  }

  private void checkHistory(Snapshot snapshot) {
    Map<String, Item> model = new HashMap<>();
    List<Row<String>> history = new ArrayList<>(snapshot.find(receipts.selectAll()));
    history.sort(Comparator.comparingLong(Row::modRevision));
    Map<String, Long> receiptRevisions = new HashMap<>();
    for (Row<String> receipt : history) {
      Plan plan = Plan.choose(Long.parseLong(receipt.key()));
      plan.writes().forEach(item -> model.put(item.key(), item));
      receiptRevisions.put(receipt.key(), receipt.modRevision());
      checkEqual("single commit", 1L, receipt.version());
      if (plan.limit() > 0) {
        checkEqual("serializable read", computeChecksum(model, plan), receipt.value());
      }
    }
    savedRevisions.forEach(
        (key, revision) -> checkEqual("saved commit", revision, receiptRevisions.get(key)));
    for (Item item : model.values()) {
      String expected = item.nonce() == 0 ? "" : item.formatValue();
      checkEqual("final row", expected, snapshot.get(items, item.key()).orElse(""));
    }
  }

  private static String computeChecksum(Map<String, Item> model, Plan plan) {
    Comparator<Item> order = Comparator.comparingInt(Item::rank).thenComparing(Item::key);
    return Integer.toString(
        model.values().stream()
            .filter(item -> item.group() == plan.group() && item.nonce() != 0)
            .sorted(plan.reverse() ? order.reversed() : order)
            .limit(plan.limit())
            .map(item -> item.key() + item.formatValue())
            .toList()
            .hashCode());
  }

  private void checkEqual(String subject, Object expected, @Nullable Object actual) {
    boolean isEqual = expected.equals(actual);
    hasViolation |= !isEqual;
    counts.merge(subject + (isEqual ? " checks" : " VIOLATIONS"), 1L, Long::sum);
  }
}
