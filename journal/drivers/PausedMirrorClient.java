import io.revmirror.client.*;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The clients of pause-mirrors. Arguments: writer|full|partial ENDPOINTS COUNTER_FILE. The writer
 * revokes grants in ascending order, and stores their count in COUNTER_FILE after each barrier.
 */
public class PausedMirrorClient {
  static final Table<String> GRANTS = Table.ofStrings("acl/grants/");
  static final Table<String> DENIALS = Table.ofStrings("denials/");
  static final List<Table<byte[]>> LOAD =
      List.of(Table.ofBytes("acl/load/"), Table.ofBytes("load/"));
  static final Map<String, LongAdder> resultCounts = new ConcurrentSkipListMap<>();
  static MappedByteBuffer revokedCount;

  public static void main(String[] arguments) throws Exception {
    revokedCount =
        FileChannel.open(Path.of(arguments[2]), StandardOpenOption.READ, StandardOpenOption.WRITE)
            .map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    if (arguments[0].equals("writer")) {
      startWriter(StoreClient.builder().endpoints(arguments[1]).connect());
    } else {
      var builder = Mirror.builder().endpoints(arguments[1]);
      boolean isPartial = arguments[0].equals("partial");
      startReaders((isPartial ? builder.keyspaces("acl/") : builder).connect(), isPartial);
    }
    while (true) {
      Thread.sleep(250);
      System.out.println(System.currentTimeMillis() + " " + resultCounts);
    }
  }

  static String formatKey(long index) {
    return "%06d".formatted(index);
  }

  static void startWriter(StoreClient client) {
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < 50_000; index++) writer.put(GRANTS, formatKey(index), "allowed");
      writer.put(DENIALS, "ann", "denied");
    }
    startLoop(
        "revoke",
        50,
        () -> {
          long index = revokedCount.getLong(0);
          client.waitForPropagation(
              client.write(txn -> txn.delete(GRANTS, formatKey(index))).revision());
          revokedCount.putLong(0, index + 1);
          return "ok";
        });
    Random random = new Random(1);
    startLoop(
        "load",
        10,
        () -> {
          byte[] value = new byte[8192];
          random.nextBytes(value);
          client.write(
              txn -> {
                for (Table<byte[]> table : LOAD) {
                  txn.put(table, formatKey(random.nextInt(1000)), value);
                  txn.delete(table, formatKey(random.nextInt(1000)));
                }
              });
          return "ok";
        });
  }

  static void startReaders(Mirror mirror, boolean isPartial) {
    // The slow reader is almost always inside its callback when SIGSTOP arrives.
    for (int callbackMillis : new int[] {0, 0, 200}) {
      startLoop(
          callbackMillis == 0 ? "read" : "slow_read",
          1,
          () -> {
            long[] minimumIndex = {revokedCount.getLong(0)};
            long firstIndex =
                mirror
                    .read(
                        view -> {
                          long index =
                              Long.parseLong(view.findKeys(GRANTS.selectAll().limit(1)).getFirst());
                          sleepMillis(callbackMillis);
                          // 100 revocations take at least 5 s, which exceeds the staleness limit.
                          minimumIndex[0] =
                              Math.max(minimumIndex[0], revokedCount.getLong(0) - 100);
                          return index;
                        })
                    .value();
            return firstIndex >= minimumIndex[0] ? "ok" : "WRONG";
          });
    }
    startLoop(
        "denial",
        1,
        () ->
            mirror.read(view -> view.get(DENIALS, "ann")).value().isPresent() && !isPartial
                ? "ok"
                : "WRONG");
    startLoop(
        "transaction",
        20,
        () -> {
          long count = revokedCount.getLong(0);
          boolean isGranted =
              mirror
                  .transact(
                      txn -> {
                        txn.put(Table.ofStrings("uses/"), "last", "ann");
                        return txn.get(GRANTS, formatKey(count - 1)).isPresent();
                      })
                  .value();
          return isGranted ? "WRONG" : "ok";
        });
  }

  static void startLoop(String name, int intervalMillis, java.util.function.Supplier<String> step) {
    Thread.ofPlatform()
        .start(
            () -> {
              while (true) {
                String result;
                try {
                  result = step.get();
                } catch (RevmirrorException exception) {
                  result = exception.getCode().name();
                } catch (RuntimeException exception) {
                  result = "WRONG_" + exception.getClass().getSimpleName();
                }
                resultCounts.computeIfAbsent(name + ":" + result, _ -> new LongAdder()).increment();
                sleepMillis(intervalMillis);
              }
            });
  }

  static void sleepMillis(int millis) {
    java.util.concurrent.locks.LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
  }
}
