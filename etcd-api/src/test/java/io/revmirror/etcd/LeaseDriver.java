package io.revmirror.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times the leases of Revmirror or etcd through jetcd, and meanwhile the puts of another client.
 *
 * <p>Arguments: {@code ETCD_URLS LEASE_COUNT TTL_SECONDS STEP...}, with the steps of {@link
 * #runStep}. The time to live must outlast the steps up to {@code expire}.
 */
public final class LeaseDriver {
  private static final int MAX_IN_FLIGHT_COUNT = 128;
  private static final int PUTS_PER_TRANSACTION = 100;
  private static final int LARGE_LEASE_KEY_COUNT = 300_000;
  private static final int LOCK_CLIENT_COUNT = 16;
  private static final int LOCKS_PER_CLIENT = 100;

  private final Client client;
  private final long[] leaseIds;
  private final int ttlSeconds;
  private final String prefix = "leased/" + System.currentTimeMillis() + "/";

  /** When the time to live of the last lease began. */
  private long renewalNanos;

  private LeaseDriver(Client client, int leaseCount, int ttlSeconds) {
    this.client = client;
    this.leaseIds = new long[leaseCount];
    this.ttlSeconds = ttlSeconds;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String[] urls = arguments[0].split(",", -1);
    try (Client client = Client.builder().endpoints(urls).build();
        Client otherClient = Client.builder().endpoints(urls).retryMaxAttempts(0).build()) {
      LeaseDriver driver =
          new LeaseDriver(client, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      for (String step : List.of(arguments).subList(3, arguments.length)) {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        Thread writer = Thread.ofPlatform().daemon().start(() -> timePuts(otherClient, isRunning));
        System.out.print(step + ": ");
        driver.runStep(step);
        isRunning.set(false);
        writer.join();
      }
    }
  }

  private void runStep(String step) throws IOException, InterruptedException {
    switch (step) {
      case "idle" -> SECONDS.sleep(5);
      case "grant" ->
          timeCalls(
              leaseIds.length,
              index ->
                  client
                      .getLeaseClient()
                      .grant(ttlSeconds)
                      .thenAccept(grant -> leaseIds[index] = grant.getID()));
      case "put" -> timeCalls(leaseIds.length, index -> putRow(index, leaseIds[index]));
      case "renew" -> {
        timeCalls(leaseIds.length, index -> client.getLeaseClient().keepAliveOnce(leaseIds[index]));
        renewalNanos = System.nanoTime();
      }
      case "revoke" ->
          timeCalls(leaseIds.length, index -> client.getLeaseClient().revoke(leaseIds[index]));
      case "expire" -> timeDeletions(leaseIds.length, ttlSeconds);
      case "expire-one" -> {
        long leaseId = client.getLeaseClient().grant(2).join().getID();
        putRow(0, leaseId).join();
        client.getLeaseClient().keepAliveOnce(leaseId).join();
        renewalNanos = System.nanoTime();
        timeDeletions(1, 2);
      }
      case "attach-large" -> attachKeys();
      case "revoke-large" -> {
        long startNanos = System.nanoTime();
        client.getLeaseClient().revoke(leaseIds[0]).join();
        System.out.printf("%.2f s, %d keys left", getSecondsSince(startNanos), countKeys());
      }
      case "expire-large" -> timeDeletions(LARGE_LEASE_KEY_COUNT, ttlSeconds);
      case "lock" -> timeHandOvers();
      default -> runFault(step);
    }
  }

  /** Runs {@code command}, which ends the leader's term, so that each time to live restarts. */
  private void runFault(String command) throws IOException, InterruptedException {
    renewalNanos = System.nanoTime();
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    System.out.printf("exit code %d after %.1f s", exitCode, getSecondsSince(renewalNanos));
  }

  private CompletableFuture<?> putRow(int index, long leaseId) {
    ByteSequence key = toBytes(prefix + index);
    return client.getKVClient().put(key, key, PutOption.builder().withLeaseId(leaseId).build());
  }

  private Op createPut(int index, long leaseId) {
    ByteSequence key = toBytes(prefix + index);
    return Op.put(key, key, PutOption.builder().withLeaseId(leaseId).build());
  }

  private void attachKeys() {
    leaseIds[0] = client.getLeaseClient().grant(ttlSeconds).join().getID();
    timeCalls(
        LARGE_LEASE_KEY_COUNT / PUTS_PER_TRANSACTION,
        index ->
            client
                .getKVClient()
                .txn()
                .Then(
                    IntStream.range(0, PUTS_PER_TRANSACTION)
                        .mapToObj(put -> createPut(index * PUTS_PER_TRANSACTION + put, leaseIds[0]))
                        .toArray(Op[]::new))
                .commit());
    client.getLeaseClient().keepAliveOnce(leaseIds[0]).join();
    renewalNanos = System.nanoTime();
  }

  private long countKeys() {
    GetOption count = GetOption.builder().isPrefix(true).withCountOnly(true).build();
    return client.getKVClient().get(toBytes(prefix), count).join().getCount();
  }

  private void timeDeletions(int keyCount, int expectedSeconds) throws InterruptedException {
    long pollMillis = keyCount == 1 ? 10 : 100;
    while (countKeys() == keyCount) {
      MILLISECONDS.sleep(pollMillis);
    }
    double firstSeconds = getSecondsSince(renewalNanos) - expectedSeconds;
    while (countKeys() > 0) {
      MILLISECONDS.sleep(pollMillis);
    }
    System.out.printf(
        "deleted from %.2f to %.2f s after the last lease's time",
        firstSeconds, getSecondsSince(renewalNanos) - expectedSeconds);
  }

  /** A hand-over runs from the start of an unlock until the next lock call returns. */
  private void timeHandOvers() {
    AtomicLong unlockNanos = new AtomicLong();
    List<Long> latencies = new ArrayList<>();
    Runnable contender =
        () -> {
          long leaseId = client.getLeaseClient().grant(ttlSeconds).join().getID();
          for (int count = 0; count < LOCKS_PER_CLIENT; count++) {
            ByteSequence key =
                client.getLockClient().lock(toBytes("lock"), leaseId).join().getKey();
            synchronized (latencies) {
              latencies.add(System.nanoTime() - unlockNanos.get());
              unlockNanos.set(System.nanoTime());
            }
            client.getLockClient().unlock(key).join();
          }
          client.getLeaseClient().revoke(leaseId).join();
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, LOCK_CLIENT_COUNT).forEach(_ -> threads.execute(contender));
    }
    System.out.print(formatLatencies(latencies.subList(1, latencies.size())));
  }

  /** Times one put every 5 ms, with its repetitions after failures. */
  private static void timePuts(Client client, AtomicBoolean isRunning) {
    List<Long> latencies = new ArrayList<>();
    do {
      long startNanos = System.nanoTime();
      while (!tryPut(client)) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(5));
      }
      latencies.add(System.nanoTime() - startNanos);
      LockSupport.parkNanos(MILLISECONDS.toNanos(5));
    } while (isRunning.get());
    System.out.println("; other puts: " + formatLatencies(latencies));
  }

  private static boolean tryPut(Client client) {
    return client
        .getKVClient()
        .put(toBytes("other"), toBytes("value"))
        .handle((_, error) -> error == null)
        .join();
  }

  private static String formatLatencies(List<Long> latencies) {
    List<Long> sorted = latencies.stream().sorted().toList();
    return "%d with p50 %.1f, p99 %.1f, max %.1f ms"
        .formatted(
            sorted.size(),
            sorted.get(sorted.size() / 2) / 1e6,
            sorted.get(sorted.size() * 99 / 100) / 1e6,
            sorted.getLast() / 1e6);
  }

  private static void timeCalls(int callCount, IntFunction<CompletableFuture<?>> call) {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    AtomicInteger failureCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    for (int index = 0; index < callCount; index++) {
      permits.acquireUninterruptibly();
      var _ =
          call.apply(index)
              .whenComplete(
                  (_, error) -> {
                    failureCount.addAndGet(error == null ? 0 : 1);
                    permits.release();
                  });
    }
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    System.out.printf(
        "%.0f calls a second, %d failed",
        callCount / getSecondsSince(startNanos), failureCount.get());
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static ByteSequence toBytes(String text) {
    return ByteSequence.from(text, UTF_8);
  }
}
