package io.revmirror.server.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs long disk jobs as small, synced steps with delays between them. A sync of the log then waits
 * for at most one step of each job, instead of for a whole file's dirty pages or freed extents.
 *
 * <p>Thread-safe. It counts running steps, so that the directory's lock is released only once
 * nothing can write to it any more.
 */
public final class BackgroundIo {
  /** The most bytes that a background job flushes with one sync. */
  public static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private static final int DELETION_STEP_BYTES = 8 << 20;
  private static final long SLOT_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Its multiples spread any run of consecutive node ids almost evenly over a window. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** One step of a job. */
  @FunctionalInterface
  public interface Step {
    /** Returns the nanoseconds from its start to that of the next step, or 0 if it was the last. */
    long runStep() throws IOException;
  }

  private final Environment environment;
  private final DataDirectory directory;
  private final EventLoop timerLoop;
  private final Executor workers;
  private final long bytesPerSecond;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private int runningTaskCount;
  private boolean closed;

  /** Creates a runner that limits each job to {@code bytesPerSecond}. */
  public BackgroundIo(
      Environment environment,
      DataDirectory directory,
      EventLoop timerLoop,
      Executor workers,
      long bytesPerSecond) {
    this.environment = environment;
    this.directory = directory;
    this.timerLoop = timerLoop;
    this.workers = workers;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns an executor whose tasks {@link #close} waits for, or discards if not started. */
  public Executor guardExecutor(Executor executor) {
    return task ->
        executor.execute(
            () -> {
              if (beginTask()) {
                try {
                  task.run();
                } finally {
                  endTask();
                }
              }
            });
  }

  public <T> CompletableFuture<T> submitTask(Callable<T> task) {
    return DiskTasks.submitTask(guardExecutor(workers), task);
  }

  /** Repeats {@code step} until it returns 0 or throws. */
  public CompletableFuture<Void> runJob(Step step) {
    return runJob(workers, step);
  }

  /** Like {@link #runJob(Step)}, on {@code executor} instead of the shared workers. */
  public CompletableFuture<Void> runJob(Executor executor, Step step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    submitStep(guardExecutor(executor), step, result);
    return result;
  }

  /**
   * Returns this node's offset in a window of {@code windowNanos}. All nodes store the same log, so
   * a job that it triggers would otherwise slow a majority of the disks at once.
   */
  public long getSlotOffsetNanos(long windowNanos) {
    return (long) ((directory.getIdentity().nodeId() - 1) * GOLDEN_RATIO % 1 * windowNanos);
  }

  /** Completes after {@link #getSlotOffsetNanos}, or soon after {@code isUrgent} holds. */
  public CompletableFuture<Void> waitForSlot(long windowNanos, BooleanSupplier isUrgent) {
    long slotNanos = getNanoTime() + getSlotOffsetNanos(windowNanos);
    return runJob(
        () ->
            isUrgent.getAsBoolean()
                ? 0
                : Math.clamp(slotNanos - getNanoTime(), 0, SLOT_POLL_INTERVAL_NANOS));
  }

  public long getNanoTime() {
    return environment.nanoTime();
  }

  /** Returns the positive interval that the rate limit requires for writing {@code byteCount}. */
  public long getWriteNanos(int byteCount) {
    return Math.max(1, SECONDS.toNanos(byteCount) / bytesPerSecond);
  }

  /** Removes {@code path} from the directory durably, then frees its space in steps. */
  public CompletableFuture<Void> deleteFile(Path path) {
    return submitTask(() -> directory.renameWithSuffix(path, SnapshotFileWriter.TEMPORARY_SUFFIX))
        .thenCompose(renamed -> runJob(() -> shrinkFile(renamed)));
  }

  /** Abandons all jobs. The future completes once no step is running. */
  public CompletableFuture<Void> close() {
    synchronized (this) {
      closed = true;
      runningTaskCount++;
    }
    endTask();
    return termination;
  }

  private void submitStep(Executor executor, Step step, CompletableFuture<Void> result) {
    long startNanos = environment.nanoTime();
    DiskTasks.handleResult(
        DiskTasks.submitTask(executor, step::runStep),
        timerLoop,
        intervalNanos -> {
          if (intervalNanos == 0) {
            result.complete(null);
            return;
          }
          long delayNanos = intervalNanos - (environment.nanoTime() - startNanos);
          timerLoop.schedule(Math.max(0, delayNanos), () -> submitStep(executor, step, result));
        },
        result::completeExceptionally);
  }

  private long shrinkFile(Path path) throws IOException {
    try (DiskFile file = directory.getDisk().openForWriting(path)) {
      if (file.getSize() > DELETION_STEP_BYTES) {
        file.truncate(file.getSize() - DELETION_STEP_BYTES);
        file.sync();
        return getWriteNanos(DELETION_STEP_BYTES / 4);
      }
    }
    directory.getDisk().delete(path);
    return 0;
  }

  private synchronized boolean beginTask() {
    if (!closed) {
      runningTaskCount++;
    }
    return !closed;
  }

  private void endTask() {
    boolean isTerminated;
    synchronized (this) {
      isTerminated = --runningTaskCount == 0 && closed;
    }
    if (isTerminated) {
      termination.complete(null);
    }
  }
}
