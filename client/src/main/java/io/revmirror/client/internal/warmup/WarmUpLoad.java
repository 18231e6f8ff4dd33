package io.revmirror.client.internal.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.CommitStatistics;
import io.revmirror.client.Index;
import io.revmirror.client.ListenerRegistration;
import io.revmirror.client.Mirror;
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
  private static final int PACED_TRANSACTION_COUNT = 30;
  private static final long PACED_INTERVAL_NANOS = 500_000;
  private static final int BURST_TRANSACTION_COUNT = 70;
  private static final int ROW_COUNT = 4_000;
  private static final int BULK_ROW_COUNT = 300;
  private static final int BULK_ROUND_PERIOD = 16;
  private static final int FAILOVER_ROUND_PERIOD = 10;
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
            .connectTimeout(TIMEOUT)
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

  CommitStatistics getStatistics() {
    return mirror.getCommitStatistics();
  }

  /** Runs single transactions and then a burst, and waits for their outcomes. */
  void runRound(int roundIndex) {
    try (ListenerRegistration _ = roundIndex % 2 == 0 ? mirror.addTraceListener(_ -> {}) : null) {
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (int index = 0; index < PACED_TRANSACTION_COUNT; index++) {
        if (index % 10 == 0) {
          runBlockingTransaction();
        } else {
          results.add(mirror.transactAsync(createBody()));
          LockSupport.parkNanos(PACED_INTERVAL_NANOS);
        }
      }
      if (roundIndex % BULK_ROUND_PERIOD < 4) {
        results.add(mirror.transactAsync(createBulkBody(roundIndex % BULK_ROUND_PERIOD)));
      }
      for (int index = 0; index < BURST_TRANSACTION_COUNT; index++) {
        if (index == 20 && roundIndex % FAILOVER_ROUND_PERIOD == 5) {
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
    String key = "device-" + ThreadLocalRandom.current().nextInt(ROW_COUNT);
    byte[] rawKey = BYTES.toRawKey("route-" + ThreadLocalRandom.current().nextInt(ROW_COUNT));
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
            transaction.get(STRINGS, key);
            transaction.put(STRINGS, key, value);
            return transaction.find(BY_OWNER.select(owner).limit(10));
          };
      default ->
          transaction -> {
            transaction.put(rawKey, transaction.get(rawKey).orElse(value.getBytes(UTF_8)));
            return rawKey;
          };
    };
  }

  /** Steps 0 and 1 insert two ranges of rows, and steps 2 and 3 delete them. */
  private static Function<Transaction, Object> createBulkBody(int step) {
    return transaction -> {
      for (int index = 0; index < BULK_ROW_COUNT; index++) {
        String key = "bulk-" + (step % 2 * BULK_ROW_COUNT + index);
        if (step < 2) {
          transaction.put(STRINGS, key, StubStore.createValue(StubStore.sampleOwner()));
        } else {
          transaction.delete(STRINGS, key);
        }
      }
      return step;
    };
  }
}
