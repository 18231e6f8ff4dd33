package io.revmirror.engine.disk;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Runs blocking work on an executor and reports its outcome through a future. */
public final class DiskTasks {
  private DiskTasks() {}

  /** Runs {@code task} once. The future fails with whatever the task throws. */
  public static <T> CompletableFuture<T> submitTask(Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable error) {
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  /**
   * Repeats {@code step} in {@code parallelism} concurrent tasks until it returns false or throws.
   * When the future completes, no step is running.
   */
  public static CompletableFuture<Void> repeatStep(
      Executor executor, int parallelism, Callable<Boolean> step) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    CompletableFuture<?>[] results = new CompletableFuture<?>[parallelism];
    for (int index = 0; index < parallelism; index++) {
      results[index] = new CompletableFuture<>();
      submitStep(executor, step, hasFailed, results[index]);
    }
    return CompletableFuture.allOf(results);
  }

  private static void submitStep(
      Executor executor,
      Callable<Boolean> step,
      AtomicBoolean hasFailed,
      CompletableFuture<?> result) {
    executor.execute(
        () -> {
          try {
            if (!hasFailed.get() && step.call()) {
              submitStep(executor, step, hasFailed, result);
            } else {
              result.complete(null);
            }
          } catch (Throwable error) {
            hasFailed.set(true);
            result.completeExceptionally(error);
          }
        });
  }

  /**
   * Passes the value or the unwrapped error of {@code future} to a new task on {@code executor}.
   * Unlike with a dependent future, an exception from a handler reaches the executor.
   */
  public static <T> void handleResult(
      CompletableFuture<T> future,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (value, error) ->
                executor.execute(
                    () -> {
                      if (error == null) {
                        onSuccess.accept(value);
                      } else {
                        Throwable cause =
                            error instanceof CompletionException ? error.getCause() : null;
                        onFailure.accept(cause == null ? error : cause);
                      }
                    }));
  }
}
