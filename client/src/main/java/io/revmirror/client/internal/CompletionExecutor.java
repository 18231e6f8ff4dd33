package io.revmirror.client.internal;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Completes futures without the application's executor. It prefers a pool of platform threads,
 * because the application may occupy every carrier of virtual threads. Dependent stages may block
 * that whole pool, so a task that finds no free thread is also offered to a virtual thread.
 */
final class CompletionExecutor implements UnboundedExecutor {
  private final Executor pool;
  private final int threadCount;
  private final Executor overflowExecutor = BurstExecutor.ofVirtualThreads();
  private final AtomicInteger poolTaskCount = new AtomicInteger();

  CompletionExecutor(Executor pool, int threadCount) {
    this.pool = pool;
    this.threadCount = threadCount;
  }

  @Override
  public void execute(Runnable task) {
    AtomicReference<@Nullable Runnable> unclaimedTask = new AtomicReference<>(task);
    poolTaskCount.incrementAndGet();
    pool.execute(
        () -> {
          try {
            claimAndRunTask(unclaimedTask);
          } finally {
            poolTaskCount.decrementAndGet();
          }
        });
    // Read after queuing, so that the count includes every task that is ahead of this one.
    if (poolTaskCount.get() > threadCount) {
      overflowExecutor.execute(() -> claimAndRunTask(unclaimedTask));
    }
  }

  private static void claimAndRunTask(AtomicReference<@Nullable Runnable> unclaimedTask) {
    Runnable task = unclaimedTask.getAndSet(null);
    if (task != null) {
      task.run();
    }
  }
}
