package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.protocol.trace.ProcessActivity;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The real threads, clocks, sockets and files of this process. */
public final class SystemEnvironment implements Environment {
  private static final long CLOSE_TIMEOUT_SECONDS = 30;
  private static final long RESOLVER_CLOSE_TIMEOUT_SECONDS = 1;
  private static final int MIN_POLLING_PROCESSOR_COUNT = 8;

  static {
    // For its allocator events, Netty registers a JFR listener that retains the class loader
    // forever.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  private final RandomGenerator random = new SecureRandom();
  private final Disk disk = new LocalDisk();
  private final RuntimeThreadGroup threadGroup = new RuntimeThreadGroup();
  private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ThreadWorkerPool> pools = new CopyOnWriteArrayList<>();
  private final Network network;
  private final @Nullable TlsReloader tlsReloader;
  private final @Nullable PeriodicThread tlsPoller;

  /** Platform threads, because the application may occupy every carrier of virtual threads. */
  private final ThreadWorkerPool resolver =
      ThreadWorkerPool.createUnbounded(createThreadFactory("revmirror-resolver"));

  private SystemEnvironment(@Nullable TlsReloader tlsReloader) {
    this.tlsReloader = tlsReloader;
    if (tlsReloader == null) {
      network = new NettyNetwork(null, resolver);
      tlsPoller = null;
    } else {
      network =
          new NettyNetwork(
              new TlsContexts(tlsReloader, createWorkerPool("tls-handshake", 4)), resolver);
      tlsPoller =
          new PeriodicThread(
              "revmirror-tls", TlsReloader.POLL_INTERVAL_NANOS, tlsReloader::pollFiles);
    }
  }

  /**
   * Creates an environment.
   *
   * @param tls the files for mutual TLS, or null for plain TCP on loopback addresses only
   * @throws IllegalArgumentException if a file of {@code tls} is missing or invalid
   */
  public static SystemEnvironment create(@Nullable TlsConfig tls) {
    return CallerThreadLocals.callWithCleanup(
        () -> new SystemEnvironment(tls == null ? null : new TlsReloader(tls)));
  }

  /**
   * Returns a factory that reads {@code tls} like {@link #create} for its first environment. Later
   * ones keep the loaded credentials while the files are invalid, as a running one does.
   */
  public static Supplier<SystemEnvironment> createFactory(@Nullable TlsConfig tls) {
    AtomicReference<@Nullable TlsReloader> firstReloader = new AtomicReference<>();
    return () -> {
      TlsReloader reloader = firstReloader.get();
      if (reloader != null) {
        return CallerThreadLocals.callWithCleanup(
            () -> new SystemEnvironment(reloader.createCopy()));
      }
      SystemEnvironment environment = create(tls);
      firstReloader.set(environment.tlsReloader);
      return environment;
    };
  }

  @Override
  public long nanoTime() {
    return BootClock.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public OptionalLong readProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().stream()
        .mapToLong(Duration::toNanos)
        .findAny();
  }

  @Override
  public ProcessActivity getProcessActivity() {
    return ProcessCounters.readActivity();
  }

  @Override
  public Optional<TlsReloader> getTlsReloader() {
    return Optional.ofNullable(tlsReloader);
  }

  @Override
  public boolean hasRunOutOfMemory() {
    return threadGroup.hasRunOutOfMemory();
  }

  @Override
  public void yieldProcessor(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return addLoop(new NettyEventLoop(createThreadFactory(name), /* isPolling= */ false));
  }

  @Override
  public EventLoop createPollingEventLoop(String name) {
    boolean isPolling = Runtime.getRuntime().availableProcessors() >= MIN_POLLING_PROCESSOR_COUNT;
    return addLoop(new NettyEventLoop(createThreadFactory(name), isPolling));
  }

  private EventLoop addLoop(NettyEventLoop loop) {
    loops.removeIf(other -> other.getExecutor().isTerminated());
    loops.add(loop);
    return loop;
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    ThreadWorkerPool pool = ThreadWorkerPool.createBounded(threadCount, createThreadFactory(name));
    pools.removeIf(other -> other.getExecutor().isTerminated());
    pools.add(pool);
    return pool;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  /** Also waits for the threads to end, unless it is called from one of them. */
  @Override
  public void close() {
    loops.forEach(NettyEventLoop::close);
    loops.forEach(loop -> awaitTermination(loop.getExecutor(), CLOSE_TIMEOUT_SECONDS));
    pools.forEach(ThreadWorkerPool::close);
    pools.forEach(pool -> awaitTermination(pool.getExecutor(), CLOSE_TIMEOUT_SECONDS));
    resolver.close();
    awaitTermination(resolver.getExecutor(), RESOLVER_CLOSE_TIMEOUT_SECONDS);
    if (tlsPoller != null) {
      tlsPoller.close();
    }
  }

  private ThreadFactory createThreadFactory(String name) {
    return new DefaultThreadFactory(name, true, Thread.NORM_PRIORITY, threadGroup);
  }

  private void awaitTermination(ExecutorService executor, long timeoutSeconds) {
    if (threadGroup.equals(Thread.currentThread().getThreadGroup())) {
      return;
    }
    try {
      if (!executor.awaitTermination(timeoutSeconds, SECONDS)) {
        LoggerFactory.getLogger(SystemEnvironment.class)
            .warn("a task is still running {} s after close", timeoutSeconds);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
