package io.revmirror.client.internal.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.CommitStatistics;
import io.revmirror.client.Index;
import io.revmirror.client.ListenerRegistration;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Transactions of a private mirror on a {@link StubCluster}, through the public API. It has its own
 * {@link RevisionFloor}, and shares nothing but code with the application's clients.
 */
final class WarmUpLoad implements AutoCloseable {
  static final int FIRST_FAILOVER_ROUND = 5;
  static final int BULK_JOB_ROUND = 18;

  private static final int PACED_TRANSACTION_COUNT = 10;
  private static final long PACED_INTERVAL_NANOS = 500_000;
  private static final int BURST_TRANSACTION_COUNT = 90;
  private static final int FAILOVER_ROUND_PERIOD = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Shorter than a failover, so that some transactions are refused or end as unknown. */
  private static final TransactionOptions SHORT_TIMEOUT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(80));

  private static final Table<byte[]> BYTES = Table.ofBytes(StubStore.KEY_PREFIX);
  private static final Table<String> STRINGS = Table.ofStrings(StubStore.KEY_PREFIX);
  private static final Index<byte[]> BY_OWNER = BYTES.getIndex(StubStore.INDEX_NAME);

  private final StubCluster cluster;
  private final Mirror mirror;

  private WarmUpLoad(StubCluster cluster) {
    this.cluster = cluster;
    mirror =
        Mirror.builder()
            .endpoints(cluster.getEndpoints())
            .clientName(cluster.getClientName())
            .revisionFloor(new RevisionFloor())
            .connectTimeout(Duration.ofSeconds(10))
            .commitTimeout(TIMEOUT)
            .connect();
  }

  static WarmUpLoad start() {
    StubCluster cluster = StubCluster.start();
    try {
      return new WarmUpLoad(cluster);
    } catch (RuntimeException | Error e) {
      cluster.close();
      throw e;
    }
  }

  MirrorStatistics getMirrorStatistics() {
    return mirror.getStatistics();
  }

  CommitStatistics getStatistics() {
    return mirror.getCommitStatistics();
  }

  /** Runs single transactions and then a burst, and waits for their outcomes. */
  void runRound(int roundIndex) {
    if (roundIndex == BULK_JOB_ROUND) {
      cluster.runBulkJob();
    }
    try (ListenerRegistration _ = roundIndex % 2 == 0 ? mirror.addTraceListener(_ -> {}) : null) {
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (int index = 0; index < PACED_TRANSACTION_COUNT; index++) {
        if (index % 5 == 0) {
          runBlockingTransaction();
        } else {
          results.add(mirror.transactAsync(createBody()));
          LockSupport.parkNanos(PACED_INTERVAL_NANOS);
        }
      }
      for (int index = 0; index < BURST_TRANSACTION_COUNT; index++) {
        if (index == 20 && roundIndex % FAILOVER_ROUND_PERIOD == FIRST_FAILOVER_ROUND) {
          cluster.failLeader();
        }
        results.add(
            mirror.transactAsync(
                index % 8 == 0 ? SHORT_TIMEOUT : TransactionOptions.DEFAULT, createBody()));
      }
      results.forEach(WarmUpLoad::waitForOutcome);
    }
  }

  @Override
  public void close() {
    try {
      mirror.close();
    } finally {
      cluster.close();
    }
  }

  private void runBlockingTransaction() {
    try {
      mirror.transact(createBody());
    } catch (RevmirrorException _) {
      // The stub refuses some commits.
    }
  }

  private static void waitForOutcome(CompletableFuture<?> result) {
    Throwable failure = result.handle((_, cause) -> cause).join();
    if (failure != null && !(failure instanceof RevmirrorException)) {
      throw new IllegalStateException("a transaction body failed", failure);
    }
  }

  /**
   * The compiler would inline the only class of body, and discard that code at the application's
   * first. With four frequent classes it inlines none.
   */
  private static Function<Transaction, Object> createBody() {
    String key = sampleKey();
    byte[] rawKey = BYTES.toRawKey(sampleKey());
    String owner = StubStore.sampleOwner();
    String value = StubStore.createValue(owner);
    return switch (ThreadLocalRandom.current().nextInt(4)) {
      case 0 ->
          transaction -> {
            transaction.get(rawKey);
            transaction.get(BYTES.toRawKey(key));
            transaction.find(BY_OWNER.select(owner).limit(1));
            transaction.put(rawKey, value.getBytes(UTF_8));
            transaction.put(BYTES.toRawKey(key), value.getBytes(UTF_8));
            return key;
          };
      case 1 ->
          transaction -> {
            long rowCount = transaction.count(BY_OWNER.select(owner));
            transaction.get(BYTES, key);
            boolean isPresent = transaction.get(rawKey).isPresent();
            transaction.put(BYTES, key, value.getBytes(UTF_8));
            if (isPresent) {
              transaction.delete(rawKey);
            }
            return rowCount;
          };
      case 2 ->
          transaction -> {
            transaction.find(BY_OWNER.select(owner).limit(3));
            transaction.put(STRINGS, key, transaction.get(STRINGS, key).orElse(value));
            return owner;
          };
      default ->
          transaction -> {
            transaction.put(rawKey, transaction.get(rawKey).orElse(value.getBytes(UTF_8)));
            return rawKey;
          };
    };
  }

  /** A fifth of the keys are absent. */
  private static String sampleKey() {
    return "device-" + ThreadLocalRandom.current().nextInt(StubStore.ROW_COUNT * 5 / 4);
  }
}
