import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * An application that counts the outcomes of its calls. See journal/client-hosts.md.
 *
 * <p>Usage: {@code java -cp 'LIB/*' HostTrial.java ENDPOINTS TLS_DIRECTORY SECONDS SCENARIO [N]}
 *
 * <ul>
 *   <li>{@code write}: N transactions a second, each of which puts one value at two keys.
 *   <li>{@code serve}: reads, remote reads and transactions.
 *   <li>{@code busy}: 64 threads that compute for N microseconds between reads.
 *   <li>{@code spin}: one reader beside 64 threads of priority N that only compute. They start after
 *       the system property {@code warmUpSeconds}.
 *   <li>{@code heap}: like {@code serve}, after exhausting the heap N times for 1.5 s.
 * </ul>
 */
public final class HostTrial {
  private static final Table<String> TABLE = Table.ofStrings("trial/");
  private static final int BUSY_THREAD_COUNT = 64;
  private static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
  private static final Map<String, String> LAST_MESSAGES = new ConcurrentHashMap<>();
  private static volatile Object[] retainedArrays;

  public static void main(String[] arguments) throws InterruptedException {
    TlsConfig tls = TlsConfig.ofDirectory(Path.of(arguments[1]));
    int parameter = arguments.length > 4 ? Integer.parseInt(arguments[4]) : 0;
    StoreClient store = StoreClient.builder().endpoints(arguments[0]).tls(tls).connect();
    Mirror mirror = null;
    if (arguments[3].equals("write")) {
      startWriter(store, parameter);
    } else {
      mirror = Mirror.builder().endpoints(arguments[0]).tls(tls).connect();
      startScenario(arguments[3], parameter, mirror, store);
    }
    COUNTS.clear();
    Thread.sleep(1000L * Integer.parseInt(arguments[2]));
    COUNTS.forEach(
        (outcome, count) ->
            System.out.println(outcome + " " + count + " " + LAST_MESSAGES.getOrDefault(outcome, "")));
    System.out.println(mirror == null ? "" : mirror.getStatistics());
  }

  private static void startScenario(String name, int parameter, Mirror mirror, StoreClient store)
      throws InterruptedException {
    Runnable read = () -> countOutcome("read", () -> readPair(mirror));
    startLoop(1, read);
    if (name.equals("spin")) {
      Thread.sleep(1000L * Integer.getInteger("warmUpSeconds", 0));
    }
    for (int index = 0; index < BUSY_THREAD_COUNT; index++) {
      if (name.equals("busy")) {
        startLoop(0, () -> {
          computeFor(parameter);
          read.run();
        });
      } else if (name.equals("spin")) {
        startLoop(0, () -> computeFor(1000)).setPriority(parameter);
      }
    }
    if (name.equals("serve") || name.equals("heap")) {
      for (int index = 0; index < 4; index++) {
        startLoop(1, () -> countOutcome("remote read", () -> readPair(store)));
        startLoop(1, () -> countOutcome("transact", () -> mirror.transact(HostTrial::writePair)));
        startLoop(1, () -> countOutcome("async", () -> store.transactAsync(HostTrial::writePair).join()));
      }
    }
    for (int round = 0; name.equals("heap") && round < parameter; round++) {
      Thread.sleep(1000);
      exhaustHeap();
      Thread.sleep(3000);
      System.out.println("3 s after exhaustion: " + mirror.getStatistics());
    }
  }

  private static void startWriter(StoreClient store, int ratePerSecond) {
    long[] dueNanos = {System.nanoTime()};
    startLoop(1, () -> {
      for (; dueNanos[0] < System.nanoTime(); dueNanos[0] += 1_000_000_000 / ratePerSecond) {
        store.transactAsync(HostTrial::writePair).thenRun(() -> countOutcome("write", () -> {}));
      }
    });
  }

  private static boolean writePair(io.revmirror.client.Transaction transaction) {
    int key = ThreadLocalRandom.current().nextInt(10_000);
    String value = Long.toString(System.nanoTime()).repeat(10);
    transaction.put(TABLE, "a" + key, value);
    transaction.put(TABLE, "b" + key, value);
    return true;
  }

  private static void readPair(io.revmirror.client.Client client) {
    int key = ThreadLocalRandom.current().nextInt(10_000);
    if (!client.read(view -> view.get(TABLE, "a" + key).equals(view.get(TABLE, "b" + key))).value()) {
      Runtime.getRuntime().halt(3);
    }
  }

  private static void exhaustHeap() {
    long endNanos = Long.MAX_VALUE;
    int length = 1 << 16;
    while (System.nanoTime() < endNanos) {
      try {
        Object[] array = new Object[length];
        array[0] = retainedArrays;
        retainedArrays = array;
      } catch (OutOfMemoryError e) {
        if (length > 1) {
          length /= 4;
        } else if (endNanos == Long.MAX_VALUE) {
          endNanos = System.nanoTime() + 1_500_000_000;
        }
      }
    }
    retainedArrays = null;
  }

  private static void computeFor(int micros) {
    long endNanos = System.nanoTime() + 1000L * micros;
    while (System.nanoTime() < endNanos) {}
  }

  private static void countOutcome(String operationName, Runnable operation) {
    String outcome = operationName;
    try {
      operation.run();
    } catch (RuntimeException | LinkageError e) {
      outcome += " " + (e instanceof RevmirrorException failure ? failure.getCode() : e.getClass());
      LAST_MESSAGES.put(outcome, String.valueOf(e.getMessage()));
    }
    COUNTS.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
  }

  private static Thread startLoop(long pauseMillis, Runnable step) {
    return Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          LockSupport.parkNanos(1_000_000 * pauseMillis);
          step.run();
        } catch (OutOfMemoryError e) {
          // The application outlives its own exhaustion of the heap.
        }
      }
    });
  }
}
