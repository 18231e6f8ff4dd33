package io.revmirror.bench.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.LeaseGrantRequest;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.LeaseKeepAliveRequest;
import io.etcd.jetcd.api.LeaseKeepAliveResponse;
import io.etcd.jetcd.api.PutRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * The etcd leases and the guarded bulk jobs of journal/drivers/audit-mirrors-and-feeds. It prints
 * {@code VIOLATION} for each broken promise. The argument is the nodes' endpoints.
 */
public final class AuditJobs {
  private static final int LEASE_THREAD_COUNT = 100;
  private static final int ETCD_PORT_OFFSET = 10;
  private static final int MAX_JOB_ROW_COUNT = 20_000;
  private static final Table<String> LOCKS = Table.ofStrings("locks/");

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final StoreClient client;
  private final List<Channel> channels;

  private AuditJobs(String endpoints) {
    client = StoreClient.builder().endpoints(endpoints).connect();
    channels = Arrays.stream(endpoints.split(",")).map(AuditJobs::openEtcdChannel).toList();
  }

  public static void main(String[] arguments) {
    AuditJobs jobs = new AuditJobs(arguments[0]);
    for (int index = 0; index < LEASE_THREAD_COUNT; index++) {
      jobs.startLoop(jobs::checkLease);
    }
    jobs.startLoop(jobs::checkBulkJob);
    while (true) {
      sleepMillis(5000);
      System.out.println(Instant.now() + " " + jobs.counts);
    }
  }

  private static Channel openEtcdChannel(String endpoint) {
    String[] parts = endpoint.split(":", -1);
    int port = Integer.parseInt(parts[1]) + ETCD_PORT_OFFSET;
    return Grpc.newChannelBuilderForAddress(parts[0], port, InsecureChannelCredentials.create())
        .build();
  }

  private void startLoop(Runnable step) {
    Thread.startVirtualThread(
        () -> {
          while (true) {
            try {
              step.run();
            } catch (RevmirrorException e) {
              incrementCount(e.getCode().name());
            } catch (StatusRuntimeException e) {
              incrementCount("etcd " + e.getStatus().getCode());
            } catch (RuntimeException | Error e) {
              System.out.println("VIOLATION " + Instant.now() + " " + e);
            }
            sleepMillis(500);
          }
        });
  }

  /** Renews a lease around its deadline. Its keys must end together, and not before their time. */
  private void checkLease() {
    Table<String> table = Table.ofStrings("leases/" + UUID.randomUUID() + "/");
    int ttlSeconds = 2 + nextInt(2);
    long ttlNanos = SECONDS.toNanos(ttlSeconds);
    long earliestEndNanos = System.nanoTime() + ttlNanos;
    long leaseId =
        LeaseGrpc.newBlockingStub(selectChannel())
            .withDeadlineAfter(2, SECONDS)
            .leaseGrant(LeaseGrantRequest.newBuilder().setTTL(ttlSeconds).build())
            .getID();
    for (String key : List.of("detached", "first", "second")) {
      var _ =
          KVGrpc.newBlockingStub(selectChannel())
              .withDeadlineAfter(2, SECONDS)
              .put(
                  PutRequest.newBuilder()
                      .setKey(ByteString.copyFrom(table.toRawKey(key)))
                      .setLease(leaseId)
                      .build());
    }
    var _ = client.put(table, "detached", "");
    long timeoutNanos = System.nanoTime() + SECONDS.toNanos(120);
    long renewalNanos = earliestEndNanos + MILLISECONDS.toNanos(nextInt(300) - 150);
    for (int renewalCount = nextInt(4); ; sleepMillis(30)) {
      long startNanos = System.nanoTime();
      if (renewalCount > 0 && startNanos - renewalNanos > 0) {
        renewalCount--;
        earliestEndNanos = tryRenewLease(leaseId) ? startNanos + ttlNanos : earliestEndNanos;
        renewalNanos = earliestEndNanos + MILLISECONDS.toNanos(nextInt(300) - 150);
      }
      List<String> keys = client.readFresh(view -> view.findKeys(table.selectAll())).value();
      if (keys.size() < 3) {
        require(keys.equals(List.of("detached")), table + " has the keys " + keys);
        require(System.nanoTime() - earliestEndNanos >= 0, table + " has expired early");
        require(!tryRenewLease(leaseId), table + " was renewed after its end");
        break;
      }
      require(startNanos - timeoutNanos < 0, table + " does not expire");
    }
    var _ = client.delete(table, "detached");
    incrementCount("leases");
  }

  private boolean tryRenewLease(long leaseId) {
    try {
      LeaseKeepAliveResponse response =
          ClientCalls.blockingUnaryCall(
              selectChannel(),
              LeaseGrpc.getLeaseKeepAliveMethod(),
              CallOptions.DEFAULT.withDeadlineAfter(4, SECONDS),
              LeaseKeepAliveRequest.newBuilder().setID(leaseId).build());
      incrementCount(response.getTTL() > 0 ? "renewals" : "refused renewals");
      return response.getTTL() > 0;
    } catch (StatusRuntimeException e) {
      incrementCount("failed renewals");
      return false;
    }
  }

  /** Takes a job's lock away while it runs. Its rows must be the saved ranges, and precede that. */
  private void checkBulkJob() {
    String token = UUID.randomUUID().toString();
    Table<String> table = Table.ofStrings("jobs/" + token + "/");
    long lockRevision = client.put(LOCKS, token, "{\"owner\":\"job\"}").revision();
    BulkWriter writer =
        client.openBulkWriter(
            TransactionOptions.DEFAULT,
            nextInt(2) == 0
                ? guards -> guards.requireValue(LOCKS, token, "/owner", "job")
                : guards -> guards.requireModRevision(LOCKS, token, lockRevision));
    CompletableFuture<Long> unlockRevision =
        CompletableFuture.supplyAsync(
            () -> client.delete(LOCKS, token).revision(),
            CompletableFuture.delayedExecutor(nextInt(300), MILLISECONDS));
    try (writer) {
      for (int index = 0; index < MAX_JOB_ROW_COUNT; index++) {
        writer.put(table, Integer.toString(index), token);
      }
    } catch (RevmirrorException e) {
      incrementCount("jobs with " + e.getCode());
    }
    BitSet expectedRows = new BitSet();
    writer
        .getSavedRanges()
        .forEach(range -> expectedRows.set((int) range.start(), (int) range.end()));
    BitSet actualRows = new BitSet();
    long maxRevision = unlockRevision.exceptionally(_ -> Long.MAX_VALUE).join();
    for (Row<String> row : client.readFresh(view -> view.find(table.selectAll())).value()) {
      actualRows.set(Integer.parseInt(row.key()));
      require(row.modRevision() < maxRevision, table + " has a row after its lock was deleted");
    }
    if (!writer.getUnresolvedTransactionIds().isEmpty()) {
      actualRows.and(expectedRows);
    }
    require(actualRows.equals(expectedRows), table + " differs from " + writer.getSavedRanges());
    require(writer.getSavedCount() == expectedRows.nextClearBit(0), table + " has another count");
    incrementCount("jobs with " + writer.getSavedRanges().size() + " ranges");
    var _ = client.deletePrefix(("jobs/" + token).getBytes(UTF_8));
    sleepMillis(1500);
  }

  private Channel selectChannel() {
    return channels.get(nextInt(channels.size()));
  }

  private void incrementCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new AssertionError(message);
    }
  }

  private static int nextInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private static void sleepMillis(int millis) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(millis));
  }
}
