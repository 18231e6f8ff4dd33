package io.revmirror.systemtests.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.UnboundedExecutor;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a client outlives the faults of the application that hosts it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplicationHostTest {
  private static final Table<String> TABLE = Table.ofStrings("rows/");

  @TempDir static Path directory;
  @AutoClose static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void futuresEndIfTheExecutorRejectsOrDropsTasks(boolean rejectsTasks) {
    Executor executor =
        _ -> {
          if (rejectsTasks) {
            throw new RejectedExecutionException("shut down");
          }
        };
    String key = "executor-" + rejectsTasks;
    try (Mirror mirror =
        Mirror.builder()
            .endpoints(cluster.getEndpoints())
            .executor(executor)
            .readTimeout(Duration.ofSeconds(2))
            .connect()) {
      mirror.addListener(createListener(_ -> {}));
      CompletableFuture<CommitResult<String>> commit =
          mirror.transactAsync(
              transaction -> {
                transaction.put(TABLE, key, "value");
                return key;
              });
      while (mirror.readFresh(view -> view.get(TABLE, key)).value().isEmpty()) {
        Thread.onSpinWait();
      }

      assertThatThrownBy(mirror.readFreshAsync(View::getRevision)::join)
          .hasCauseInstanceOf(UnavailableException.class)
          .hasMessageContaining("executor");
      assertThat(mirror.getStatistics().reloadCount()).isZero();
      mirror.closeAsync().join();
      assertThat(commit.join().value()).isEqualTo(key);
    }
  }

  @Test
  void callerRunsExecutorDoesNotBlockTheEventLoop() {
    try (StoreClient client =
        StoreClient.builder().endpoints(cluster.getEndpoints()).executor(Runnable::run).connect()) {
      CompletableFuture<Optional<String>> value =
          client
              .transactAsync(
                  transaction -> {
                    transaction.put(TABLE, "inline", "value");
                    return true;
                  })
              .thenApply(_ -> client.read(view -> view.get(TABLE, "inline")).value());
      assertThat(value.join()).contains("value");
    }
  }

  @Test
  void blockedBodyTimesOutAndNeverCommits() {
    CompletableFuture<String> release = new CompletableFuture<>();
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        StoreClient client =
            StoreClient.builder()
                .endpoints(cluster.getEndpoints())
                .executor(executor)
                .commitTimeout(Duration.ofMillis(100))
                .connect()) {
      Throwable failure =
          catchThrowable(
              client.transactAsync(
                      transaction -> {
                        transaction.put(TABLE, "blocked", release.join());
                        return true;
                      })
                  ::join);
      release.complete("value");
      CompletableFuture.runAsync(() -> {}, executor).join();
      assertThat(failure)
          .hasCauseInstanceOf(UnavailableException.class)
          .hasMessageContaining("TIMEOUT");
      assertThat(client.read(view -> view.get(TABLE, "blocked")).value()).isEmpty();
    }
  }

  /** An unbounded executor gets its listener tasks during an apply, so that is where it throws. */
  @Test
  void errorDuringAnApplyReloadsTheCopyAndNeverDeniesTheCommit() throws InterruptedException {
    AtomicBoolean shouldThrow = new AtomicBoolean();
    UnboundedExecutor executor =
        task -> {
          if (shouldThrow.getAndSet(false)) {
            throw new OutOfMemoryError("injected");
          }
          Thread.startVirtualThread(task);
        };
    try (Mirror mirror =
        Mirror.builder().endpoints(cluster.getEndpoints()).executor(executor).connect()) {
      CompletableFuture<Long> reloadRevision = new CompletableFuture<>();
      CompletableFuture<Thread> firstDrainThread = new CompletableFuture<>();
      mirror.addListener(
          createListener(
              revision -> {
                if (!firstDrainThread.complete(Thread.currentThread())) {
                  reloadRevision.complete(revision);
                }
              }));
      // A drain that is still running would take the next batch without a call of the executor.
      firstDrainThread.join().join();
      shouldThrow.set(true);
      try {
        mirror.put(TABLE, "interrupted", "value");
      } catch (OutcomeUnknownException e) {
        reloadRevision.join();
        assertThat(mirror.resolveCommit(e.getTransactionId()).revision()).isPositive();
      }
      reloadRevision.join();
      assertThat(mirror.readFresh(view -> view.get(TABLE, "interrupted")).value())
          .contains("value");
      assertThat(mirror.getStatistics().reloadCount()).isEqualTo(1);
    }
  }

  @Test
  void computingListenersDelayNoOtherListenerOrAsynchronousCall() {
    int listenerCount = Runtime.getRuntime().availableProcessors();
    AtomicInteger startedCount = new AtomicInteger();
    CompletableFuture<Boolean> allStarted = new CompletableFuture<>();
    AtomicBoolean isReleased = new AtomicBoolean();
    Runnable computation =
        () -> {
          if (startedCount.incrementAndGet() == listenerCount) {
            allStarted.complete(true);
          }
          while (!isReleased.get()) {
            Thread.onSpinWait();
          }
        };
    Duration timeout = Duration.ofSeconds(30);
    try (Mirror mirror =
        Mirror.builder().endpoints(cluster.getEndpoints()).readTimeout(timeout).connect()) {
      for (int count = 0; count < listenerCount; count++) {
        mirror.addListener(createCommitListener(computation));
      }
      mirror.put(TABLE, "computing", "first");
      assertThat(allStarted).succeedsWithin(timeout);
      CompletableFuture<Boolean> notification = new CompletableFuture<>();
      mirror.addListener(createCommitListener(() -> notification.complete(true)));
      mirror.put(TABLE, "computing", "second");

      assertThat(notification).succeedsWithin(timeout);
      assertThat(mirror.readFreshAsync(View::getRevision)).succeedsWithin(timeout);
    } finally {
      isReleased.set(true);
    }
  }

  private static ChangeListener createCommitListener(Runnable commitHandler) {
    return createListener(commitHandler, _ -> {});
  }

  private static ChangeListener createListener(LongConsumer reloadHandler) {
    return createListener(() -> {}, reloadHandler);
  }

  private static ChangeListener createListener(Runnable commitHandler, LongConsumer reloadHandler) {
    return new ChangeListener() {
      @Override
      public void onCommit(CommitEvent event) {
        commitHandler.run();
      }

      @Override
      public void onReload(long revision) {
        reloadHandler.accept(revision);
      }
    };
  }

  /** To the loop, a step of the clock is the same as 3 s without a processor. */
  @Test
  void readerYieldsToAStarvedLoopInsteadOfFailing() {
    AtomicLong offsetNanos = new AtomicLong();
    CompletableFuture<Mirror> connected = new CompletableFuture<>();
    try (Environment environment = createSteppedEnvironment(offsetNanos, connected, _ -> {});
        Mirror mirror =
            Mirror.builder()
                .endpoints(cluster.getEndpoints())
                .provider(new DefaultClientProvider(environment))
                .connect()) {
      connected.complete(mirror);
      mirror.put(TABLE, "starved", "value");
      offsetNanos.set(SECONDS.toNanos(3));
      assertThat(mirror.read(view -> view.get(TABLE, "starved")).value()).contains("value");
    }
  }

  @Test
  void asynchronousTransactionDoesNotYieldOnTheCallersThread() {
    AtomicLong offsetNanos = new AtomicLong();
    CompletableFuture<Mirror> connected = new CompletableFuture<>();
    Set<Thread> yieldingThreads = ConcurrentHashMap.newKeySet();
    try (Environment environment =
            createSteppedEnvironment(offsetNanos, connected, yieldingThreads::add);
        Mirror mirror =
            Mirror.builder()
                .endpoints(cluster.getEndpoints())
                .provider(new DefaultClientProvider(environment))
                .connect()) {
      connected.complete(mirror);
      offsetNanos.set(SECONDS.toNanos(3));

      var result = mirror.transactAsync(transaction -> transaction.get(TABLE, "absent"));

      assertThat(yieldingThreads).doesNotContain(Thread.currentThread());
      assertThat(result.handle((_, _) -> true)).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** Returns an environment in which a yield lasts until the mirror serves again. */
  private static Environment createSteppedEnvironment(
      AtomicLong offsetNanos, CompletableFuture<Mirror> connected, Consumer<Thread> onYield) {
    return new ForwardingEnvironment(SystemEnvironment.create(null)) {
      @Override
      public long nanoTime() {
        return super.nanoTime() + offsetNanos.get();
      }

      @Override
      public void yieldProcessor(long nanos) {
        onYield.accept(Thread.currentThread());
        connected.join().waitUntilReady(Duration.ofMinutes(1));
      }
    };
  }

  /** The host name has an address that refuses connections before the one that works. */
  @Test
  void applicationUsesAllAddressesOutlivesHeapExhaustionAndUnloads() throws Exception {
    assertThat(runInContainer("runScenario"))
        .contains("Restarted the client", "recovered: after", "unloaded");
  }

  @Test
  void waitForIndexLeavesTheContextClassLoaderCollectable() throws Exception {
    assertThat(runInContainer("createAndAwaitIndex")).contains("unloaded");
  }

  @Test
  void continuousBackupLeavesTheContextClassLoaderCollectable() throws Exception {
    assertThat(runInContainer("runContinuousBackup")).contains("unloaded");
  }

  /** Returns the output of a JVM that calls {@code methodName} of {@link Application}. */
  private static String runInContainer(String methodName) throws IOException, InterruptedException {
    Path hostsFile =
        Files.writeString(
            directory.resolve("hosts"), "127.0.0.2 store.test\n127.0.0.1 store.test\n");
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx48m",
                "-XX:+UseSerialGC",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-Djdk.net.hosts.file=" + hostsFile,
                "-Dbackup.directory=" + directory.resolve("backup"),
                "-cp",
                System.getProperty("java.class.path"),
                Container.class.getName(),
                "store.test:" + cluster.getEndpoints().getFirst().port(),
                methodName)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      process.waitFor(Duration.ofSeconds(60));
      return Files.readString(outputFile);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs {@link Application} in a class loader of its own, and waits until that is collected. */
  public static final class Container {
    private Container() {}

    public static void main(String[] arguments) throws Exception {
      WeakReference<ClassLoader> loader = runApplication(arguments[0], arguments[1]);
      while (!loader.refersTo(null)) {
        System.gc();
        Thread.sleep(200);
      }
      System.out.println("unloaded");
    }

    private static WeakReference<ClassLoader> runApplication(String endpoints, String methodName)
        throws Exception {
      List<URL> urls = new ArrayList<>();
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      try (URLClassLoader loader =
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
        loader
            .loadClass(Application.class.getName())
            .getMethod(methodName, String.class)
            .invoke(null, endpoints);
        return new WeakReference<>(loader);
      }
    }
  }

  /** Exhausts its heap for 1.5 s while it has a mirror and a store client. */
  public static final class Application {
    private static volatile Object[] retainedArrays;

    private Application() {}

    public static void createAndAwaitIndex(String endpoints) {
      Thread.currentThread().setContextClassLoader(Application.class.getClassLoader());
      try (StoreClient store = StoreClient.builder().endpoints(endpoints).connect()) {
        store.createIndex(IndexSpec.of("awaited", "awaited/", IndexField.ofJson("/field")));
        store.waitForIndex("awaited", Duration.ofSeconds(30));
      } finally {
        Thread.currentThread().setContextClassLoader(null);
      }
    }

    public static void runContinuousBackup(String endpoint)
        throws IOException, InterruptedException {
      Thread.currentThread().setContextClassLoader(Application.class.getClassLoader());
      try (StoreClient store = StoreClient.builder().endpoints(endpoint).connect();
          ContinuousBackup backup =
              ContinuousBackup.start(
                  List.of(Endpoint.parse(endpoint)),
                  null,
                  null,
                  Path.of(System.getProperty("backup.directory")),
                  BackupSchedule.DEFAULT)) {
        long revision = store.put(TABLE, "backup", "value").revision();
        while (backup.getSavedRevision() < revision) {
          Thread.sleep(100);
        }
      } finally {
        Thread.currentThread().setContextClassLoader(null);
      }
    }

    public static void runScenario(String endpoints) throws InterruptedException {
      try (Mirror mirror = Mirror.builder().endpoints(endpoints).connect();
          StoreClient store = StoreClient.builder().endpoints(endpoints).connect()) {
        store.put(TABLE, "heap", "before");
        store.read(view -> view.get(TABLE, "heap"));
        List<Thread> loopThreads =
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("revmirror-client-"))
                .toList();
        // Calls can succeed before the watchdog's next check, and no loop may have had an error.
        do {
          exhaustHeap();
          waitForRecovery(mirror, store);
        } while (!waitForAnyTermination(loopThreads));
        waitForRecovery(mirror, store);
      }
    }

    private static boolean waitForAnyTermination(List<Thread> threads) throws InterruptedException {
      for (Thread thread : threads) {
        if (thread.join(Duration.ofSeconds(2))) {
          return true;
        }
      }
      return false;
    }

    private static void waitForRecovery(Mirror mirror, StoreClient store)
        throws InterruptedException {
      while (true) {
        try {
          store.put(TABLE, "heap", "after");
          System.out.println(
              "recovered: "
                  + mirror.readFresh(view -> view.get(TABLE, "heap")).value().orElseThrow());
          return;
        } catch (RevmirrorException e) {
          Thread.sleep(100);
        }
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
          length = Math.max(1, length / 4);
          if (length == 1) {
            endNanos = Math.min(endNanos, System.nanoTime() + 1_500_000_000);
          }
        }
      }
      retainedArrays = null;
    }
  }
}
