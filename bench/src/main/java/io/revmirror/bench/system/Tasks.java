package io.revmirror.bench.system;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs tasks in parallel and stops at the first failure. */
public final class Tasks {
  public static final String THREAD_NAME_PREFIX = "bench-";

  /** A task without a result. */
  @FunctionalInterface
  public interface Task {
    void run() throws Exception;
  }

  /** An action on one item. */
  @FunctionalInterface
  public interface ItemTask<T> {
    void run(T item) throws Exception;
  }

  private Tasks() {}

  /** Runs each of {@code tasks} on its own platform thread and waits for all. */
  public static void runAll(List<Task> tasks) throws InterruptedException {
    runForEach(tasks, tasks.size(), Task::run);
  }

  /**
   * Applies {@code task} to {@code items} on {@code threadCount} platform threads.
   *
   * @throws CompletionException with the first failure; the other tasks are interrupted
   */
  public static <T> void runForEach(List<T> items, int threadCount, ItemTask<T> task)
      throws InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(THREAD_NAME_PREFIX, 0).daemon().factory());
    try {
      ExecutorCompletionService<T> completions = new ExecutorCompletionService<>(executor);
      for (T item : items) {
        var _ =
            completions.submit(
                () -> {
                  task.run(item);
                  return item;
                });
      }
      for (int remainingCount = items.size(); remainingCount > 0; remainingCount--) {
        completions.take().get();
      }
    } catch (ExecutionException failure) {
      throw new CompletionException(unwrapFailure(failure));
    } finally {
      executor.shutdownNow();
    }
  }

  /** Removes the wrappers that futures put around {@code failure}. */
  public static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }
}
