package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The event loop that owns a node's consensus and replicated state. An exception may leave that
 * state half updated, so it stops the node, and no later task runs.
 */
public final class CoreLoop implements EventLoop {
  /** Tasks are bounded to about a millisecond, so a longer one was suspended. */
  private static final long MAX_WORK_NANOS_PER_TASK = MILLISECONDS.toNanos(2);

  private final EventLoop loop;
  private final LongSupplier nanoClock;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isStopped;
  private long workNanos;

  /** Wraps {@code loop}. {@code failureHandler} runs on it and must call {@link #markStopped}. */
  public CoreLoop(EventLoop loop, LongSupplier nanoClock, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.nanoClock = nanoClock;
    this.failureHandler = failureHandler;
  }

  /** Returns the wrapped loop, for sockets and storage. Their callbacks use {@link #runGuarded}. */
  public EventLoop getUnguardedLoop() {
    return loop;
  }

  /** Runs {@code task} inline, unless the node has stopped. The caller must be on the loop. */
  public void runGuarded(Runnable task) {
    if (isStopped) {
      return;
    }
    long startNanos = nanoClock.getAsLong();
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      stopNode(e);
    }
    workNanos += Math.min(nanoClock.getAsLong() - startNanos, MAX_WORK_NANOS_PER_TASK);
  }

  /** Returns the total time that tasks have run. The caller must be on the loop. */
  long getWorkNanos() {
    return workNanos;
  }

  /** Stops the node because of {@code failure}. The caller must be on the loop. */
  public void stopNode(Throwable failure) {
    failureHandler.accept(failure);
  }

  public void markStopped() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> runGuarded(task));
  }

  @Override
  public boolean isInEventLoop() {
    return loop.isInEventLoop();
  }

  @Override
  public void close() {
    loop.close();
  }
}
