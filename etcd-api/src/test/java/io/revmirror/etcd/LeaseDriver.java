package io.revmirror.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Times the leases of Revmirror or etcd through jetcd: grants, puts and renewals, the deletion of
 * one key after its time, and the expiry of all leases.
 *
 * <p>Arguments: {@code ETCD_URL LEASE_COUNT TTL_SECONDS}. The time to live must outlast the puts.
 */
public final class LeaseDriver {
  private static final int MAX_IN_FLIGHT_COUNT = 128;

  private LeaseDriver() {}

  public static void main(String[] arguments) throws InterruptedException {
    int leaseCount = Integer.parseInt(arguments[1]);
    int ttlSeconds = Integer.parseInt(arguments[2]);
    long[] leaseIds = new long[leaseCount];
    try (Client client = Client.builder().endpoints(arguments[0]).build()) {
      String prefix = "leased/" + System.currentTimeMillis() + "/";
      timeCalls(
          "grants",
          leaseCount,
          index ->
              client
                  .getLeaseClient()
                  .grant(ttlSeconds)
                  .thenAccept(grant -> leaseIds[index] = grant.getID()));
      timeCalls("puts", leaseCount, index -> putRow(client, prefix + index, leaseIds[index]));
      timeCalls(
          "renewals", leaseCount, index -> client.getLeaseClient().keepAliveOnce(leaseIds[index]));
      System.out.printf(
          "the last key was gone %.2f s after its time%n",
          measureDelay(client, prefix, ttlSeconds));
      for (int run = 0; run < 3; run++) {
        long leaseId = client.getLeaseClient().grant(2).join().getID();
        putRow(client, prefix, leaseId).join();
        client.getLeaseClient().keepAliveOnce(leaseId).join();
        System.out.printf(
            "one key was gone %.2f s after its time%n", measureDelay(client, prefix, 2));
      }
    }
  }

  private static CompletableFuture<?> putRow(Client client, String key, long leaseId) {
    ByteSequence bytes = ByteSequence.from(key, UTF_8);
    return client.getKVClient().put(bytes, bytes, PutOption.builder().withLeaseId(leaseId).build());
  }

  /** Call it right after the last renewal. */
  private static double measureDelay(Client client, String prefix, int ttlSeconds)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    GetOption count = GetOption.builder().isPrefix(true).withCountOnly(true).build();
    while (client.getKVClient().get(ByteSequence.from(prefix, UTF_8), count).join().getCount()
        > 0) {
      Thread.sleep(10);
    }
    return (System.nanoTime() - startNanos) / 1e9 - ttlSeconds;
  }

  private static void timeCalls(
      String name, int callCount, IntFunction<CompletableFuture<?>> call) {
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
        "%s: %.0f a second, %d failed%n",
        name, callCount * 1e9 / (System.nanoTime() - startNanos), failureCount.get());
  }
}
