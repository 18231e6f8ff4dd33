package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The thread that calls {@code execute} on the application's executor, in order. That call may
 * block until a task has ended, and the task may wait for the event loop or for {@link #close}.
 */
final class TaskSubmitter implements Executor {
  private static final long CLOSE_TIMEOUT_SECONDS = 1;

  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(),
          this::createThread,
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile @Nullable Thread thread;

  @Override
  public void execute(Runnable submission) {
    pool.execute(submission);
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Waits for the queued submissions, then discards the rest and interrupts a blocked one. */
  void close() {
    pool.shutdown();
    try {
      var _ = pool.awaitTermination(CLOSE_TIMEOUT_SECONDS, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    pool.shutdownNow();
  }

  private Thread createThread(Runnable worker) {
    Thread newThread = Thread.ofPlatform().name("revmirror-submitter").daemon().unstarted(worker);
    thread = newThread;
    return newThread;
  }
}
