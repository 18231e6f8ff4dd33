package io.revmirror.bench.drivers;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes to, or mirrors, the store of {@code load-keyspaces}. Compile it against the {@code lib}
 * directory of an installation.
 *
 * <pre>
 * KeyspaceDriver ENDPOINT write COMMITS_PER_SECOND SECONDS ROWS_PER_COMMIT
 * KeyspaceDriver ENDPOINT mirror SECONDS [PREFIX...]
 * KeyspaceDriver ENDPOINT subscribe SECONDS COUNT all|each|PREFIX
 * KeyspaceDriver ENDPOINT commit
 * </pre>
 */
public final class KeyspaceDriver {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final int MAX_PENDING_COMMITS = 256;

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments[1].equals("write")) {
      writeRows(
          arguments[0],
          Integer.parseInt(arguments[2]),
          Integer.parseInt(arguments[3]),
          Integer.parseInt(arguments[4]));
    } else if (arguments[1].equals("subscribe")) {
      openStreams(
          arguments[0],
          Integer.parseInt(arguments[2]),
          Integer.parseInt(arguments[3]),
          arguments[4]);
    } else if (arguments[1].equals("commit")) {
      measureCommits(arguments[0]);
    } else {
      measureMirror(
          arguments[0],
          Integer.parseInt(arguments[2]),
          Arrays.copyOfRange(arguments, 3, arguments.length));
    }
  }

  private static void writeRows(String endpoint, int rate, int seconds, int rowsPerCommit) {
    SplittableRandom random = new SplittableRandom();
    Semaphore permits = new Semaphore(MAX_PENDING_COMMITS);
    try (StoreClient client = StoreClient.builder().endpoints(endpoint).connect()) {
      long startNanos = System.nanoTime();
      for (long index = 0; index < (long) rate * seconds; index++) {
        LockSupport.parkNanos(startNanos + index * 1_000_000_000 / rate - System.nanoTime());
        permits.acquireUninterruptibly();
        long seed = random.nextLong();
        var _ =
            client
                .transactAsync(
                    transaction -> {
                      SplittableRandom rows = new SplittableRandom(seed);
                      for (int count = 0; count < rowsPerCommit; count++) {
                        String key =
                            "t%02d/%09d".formatted(rows.nextInt(50), rows.nextInt(400_000));
                        transaction.put(ROWS, key, createValue(key, rows));
                      }
                      return null;
                    })
                .whenComplete((_, _) -> permits.release());
      }
      permits.acquireUninterruptibly(MAX_PENDING_COMMITS);
      System.out.printf("wrote for %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static String createValue(String key, SplittableRandom random) {
    return "{\"id\":\"%s\",\"owner\":\"owner-%07d\",\"serial\":\"%016x\",\"model\":\"gateway-7\",\"state\":\"active\",\"year\":2020}"
        .formatted(key, random.nextInt(40_000), random.nextLong());
  }

  private static void measureMirror(String endpoint, int seconds, String[] prefixes)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    MirrorBuilder builder =
        Mirror.builder().endpoints(endpoint).connectTimeout(Duration.ofMinutes(5));
    try (Mirror mirror = (prefixes.length == 0 ? builder : builder.keyspaces(prefixes)).connect()) {
      String prefix = prefixes.length == 0 ? "" : prefixes[0];
      long rowCount = mirror.read(view -> view.count(ROWS.selectPrefix(prefix))).value();
      System.out.printf(
          "%d rows: serving after %.2f s (%.2f s since launch, %.2f CPU s), %.1f MB downloaded, %.1f MB of memory%n",
          rowCount,
          (System.nanoTime() - startNanos) / 1e9,
          ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
          getCpuSeconds(),
          mirror.getStatistics().snapshotBytes() / 1e6,
          mirror.getStatistics().memoryBytes() / 1e6);
      for (int elapsed = 0; elapsed < seconds; elapsed += 20) {
        double cpuSeconds = getCpuSeconds();
        Thread.sleep(20_000);
        System.out.printf(
            "%.4f cores, %s%n", (getCpuSeconds() - cpuSeconds) / 20, mirror.getStatistics());
      }
    }
  }

  /** Discards the batches. With {@code each}, the streams spread over the keyspaces. */
  private static void openStreams(String endpoint, int seconds, int count, String selection)
      throws InterruptedException {
    long revision;
    try (StoreClient client = StoreClient.builder().endpoints(endpoint).connect()) {
      revision = client.read(View::getRevision).value();
    }
    LongAdder frameCount = new LongAdder();
    LongAdder byteCount = new LongAdder();
    RpcListener listener =
        new RpcListener() {
          @Override
          public void onPush(RpcConnection connection, Message message) {
            if (message instanceof BatchFrame frame) {
              frameCount.increment();
              byteCount.add(frame.batch().getBytes().length);
            }
          }
        };
    long timeoutNanos = Duration.ofSeconds(10).toNanos();
    Endpoint node = Endpoint.parse(endpoint);
    Hello hello = Hello.forClient(null, "");
    try (Environment environment = SystemEnvironment.create(null)) {
      EventLoop loop = environment.createEventLoop("subscribers");
      for (int index = 0; index < count; index++) {
        Scope scope =
            switch (selection) {
              case "all" -> Scope.ALL;
              case "each" -> Scope.of("t%02d/".formatted(index % 50));
              default -> Scope.of(selection);
            };
        Subscribe request = new Subscribe(revision, 0, Subscribe.Mode.WATCH, scope);
        RpcConnection.connect(environment.getNetwork(), loop, node, hello, timeoutNanos, listener)
            .join()
            .call(request, Subscribed.class, timeoutNanos)
            .join();
      }
      Thread.sleep(Duration.ofSeconds(seconds));
      System.out.printf("%d frames, %.1f MB%n", frameCount.sum(), byteCount.sum() / 1e6);
    }
  }

  /** Alternates commits of a full mirror with those of a partial one, in and outside its scope. */
  private static void measureCommits(String endpoints) {
    try (Mirror full = connectAsProcess(Mirror.builder().endpoints(endpoints));
        Mirror partial =
            connectAsProcess(Mirror.builder().endpoints(endpoints).keyspaces("t00/"))) {
      String[] names = {"full", "partial, inside", "partial, outside"};
      Mirror[] mirrors = {full, partial, partial};
      String[] keys = {"t00/full", "t00/partial", "other/partial"};
      long[][] latencies = new long[names.length][2000];
      for (int round = -1000; round < 2000; round++) {
        for (int index = 0; index < names.length; index++) {
          long startNanos = System.nanoTime();
          mirrors[index].put(ROWS, keys[index], "{}");
          mirrors[index].read(View::getRevision);
          latencies[index][Math.max(0, round)] = System.nanoTime() - startNanos;
        }
      }
      for (int index = 0; index < names.length; index++) {
        Arrays.sort(latencies[index]);
        System.out.printf(
            "%s: p50 %.2f ms, p99 %.2f ms%n",
            names[index], latencies[index][1000] / 1e6, latencies[index][1980] / 1e6);
      }
    }
  }

  private static Mirror connectAsProcess(MirrorBuilder builder) {
    return builder.revisionFloor(new RevisionFloor()).connect();
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}
