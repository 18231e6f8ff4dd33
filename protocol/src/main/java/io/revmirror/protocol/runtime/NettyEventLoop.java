package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** An event loop on one Netty thread. */
final class NettyEventLoop implements EventLoop {
  /** With Netty's default, a task that keeps queueing itself starves sockets and timers for 1 s. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final LoopExecutor executor;

  NettyEventLoop(ThreadFactory threadFactory, boolean isPolling) {
    executor =
        new LoopExecutor(
            threadFactory,
            isPolling
                ? new PollingStrategy(this::hasDueTasks, System::nanoTime)
                : DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy());
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      // The loop has stopped, and the contract is to discard the task.
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    try {
      Future<?> timer = executor.schedule(() -> runTask(task), delayNanos, NANOSECONDS);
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

  /** Netty would hide the exception of a timer in its future, and only log that of a task. */
  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      RuntimeThreadGroup.recordFailure(e);
      LoggerFactory.getLogger(NettyEventLoop.class).error("a task failed", e);
    }
  }

  private boolean hasDueTasks() {
    return executor.hasDueTasks();
  }

  private static final class LoopExecutor extends SingleThreadIoEventLoop {
    LoopExecutor(ThreadFactory threadFactory, SelectStrategy strategy) {
      super(
          null,
          threadFactory,
          NettyTransport.createIoHandlerFactory(strategy),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);
    }

    /** Netty would end the thread, and with it every socket. */
    @Override
    protected void run() {
      while (true) {
        try {
          super.run();
          return;
        } catch (OutOfMemoryError e) {
          RuntimeThreadGroup.recordFailure(e);
        }
      }
    }

    boolean hasDueTasks() {
      return hasTasks() || hasScheduledTasks();
    }
  }
}
