package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that calls {@code execute} on the application's executor, in order. That call may
 * block until a task has ended, and the task may wait for the event loop or for {@link #close}.
 */
final class TaskSubmitter {
  private static final long CLOSE_TIMEOUT_SECONDS = 1;

  private record Submission(
      Runnable action, BooleanSupplier isObsolete, Consumer<String> onRejected)
      implements Runnable {
    @Override
    public void run() {
      try {
        action.run();
      } catch (Error e) {
        onRejected.accept(e.toString());
      }
    }
  }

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

  /** {@code onRejected} receives the reason if {@code action} throws an error or is discarded. */
  void submitAction(Runnable action, BooleanSupplier isObsolete, Consumer<String> onRejected) {
    pool.execute(new Submission(action, isObsolete, onRejected));
  }

  /** Keeps the queue from growing while the executor blocks. Called at each tick. */
  void discardObsoleteSubmissions() {
    pool.getQueue()
        .removeIf(
            queued -> {
              Submission submission = (Submission) queued;
              boolean isObsolete = submission.isObsolete().getAsBoolean();
              if (isObsolete) {
                submission.onRejected().accept("it did not accept the task in time");
              }
              return isObsolete;
            });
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
