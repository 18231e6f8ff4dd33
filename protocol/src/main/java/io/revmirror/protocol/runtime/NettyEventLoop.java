package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** An event loop on one Netty NIO thread. */
final class NettyEventLoop implements EventLoop {
  /** With Netty's default, a task that keeps queueing itself starves sockets and timers for 1 s. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final SingleThreadIoEventLoop executor;

  NettyEventLoop(ThreadFactory threadFactory) {
    executor =
        new SingleThreadIoEventLoop(
            null,
            threadFactory,
            NioIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // The loop has stopped, and the contract is to discard the task.
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    try {
      Future<?> timer = executor.schedule(() -> runTimerTask(task), delayNanos, NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  @Override
  public boolean isInEventLoop() {
    return executor.inEventLoop();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // SystemEnvironment awaits termination.
  public void close() {
    // Netty closes the sockets before it runs queued tasks, so the shutdown is queued behind them.
    execute(() -> executor.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, SECONDS));
  }

  SingleThreadIoEventLoop getExecutor() {
    return executor;
  }

  /** Netty would store the exception in the future of the timer, which nothing reads. */
  private static void runTimerTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(NettyEventLoop.class).error("a scheduled task failed", e);
    }
  }
}
