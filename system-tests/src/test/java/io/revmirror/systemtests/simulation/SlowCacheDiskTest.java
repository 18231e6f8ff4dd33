package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.systemtests.ForwardingEnvironment;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A mirror whose cache directory is on a slow or stalled disk, in simulated time. */
class SlowCacheDiskTest {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final Path CACHE_DIRECTORY = Path.of("/cache");
  private static final Path LOCK_PATH = CACHE_DIRECTORY.resolve("mirror.lock");
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  @AutoClose private final SimulatedFleet fleet;
  private final Machine machine;
  private final Mirror firstMirror;
  private long taskDelayNanos;

  SlowCacheDiskTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2));
    machine = new Machine("app", fleet.scheduler, fleet.network);
    machine.startProcess();
    firstMirror = runTask(this::connectMirror).join();
    runTask(() -> firstMirror.put(ROWS, "key", "value")).join();
    fleet.runInterval(2);
  }

  @Test
  void connectWaitsForALoadThatAdvances() {
    restartProcess();
    taskDelayNanos = MILLISECONDS.toNanos(600);
    long startNanos = fleet.scheduler.getNowNanos();

    CompletableFuture<Mirror> mirror = runTask(this::connectMirror);

    assertThat(mirror).isCompleted();
    assertThat(mirror.join().getStatistics().snapshotBytes()).isZero();
    assertThat(fleet.scheduler.getNowNanos() - startNanos)
        .isGreaterThan(3 * CONNECT_TIMEOUT.toNanos());
  }

  @Test
  void connectFailsIfTheLoadStalls() {
    restartProcess();
    machine.getProcess().stallWorkersFor(DAYS.toNanos(1));

    CompletableFuture<Mirror> mirror = runTask(this::connectMirror);

    assertThat(mirror).isCompletedExceptionally();
    assertThat(mirror.exceptionNow()).hasMessageContaining("has not caught up");
  }

  @Test
  void closeEndsIfTheDiskStallsAndUnlocksItLater() throws IOException {
    machine.getProcess().stallWorkersFor(SECONDS.toNanos(50));
    runTask(() -> firstMirror.put(ROWS, "key", "unwritten")).join();
    long startNanos = fleet.scheduler.getNowNanos();

    assertThat(closeMirror(firstMirror)).isCompleted();

    assertThat(fleet.scheduler.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(31));
    fleet.runInterval(30);
    machine.getDisk().acquireLock(LOCK_PATH).close();
  }

  @Test
  void closeWaitsForASnapshotThatAdvances() throws IOException {
    restartProcess();
    machine.getDisk().wipeFiles();
    Mirror mirror = runTask(this::connectMirror).join();
    taskDelayNanos = SECONDS.toNanos(6);
    long startNanos = fleet.scheduler.getNowNanos();

    assertThat(closeMirror(mirror)).isCompleted();

    assertThat(fleet.scheduler.getNowNanos() - startNanos).isGreaterThan(SECONDS.toNanos(31));
    assertThat(machine.getDisk().listNames(CACHE_DIRECTORY)).contains("mirror.snapshot");
  }

  @Test
  void abandonedSnapshotKeepsTheLockUntilItsLastTaskHasEnded() throws IOException {
    restartProcess();
    machine.getDisk().wipeFiles();
    Mirror mirror = runTask(this::connectMirror).join();
    machine.getProcess().setPoolPaused("revmirror-load", true);

    assertThat(closeMirror(mirror)).isCompleted();
    fleet.runInterval(1);

    assertThatIOException().isThrownBy(() -> machine.getDisk().acquireLock(LOCK_PATH));
    machine.getProcess().setPoolPaused("revmirror-load", false);
    fleet.runInterval(1);
    machine.getDisk().acquireLock(LOCK_PATH).close();
  }

  private void restartProcess() {
    machine.killProcess();
    machine.startProcess();
  }

  private CompletableFuture<?> closeMirror(Mirror mirror) {
    return runTask(() -> mirror.closeAsync().join());
  }

  /** Each worker task of the mirror takes {@link #taskDelayNanos}. */
  private Mirror connectMirror() {
    SimulatedProcess process = machine.getProcess();
    ForwardingEnvironment environment =
        new ForwardingEnvironment(process) {
          @Override
          public WorkerPool createWorkerPool(String name, int threadCount) {
            return delayTasks(super.createWorkerPool(name, threadCount));
          }
        };
    return fleet
        .configureBuilder(Mirror.builder(), process)
        .provider(new DefaultClientProvider(environment))
        .cacheDirectory(CACHE_DIRECTORY)
        .connectTimeout(CONNECT_TIMEOUT)
        .connect();
  }

  private WorkerPool delayTasks(WorkerPool pool) {
    return new WorkerPool() {
      @Override
      public void execute(Runnable task) {
        if (taskDelayNanos == 0) {
          pool.execute(task);
        } else {
          fleet.scheduler.schedule(taskDelayNanos, () -> pool.execute(task));
        }
      }

      @Override
      public void close() {
        pool.close();
      }
    };
  }

  /** Runs until {@code task} has ended, or for two minutes. */
  private <T> CompletableFuture<T> runTask(Supplier<T> task) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            task, action -> ApplicationThread.start(machine.getProcess(), action));
    fleet.scheduler.runUntil(result::isDone, SECONDS.toNanos(120));
    assertThat(result).isDone();
    return result;
  }
}
