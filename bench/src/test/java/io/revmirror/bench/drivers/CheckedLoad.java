package io.revmirror.bench.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.protocol.security.TlsConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs transactions and reads on a mirror. For each line of input, it checks that the store has
 * every acknowledged row, and prints the figures since the previous line. Arguments: the endpoints
 * and a TLS directory.
 */
public final class CheckedLoad {
  private static final Table<String> ROWS = Table.ofStrings("rows/");
  private static final int WRITER_COUNT = 8;
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(10);

  private final Queue<String> acknowledgedKeys = new ConcurrentLinkedQueue<>();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong failedCommitCount = new AtomicLong();
  private final AtomicLong refusedReadCount = new AtomicLong();
  private final AtomicLong maxCommitGapNanos = new AtomicLong();

  private CheckedLoad() {}

  public static void main(String[] arguments) throws IOException {
    TlsConfig tls = TlsConfig.ofDirectory(Path.of(arguments[1]));
    CheckedLoad load = new CheckedLoad();
    try (Mirror mirror = Mirror.builder().endpoints(arguments[0]).tls(tls).connect();
        StoreClient store = StoreClient.builder().endpoints(arguments[0]).tls(tls).connect()) {
      for (int index = 0; index < WRITER_COUNT; index++) {
        Thread.ofPlatform().daemon().start(() -> load.writeRows(mirror));
      }
      Thread.ofPlatform().daemon().start(() -> load.readRows(mirror));
      System.out.println("connected");
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      while (input.readLine() != null) {
        load.printReport(store);
      }
    }
  }

  private void writeRows(Mirror mirror) {
    long lastCommitNanos = System.nanoTime();
    while (true) {
      String key = UUID.randomUUID().toString();
      try {
        mirror.write(
            transaction -> transaction.put(ROWS, key, transaction.get(ROWS, key).orElse("{}")));
        acknowledgedKeys.add(key);
        commitCount.incrementAndGet();
        maxCommitGapNanos.accumulateAndGet(System.nanoTime() - lastCommitNanos, Math::max);
        lastCommitNanos = System.nanoTime();
      } catch (RevmirrorException e) {
        System.err.println("commit failed: " + e);
        failedCommitCount.incrementAndGet();
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void readRows(Mirror mirror) {
    while (true) {
      try {
        var _ = mirror.read(View::getRevision);
      } catch (RevmirrorException e) {
        System.err.println("read refused: " + e);
        refusedReadCount.incrementAndGet();
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void printReport(StoreClient store) {
    List<String> expectedKeys = List.copyOf(acknowledgedKeys);
    Set<String> storedKeys;
    // A StoreClient's snapshot is fresh. Unlike a read, its scan may take over 2 s.
    try (Snapshot snapshot = store.pinSnapshot()) {
      storedKeys = Set.copyOf(snapshot.findKeys(ROWS.selectAll()));
    }
    if (!storedKeys.containsAll(expectedKeys)) {
      throw new AssertionError("the store lacks some of " + expectedKeys.size() + " saved rows");
    }
    System.out.printf(
        "%d commits, %d failed commits, %d refused reads, longest gap of a writer %d ms%n",
        commitCount.getAndSet(0),
        failedCommitCount.getAndSet(0),
        refusedReadCount.getAndSet(0),
        NANOSECONDS.toMillis(maxCommitGapNanos.getAndSet(0)));
  }
}
