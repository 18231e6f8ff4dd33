package io.revmirror.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A small fleet that sends each common kind of request, at low and at high concurrency. */
final class TrainingLoad implements AutoCloseable {
  private static final int MIRROR_COUNT = 6;
  private static final int ROW_COUNT = 20_000;
  private static final int HOT_ROW_COUNT = 40;
  private static final int OWNER_COUNT = 2_000;
  private static final int BULK_ROW_COUNT = 3_000;
  private static final int DUE_ROW_COUNT = 1_500;
  private static final int COMMITS_PER_CONCURRENT_TRANSACTION = 150;
  private static final int MAX_COMMITS_PER_STEP = 5_000;
  private static final long MAX_STEP_NANOS = SECONDS.toNanos(4);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final List<Integer> CONCURRENCY_STEPS = List.of(4, 32, 400);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String LONG_OWNER = "owner-" + "x".repeat(300);
  private static final String INDEX_NAME = "rows_by_owner";
  private static final Table<byte[]> ROWS = Table.ofBytes("rows/");
  private static final Index<byte[]> BY_OWNER = ROWS.getIndex(INDEX_NAME);
  private static final String DUE_KEY_PREFIX = "due-";
  private static final IndexSpec BY_EXPIRY =
      IndexSpec.of("rows_by_expiry", "rows/", IndexField.ofJson("/expiresAt", FieldType.INSTANT))
          .asExpiring();

  private final List<Endpoint> endpoints;
  private final TlsConfig tlsConfig;
  private final StoreClient writer;
  private final List<Mirror> mirrors = new ArrayList<>();

  TrainingLoad(List<Endpoint> endpoints, TlsConfig tlsConfig) {
    this.endpoints = endpoints;
    this.tlsConfig = tlsConfig;
    writer =
        StoreClient.builder()
            .endpoints(endpoints)
            .tls(tlsConfig)
            .commitTimeout(TIMEOUT)
            .readTimeout(TIMEOUT)
            .connect();
    writer.createIndex(IndexSpec.of(INDEX_NAME, "rows/", IndexField.ofJson("/owner")));
    writer.waitForIndex(INDEX_NAME, TIMEOUT);
    writeRows(ROW_COUNT);
    while (mirrors.size() < MIRROR_COUNT) {
      mirrors.add(connectMirror());
    }
  }

  /** Failed transactions are part of the training, because leaders change meanwhile. */
  void runTransactions() throws InterruptedException {
    for (int concurrency : CONCURRENCY_STEPS) {
      Thread bulkJob = Thread.startVirtualThread(this::runBulkJob);
      Thread storeJobs = Thread.startVirtualThread(this::runStoreJobs);
      Semaphore permits = new Semaphore(concurrency);
      int commitCount =
          Math.min(MAX_COMMITS_PER_STEP, concurrency * COMMITS_PER_CONCURRENT_TRANSACTION);
      long startNanos = System.nanoTime();
      for (int index = 0;
          index < commitCount && System.nanoTime() - startNanos < MAX_STEP_NANOS;
          index++) {
        permits.acquire();
        if (index % 10 == 0) {
          submitTransaction(writer, TrainingLoad::writeWithoutReads, permits);
        } else {
          submitTransaction(mirrors.get(index % MIRROR_COUNT), createBody(), permits);
        }
      }
      permits.acquire(concurrency);
      bulkJob.join();
      storeJobs.join();
    }
  }

  /** Runs a bulk job, remote reads, a barrier and the start of a mirror. */
  void runOtherRequests() {
    try {
      writer.waitForPropagation(writeRows(BULK_ROW_COUNT));
      for (int index = 0; index < 20; index++) {
        writer.read(view -> view.get(ROWS, sampleKey()));
        writer.read(view -> view.find(BY_OWNER, sampleOwner()));
        mirrors.getFirst().readFresh(view -> view.get(ROWS, sampleKey()));
      }
      mirrors.add(connectMirror());
      mirrors.removeFirst().close();
    } catch (RevmirrorException e) {
      System.err.println("Skipping some requests of this term: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    mirrors.forEach(Mirror::close);
    writer.close();
  }

  private Mirror connectMirror() {
    return Mirror.builder()
        .endpoints(endpoints)
        .tls(tlsConfig)
        .revisionFloor(new RevisionFloor())
        .connectTimeout(TIMEOUT)
        .connect();
  }

  /** Beside transactions, a bulk job takes them through branches that neither takes alone. */
  private void runBulkJob() {
    RandomGenerator random = ThreadLocalRandom.current();
    try (BulkWriter bulkWriter = writer.openBulkWriter()) {
      for (int index = 0; index < BULK_ROW_COUNT; index++) {
        String key = "bulk-" + random.nextInt(5 * ROW_COUNT);
        bulkWriter.put(ROWS, key, createValue(index % 100 == 0 ? LONG_OWNER : sampleOwner()));
      }
    } catch (RevmirrorException e) {
      System.err.println("Skipping a bulk job of this term: " + e.getMessage());
    }
  }

  /**
   * Lets the store build an index, delete the rows that it shows to be due, and drop it. Each of
   * these takes the commit path through branches of its own.
   */
  private void runStoreJobs() {
    try {
      try (BulkWriter bulkWriter = writer.openBulkWriter()) {
        for (int index = 0; index < DUE_ROW_COUNT; index++) {
          bulkWriter.put(ROWS, DUE_KEY_PREFIX + sampleKey(), createDueValue());
        }
      }
      writer.createIndex(BY_EXPIRY);
      writer.waitForIndex(BY_EXPIRY.name(), TIMEOUT);
      long startNanos = System.nanoTime();
      while (writer.read(view -> view.count(ROWS.selectPrefix(DUE_KEY_PREFIX))).value() > 0
          && System.nanoTime() - startNanos < MAX_STEP_NANOS) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
      writer.dropIndex(BY_EXPIRY.name());
    } catch (RevmirrorException e) {
      System.err.println("Skipping an index build of this term: " + e.getMessage());
    }
  }

  private long writeRows(int rowCount) {
    try (BulkWriter bulkWriter = writer.openBulkWriter()) {
      for (int index = 0; index < rowCount; index++) {
        bulkWriter.put(ROWS, Integer.toString(index), createValue(sampleOwner()));
      }
      return bulkWriter.flush();
    }
  }

  private static void submitTransaction(
      Client client, Consumer<Transaction> body, Semaphore permits) {
    var _ =
        client
            .transactAsync(
                transaction -> {
                  body.accept(transaction);
                  return true;
                })
            .whenComplete((_, _) -> permits.release());
  }

  /** The keys are chosen once, so that a retry meets the same hot row. */
  private static Consumer<Transaction> createBody() {
    RandomGenerator random = ThreadLocalRandom.current();
    String firstKey =
        random.nextInt(12) == 0 ? Integer.toString(random.nextInt(HOT_ROW_COUNT)) : sampleKey();
    String secondKey = sampleKey();
    String owner = random.nextInt(30) == 0 ? "owner-0" : sampleOwner();
    int kind = random.nextInt(16);
    return transaction -> {
      byte[] firstValue = transaction.get(ROWS, firstKey).orElseGet(() -> createValue(owner));
      transaction.put(ROWS, firstKey, firstValue);
      boolean hasSecondRow = transaction.get(ROWS, secondKey).isPresent();
      switch (kind) {
        case 0 -> transaction.requireCountAtMost(BY_OWNER.select(owner), ROW_COUNT);
        case 1 -> transaction.increment(ROWS, "counter", "/count", 1);
        case 2 -> transaction.find(ROWS.selectPrefix(secondKey).limit(3));
        case 3, 4 -> transaction.find(BY_OWNER.select(owner).limit(50));
        case 5, 6, 7, 8, 9 -> transaction.count(BY_OWNER, owner);
        default -> transaction.find(BY_OWNER.select(owner).limit(1));
      }
      if (hasSecondRow && kind % 5 == 0) {
        transaction.delete(ROWS, secondKey);
      } else {
        transaction.put(ROWS, secondKey, createValue(kind % 2 == 0 ? owner : sampleOwner()));
      }
    };
  }

  private static void writeWithoutReads(Transaction transaction) {
    transaction.put(ROWS, sampleKey(), createValue(sampleOwner()));
    if (ThreadLocalRandom.current().nextInt(5) == 0) {
      transaction.delete(ROWS, sampleKey());
    }
  }

  private static String sampleKey() {
    return Integer.toString(ThreadLocalRandom.current().nextInt(2 * ROW_COUNT));
  }

  private static String sampleOwner() {
    return "owner-" + ThreadLocalRandom.current().nextInt(OWNER_COUNT);
  }

  private static byte[] createDueValue() {
    return ("{\"expiresAt\":\"" + Instant.now() + "\",\"owner\":\"" + sampleOwner() + "\"}")
        .getBytes(UTF_8);
  }

  private static byte[] createValue(String owner) {
    RandomGenerator random = ThreadLocalRandom.current();
    return ("{\"id\":"
            + random.nextLong()
            + ",\"tags\":[\"a\",true,null],\"position\":{\"x\":-1.5},\"owner\":\""
            + owner
            + "\",\"note\":\""
            + "n".repeat(random.nextInt(200))
            + "\"}")
        .getBytes(UTF_8);
  }
}
