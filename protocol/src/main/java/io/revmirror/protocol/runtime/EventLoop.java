package io.revmirror.protocol.runtime;

import java.util.concurrent.Executor;

/**
 * One thread that runs tasks and socket callbacks, none of which may block. All methods are
 * thread-safe. An exception from a task is logged and the loop continues.
 */
public interface EventLoop extends Executor {
  /**
   * Queues {@code task}, and never runs it inline. A task queued by a socket callback runs after
   * the other ready sockets have been read, which makes batching self-clocking. After the loop has
   * stopped, the task is discarded.
   */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once, no sooner than {@code delayNanos} from now. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Returns whether the caller is running on this loop. */
  boolean isInEventLoop();

  /** Guards state that is confined to this loop: throws if the caller runs on another thread. */
  default void checkThread() {
    if (!isInEventLoop()) {
      throw new IllegalStateException(
          "state of an event loop is accessed from " + Thread.currentThread());
    }
  }

  /** Runs the queued tasks, cancels timers, closes the sockets and stops. Does not wait. */
  void close();
}
