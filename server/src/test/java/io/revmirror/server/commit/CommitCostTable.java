package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.ThreadMXBean;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Prints the CPU time and the allocated bytes per transaction of each thread, for three nodes and a
 * mirror in one JVM. The load is a closed loop of equal groups, so that a busy machine changes the
 * rate but not the batches. See journal/commit-cost.md.
 *
 * <p>Arguments: an empty directory, the transactions per group, the transactions per round, and the
 * number of rows from which the first key is drawn. With five rows for each transaction of a group,
 * about a tenth of the transactions conflict.
 */
public final class CommitCostTable {
  private static final Table<byte[]> DEVICES = Table.ofBytes("devices/");
  private static final Index<byte[]> BY_OWNER = DEVICES.getIndex("by_owner");
  static final int ROW_COUNT = 400_000;
  static final int OWNER_COUNT = 40_000;
  private static final int WARM_UP_TRANSACTION_COUNT = 200_000;
  private static final int WARM_UP_GROUP_SIZE = 100;
  private static final int ROUND_COUNT = 7;
  private static final String OWNER_PREFIX = "{\"owner\":\"";
  private static final byte[] VALUE =
      (OWNER_PREFIX
              + formatOwner(0)
              + "\",\"model\":\"tracker-x200\",\"firmware\":\"4.12.7\",\"serial\":"
              + "\"9f3c1a7be2d04c55\",\"lastSeen\":1790000000000,\"active\":true}")
          .getBytes(US_ASCII);

  private record Usage(long cpuNanos, long allocatedBytes) {
    Usage add(Usage other) {
      return new Usage(cpuNanos + other.cpuNanos, allocatedBytes + other.allocatedBytes);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Mirror mirror;
  private final int hotRowCount;

  private CommitCostTable(Mirror mirror, int hotRowCount) {
    this.hotRowCount = hotRowCount;
    this.mirror = mirror;
  }

  public static void main(String[] arguments) throws IOException {
    try (EmbeddedCluster cluster = startCluster(Path.of(arguments[0]), 3, 1, null);
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect()) {
      CommitCostTable table = new CommitCostTable(mirror, Integer.parseInt(arguments[3]));
      loadRows(mirror);
      table.runRound(WARM_UP_GROUP_SIZE, WARM_UP_TRANSACTION_COUNT);
      int leaderId = cluster.waitUntilReady();
      int groupSize = Integer.parseInt(arguments[1]);
      int transactionCount = Integer.parseInt(arguments[2]);
      printCosts(leaderId, transactionCount, () -> table.runRound(groupSize, transactionCount));
      if (cluster.waitUntilReady() != leaderId) {
        throw new IllegalStateException("the leader changed during the measurement");
      }
    }
  }

  static EmbeddedCluster startCluster(
      Path directory, int nodeCount, int clientLoopCount, TlsConfig tls) throws IOException {
    return EmbeddedCluster.start(
        directory,
        nodeCount,
        tls,
        config ->
            config
                .withCommit(CommitConfig.DEFAULT)
                .withClientLoopCount(clientLoopCount)
                .withStorage(config.storage().withSegmentBytes(32 << 20)));
  }

  static void loadRows(Mirror mirror) {
    mirror.createIndex(IndexSpec.of(BY_OWNER.getName(), "devices/", IndexField.ofJson("/owner")));
    mirror.waitForIndex(BY_OWNER.getName(), Duration.ofMinutes(1));
    try (BulkWriter writer = mirror.openBulkWriter()) {
      for (int rowId = 0; rowId < ROW_COUNT; rowId++) {
        writer.put(DEVICES, formatKey(rowId), createValue(formatOwner(rowId % OWNER_COUNT)));
      }
    }
  }

  /** Prints the median costs of {@code round}, which commits {@code transactionCount}. */
  static void printCosts(int leaderId, int transactionCount, Runnable round) {
    System.out.println("measuring");
    List<Map<String, Usage>> samples =
        IntStream.rangeClosed(0, ROUND_COUNT)
            .mapToObj(
                _ -> {
                  round.run();
                  return measureUsage(leaderId);
                })
            .toList();
    for (String role : samples.getFirst().keySet()) {
      List<Usage> totals =
          samples.stream().map(sample -> sample.getOrDefault(role, new Usage(0, 0))).toList();
      System.out.printf(
          "%-16s %6.2f us %6d bytes%n",
          role,
          computeMedianIncrease(totals, Usage::cpuNanos) / 1000.0 / transactionCount,
          computeMedianIncrease(totals, Usage::allocatedBytes) / transactionCount);
    }
  }

  private void runRound(int groupSize, int transactionCount) {
    CompletableFuture<?>[] results = new CompletableFuture<?>[groupSize];
    for (int count = 0; count < transactionCount; count += groupSize) {
      Arrays.setAll(results, _ -> startTransaction());
      CompletableFuture.allOf(results).join();
    }
  }

  private CompletableFuture<?> startTransaction() {
    String firstKey = formatKey(random.nextInt(hotRowCount));
    String secondKey = formatKey(random.nextInt(ROW_COUNT));
    String owner = formatOwner(random.nextInt(OWNER_COUNT));
    boolean isTransfer = random.nextInt(3) == 0;
    return mirror.transactAsync(
        transaction -> updateDevices(transaction, firstKey, secondKey, owner, isTransfer));
  }

  private static long updateDevices(
      Transaction transaction,
      String firstKey,
      String secondKey,
      String owner,
      boolean isTransfer) {
    byte[] firstValue = transaction.get(DEVICES, firstKey).orElseThrow();
    byte[] secondValue = transaction.get(DEVICES, secondKey).orElseThrow();
    long memberCount =
        isTransfer
            ? transaction.count(BY_OWNER, owner)
            : transaction.find(BY_OWNER.select(owner).limit(1)).size();
    transaction.put(DEVICES, firstKey, isTransfer ? createValue(owner) : firstValue);
    transaction.put(DEVICES, secondKey, secondValue);
    return memberCount;
  }

  /** Returns the totals by role. The followers are summed. */
  private static Map<String, Usage> measureUsage(int leaderId) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Map<String, Usage> usageByRole = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      String role =
          thread
              .getName()
              .replaceFirst("^node-" + leaderId + "-", "leader ")
              .replaceFirst("^node-\\d-", "followers ")
              .replaceFirst("^revmirror-client", "mirror loop")
              .replaceFirst("^ForkJoinPool-.*", "mirror executor")
              .replaceFirst("^main$", "mirror caller")
              .replaceAll("-\\d+", "");
      if (role.matches("(leader|followers) (core|client|engine|peers)|mirror .*")) {
        long threadId = thread.threadId();
        usageByRole.merge(
            role,
            new Usage(
                threads.getThreadCpuTime(threadId), threads.getThreadAllocatedBytes(threadId)),
            Usage::add);
      }
    }
    return usageByRole;
  }

  private static long computeMedianIncrease(List<Usage> totals, ToLongFunction<Usage> counter) {
    long[] counts = totals.stream().mapToLong(counter).toArray();
    long[] increases = new long[counts.length - 1];
    Arrays.setAll(increases, index -> counts[index + 1] - counts[index]);
    Arrays.sort(increases);
    return increases[increases.length / 2];
  }

  static byte[] createValue(String owner) {
    byte[] value = VALUE.clone();
    System.arraycopy(owner.getBytes(US_ASCII), 0, value, OWNER_PREFIX.length(), owner.length());
    return value;
  }

  static String formatKey(int rowId) {
    return Long.toHexString(rowId * 0x9E3779B97F4A7C15L);
  }

  static String formatOwner(int ownerId) {
    return "owner-" + (100_000 + ownerId);
  }
}
