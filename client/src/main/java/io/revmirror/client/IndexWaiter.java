package io.revmirror.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.protocol.ErrorCode;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/** Polls until an index build has ended. */
final class IndexWaiter {
  private static final long MAX_POLL_INTERVAL_MILLIS = 200;

  /** One tick of the client, which is the resolution of its other timeouts too. */
  private static final long MIN_QUERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  private IndexWaiter() {}

  static long waitForIndex(Client client, String indexName, Duration timeout) {
    long startNanos = System.nanoTime();
    long timeoutNanos = Timeouts.toTimeoutNanos("timeout", timeout);
    long queryDeadlineNanos = startNanos + Math.max(timeoutNanos, MIN_QUERY_TIMEOUT_NANOS);
    UnavailableException failure =
        new UnavailableException(
            ErrorCode.INDEX_NOT_READY,
            "no query of index " + indexName + " was answered within " + timeout);
    Index<byte[]> index = Table.RAW.getIndex(indexName);
    long intervalMillis = 1;
    while (true) {
      try {
        OptionalLong revision = queryIndex(client, index, queryDeadlineNanos);
        if (revision.isPresent()) {
          return revision.getAsLong();
        }
      } catch (UnavailableException e) {
        failure = e;
      }
      long remainingNanos = startNanos + timeoutNanos - System.nanoTime();
      if (remainingNanos <= 0 || Thread.currentThread().isInterrupted()) {
        throw failure;
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS);
      LockSupport.parkNanos(Math.min(MILLISECONDS.toNanos(intervalMillis), remainingNanos));
    }
  }

  /**
   * Returns the revision of a query, or nothing at {@code deadlineNanos}. The query has its own
   * thread, because {@link Client#readFreshAsync} needs the executor, which the caller may block.
   */
  private static OptionalLong queryIndex(Client client, Index<byte[]> index, long deadlineNanos) {
    try {
      return CompletableFuture.supplyAsync(
              () -> OptionalLong.of(client.readFresh(view -> view.count(index)).revision()),
              Thread.ofPlatform().name("revmirror-index-query").daemon()::start)
          // The JDK's thread for completeOnTimeout would retain the context class loader.
          .get(deadlineNanos - System.nanoTime(), NANOSECONDS);
    } catch (TimeoutException _) {
      return OptionalLong.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return OptionalLong.empty();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }
}
