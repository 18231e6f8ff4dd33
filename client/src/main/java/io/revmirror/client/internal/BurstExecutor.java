package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks on as many threads as they need. A burst of short tasks, such as the completions of
 * one batch, shares a few threads, because waking a thread for each costs more than the task does.
 *
 * <p>Invariant: while a task is queued, a thread has been started that has yet to take one. A task
 * that blocks or throws therefore delays no other.
 */
public final class BurstExecutor implements UnboundedExecutor {
  /** An idle thread retains the class loader of a closed client. */
  private static final long IDLE_TIMEOUT_MILLIS = 500;

  private final Executor threads;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean hasSpareThread = new AtomicBoolean();

  private BurstExecutor(Executor threads) {
    this.threads = threads;
  }

  /** Suits many tasks that block. Tasks that compute on every processor delay all others. */
  public static BurstExecutor ofVirtualThreads() {
    return new BurstExecutor(Thread::startVirtualThread);
  }

  /** Suits tasks that may compute for long, because only platform threads are preempted. */
  public static BurstExecutor ofPlatformThreads(String name) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .group(Thread.currentThread().getThreadGroup())
            .name(name + "-", 1)
            .daemon()
            .factory();
    return new BurstExecutor(
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_MILLIS,
            MILLISECONDS,
            new SynchronousQueue<>(),
            factory));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startSpareThread();
  }

  /** Queues {@code task}. The caller restores the invariant with {@link #startSpareThread}. */
  void addTask(Runnable task) {
    tasks.add(task);
  }

  void startSpareThread() {
    if (!tasks.isEmpty() && hasSpareThread.compareAndSet(false, true)) {
      try {
        threads.execute(this::runTasks);
      } catch (RuntimeException | Error e) {
        hasSpareThread.set(false);
        throw e;
      }
    }
  }

  private void runTasks() {
    hasSpareThread.set(false);
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        startSpareThread();
      } finally {
        task.run();
      }
      var _ = Thread.interrupted();
    }
  }
}
