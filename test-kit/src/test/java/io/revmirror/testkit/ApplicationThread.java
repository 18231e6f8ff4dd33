package io.revmirror.testkit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import java.lang.reflect.Constructor;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs code that calls the blocking client API, deterministically. It is a virtual thread whose
 * carrier is the simulation's own thread: parking returns to the scheduler, and unparking queues an
 * event. The JDK has no public way to set that carrier, so this needs {@code --add-opens
 * java.base/java.lang=ALL-UNNAMED}.
 */
public final class ApplicationThread {
  private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();
  private static final long LOCK_TIMEOUT_SECONDS = 60;

  private final EventLoop loop;
  private final Thread thread;
  private final BlockingQueue<Runnable> immediateContinuations = new LinkedBlockingQueue<>();
  private volatile boolean running;
  private Throwable failure;

  private ApplicationThread(SimulatedProcess process, Runnable body) {
    loop = process.createEventLoop("application");
    try {
      Thread.Builder builder =
          (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance((Executor) this::submitContinuation);
      thread = builder.uncaughtExceptionHandler((_, error) -> failure = error).unstarted(body);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a virtual thread builder", e);
    }
  }

  /** Starts {@code body}. An exception from it fails the run. */
  public static void start(SimulatedProcess process, Runnable body) {
    new ApplicationThread(process, body).thread.start();
  }

  /** Blocks the calling application thread for a simulated duration. */
  public static void sleepFor(SimulatedProcess process, long durationNanos) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    process.scheduler.schedule(durationNanos, () -> timer.complete(null));
    timer.join();
  }

  private void submitContinuation(Runnable continuation) {
    if (running) {
      immediateContinuations.add(continuation);
    } else {
      loop.execute(() -> runUntilParked(continuation));
    }
  }

  private void runUntilParked(Runnable continuation) {
    running = true;
    continuation.run();
    // Runs on other threads contend for locks inside libraries. That must take no simulated time.
    while (isWaitingForLock()) {
      takeImmediateContinuation().run();
    }
    running = false;
    if (failure != null) {
      throw new AssertionError("an application thread failed: " + failure, failure);
    }
  }

  private boolean isWaitingForLock() {
    return switch (thread.getState()) {
      case TERMINATED -> false;
      case WAITING -> LockSupport.getBlocker(thread) instanceof AbstractOwnableSynchronizer;
      default -> true;
    };
  }

  private Runnable takeImmediateContinuation() {
    try {
      return requireNonNull(
          immediateContinuations.poll(LOCK_TIMEOUT_SECONDS, SECONDS),
          "an application thread is deadlocked");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the simulation was interrupted", e);
    }
  }

  private static Constructor<?> findBuilderConstructor() {
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this JDK cannot set the scheduler of a virtual thread", e);
    }
  }
}
