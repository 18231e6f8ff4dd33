package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The event loop and lifecycle of one client.
 *
 * <p>Connections, commits and the replica belong to the loop. Application threads enter it through
 * {@link #callOnLoop}, which shares a lock with closing: an accepted task runs before the close
 * handlers, and those complete every pending future, so no caller waits on a stopped loop.
 */
public final class ClientContext {
  /** The period of the tick that drives reconnection, probes and deadlines. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private final ClientConfig config;
  private final Environment environment;
  private final boolean ownsEnvironment;
  private final EventLoop loop;
  private final List<Runnable> tickHandlers = new ArrayList<>();
  private final List<Runnable> closeHandlers = new ArrayList<>();
  private final CompletableFuture<@Nullable Void> closeFuture = new CompletableFuture<>();
  private CompletableFuture<?> cleanupFuture = CompletableFuture.allOf();
  private volatile boolean isClosed;

  public ClientContext(ClientConfig config, Environment environment, boolean ownsEnvironment) {
    this.config = config;
    this.environment = environment;
    this.ownsEnvironment = ownsEnvironment;
    this.loop = environment.createEventLoop("revmirror-client");
  }

  /** Registers the handlers of one component, before {@link #start}. */
  public void addComponent(Runnable tickHandler, Runnable closeHandler) {
    tickHandlers.add(tickHandler);
    closeHandlers.addFirst(closeHandler);
  }

  public void start() {
    loop.execute(this::runTick);
  }

  public ClientConfig getConfig() {
    return config;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Throws unless the caller runs on the loop. Loop-confined classes call it at their entry points.
   */
  public void checkLoopThread() {
    loop.checkThread();
  }

  public long getNanoTime() {
    return environment.nanoTime();
  }

  public boolean hasPassed(long deadlineNanos) {
    return getNanoTime() - deadlineNanos >= 0;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /**
   * Passes a future to {@code operation} on the loop, and returns one that completes with it, or
   * fails if the client is closed. They must be distinct: any thread that joins a future may run
   * its callbacks, and those of {@code operation} belong to the loop.
   */
  public synchronized <T extends @Nullable Object> CompletableFuture<T> callOnLoop(
      Consumer<CompletableFuture<T>> operation) {
    if (isClosed) {
      return CompletableFuture.failedFuture(Failures.createClosedFailure());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          CompletableFuture<T> confined = new CompletableFuture<>();
          Futures.forwardOutcome(confined, result);
          operation.accept(confined);
        });
    return result;
  }

  /** Like {@code thenApplyAsync}, except that a failure also leaves the event loop. */
  public <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> continueOnExecutor(
          CompletableFuture<T> future, Function<T, R> continuation) {
    return future.handleAsync((_, _) -> continuation.apply(future.join()), config.executor());
  }

  public CompletableFuture<@Nullable Void> closeAsync() {
    return beginClose().thenRunAsync(this::closeEnvironment, config.executor());
  }

  public void close() {
    beginClose().join();
    closeEnvironment();
  }

  /** Keeps the loop running until {@code cleanup} has ended. Called by a close handler. */
  public void deferCloseUntil(CompletableFuture<?> cleanup) {
    cleanupFuture = CompletableFuture.allOf(cleanupFuture, cleanup);
  }

  private synchronized CompletableFuture<@Nullable Void> beginClose() {
    if (!isClosed) {
      isClosed = true;
      loop.execute(this::closeComponents);
    }
    return closeFuture;
  }

  private void closeComponents() {
    try {
      closeHandlers.forEach(Runnable::run);
    } finally {
      Futures.addCallback(
          cleanupFuture,
          (_, _) -> {
            loop.close();
            closeFuture.complete(null);
          });
    }
  }

  private void closeEnvironment() {
    if (ownsEnvironment) {
      environment.close();
    }
  }

  private void runTick() {
    if (!isClosed) {
      loop.schedule(TICK_NANOS, this::runTick);
      tickHandlers.forEach(Runnable::run);
    }
  }
}
