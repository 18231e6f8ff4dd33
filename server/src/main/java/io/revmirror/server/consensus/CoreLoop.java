package io.revmirror.server.consensus;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.function.Consumer;

/**
 * The event loop that owns a node's consensus and replicated state. An exception may leave that
 * state half updated, so it stops the node, and no later task runs.
 */
public final class CoreLoop implements EventLoop {
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isStopped;

  /** Wraps {@code loop}. {@code failureHandler} runs on it and must call {@link #markStopped}. */
  public CoreLoop(EventLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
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
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      stopNode(e);
    }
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
