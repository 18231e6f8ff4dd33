package io.revmirror.client.internal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.RuntimeThreadGroup;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on futures that keep exceptions visible and unwrapped. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Passes the result or the unwrapped failure to {@code callback}, and logs what that throws. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static <T extends @Nullable Object> void addCallback(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> callback) {
    // whenComplete would wrap each failure in a new exception, with a stack trace.
    future.handle(
        (result, failure) -> {
          RuntimeThreadGroup.recordFailure(failure);
          try {
            callback.accept(result, failure == null ? null : unwrapFailure(failure));
          } catch (RuntimeException | Error e) {
            RuntimeThreadGroup.recordFailure(e);
            LOGGER.error("A client callback failed", e);
          }
          return null;
        });
  }

  /** Passes the outcome of a call to {@code onReply} or {@code onFailure}. */
  public static <T> void handleReply(
      CompletableFuture<T> call, Consumer<T> onReply, Consumer<RpcException> onFailure) {
    addCallback(
        call,
        (reply, failure) -> {
          if (failure == null) {
            onReply.accept(requireNonNull(reply));
          } else {
            onFailure.accept(RpcException.from(failure));
          }
        });
  }

  /** Completes {@code target} with the result or the failure of {@code source}. */
  public static <T extends @Nullable Object> void forwardOutcome(
      CompletableFuture<T> source, CompletableFuture<T> target) {
    addCallback(
        source,
        (_, failure) -> {
          if (failure == null) {
            target.complete(source.resultNow());
          } else {
            target.completeExceptionally(failure);
          }
        });
  }

  /** Waits for {@code future}, and throws its failure with the stack trace of the caller. */
  public static <T extends @Nullable Object> T joinFuture(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw rethrowFailure(unwrapFailure(e));
    }
  }

  /**
   * Waits up to {@code timeoutMillis} for {@code future}, despite interrupts, and returns whether
   * it has succeeded. The JDK's thread for {@code orTimeout} would retain the context class loader.
   */
  public static boolean waitForSuccess(CompletableFuture<?> future, long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    boolean isInterrupted = false;
    try {
      while (true) {
        try {
          future.get(deadlineNanos - System.nanoTime(), NANOSECONDS);
          return true;
        } catch (InterruptedException _) {
          isInterrupted = true;
        } catch (ExecutionException | CancellationException | TimeoutException _) {
          return false;
        }
      }
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Throws {@code failure}, a {@link RevmirrorException} with the stack trace of the caller. */
  public static RuntimeException rethrowFailure(Throwable failure) {
    switch (failure) {
      case RevmirrorException exception -> {
        exception.setStackTrace(Thread.currentThread().getStackTrace());
        throw exception;
      }
      case RuntimeException exception -> throw exception;
      case Error error -> throw error;
      default -> throw new CompletionException(failure);
    }
  }

  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
