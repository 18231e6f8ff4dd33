package io.revmirror.protocol.runtime;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task, which may block, on a daemon thread. Unlike a scheduled executor, it allocates
 * nothing between runs, and so outlives an exhausted heap.
 */
public final class PeriodicThread implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicThread.class);

  private final Thread thread;
  private volatile boolean isClosed;

  public PeriodicThread(String name, long intervalNanos, Runnable task) {
    thread = Thread.ofPlatform().name(name).daemon().start(() -> repeatTask(intervalNanos, task));
  }

  /** Also waits for the thread to end, unless it is called from the task. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      if (!thread.equals(Thread.currentThread()) && !thread.join(CLOSE_TIMEOUT)) {
        LOGGER.warn("{} is still running {} after close", thread.getName(), CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void repeatTask(long intervalNanos, Runnable task) {
    // Logging allocates, so it happens inside the next try block.
    Throwable unloggedFailure = null;
    while (!isClosed) {
      try {
        LockSupport.parkNanos(intervalNanos);
        if (unloggedFailure != null) {
          Throwable failure = unloggedFailure;
          unloggedFailure = null;
          LOGGER.warn("A periodic task failed and is repeated: {}", failure.toString());
        }
        if (!isClosed) {
          task.run();
        }
      } catch (Throwable e) {
        unloggedFailure = e;
      }
    }
  }
}
