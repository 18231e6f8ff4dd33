package io.revmirror.client;

import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive writes of a {@link BulkWriter}. If the store rejects them, they are committed as two
 * halves in order, which gets past the commit size limit and isolates an invalid row. If it is
 * overloaded, they are sent again with exponential back-off.
 */
final class BulkCommit {
  /** Stands for the per-row work of the store, so that commits of tiny rows stay short too. */
  private static final int MIN_ROW_BYTES = 210;

  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final long MAX_TOTAL_BACKOFF_MILLIS = 60_000;

  /** A put or, without a value, a delete. */
  private record RowWrite(byte[] key, byte @Nullable [] value) {}

  private final Client client;
  private final List<RowWrite> writes = new ArrayList<>();
  private CompletableFuture<?> completion = new CompletableFuture<>();
  private long byteCount;

  // Written by one stage of the completion at a time, and read after it.
  private int savedCount;
  private long revision;
  private long totalBackoffMillis;

  BulkCommit(Client client) {
    this.client = client;
  }

  void addWrite(byte[] key, byte @Nullable [] value) {
    writes.add(new RowWrite(key, value));
    byteCount += Math.max(MIN_ROW_BYTES, (long) key.length + (value == null ? 0 : value.length));
  }

  void forEachKey(Consumer<ByteBuffer> action) {
    writes.forEach(write -> action.accept(ByteBuffer.wrap(write.key())));
  }

  void start() {
    completion = commitWrites(writes);
  }

  boolean isDone() {
    return completion.isDone();
  }

  /** Waits for the end, and returns the failure or null. */
  @Nullable RuntimeException waitForFailure() {
    try {
      Futures.joinFuture(completion);
      return null;
    } catch (RuntimeException e) {
      return e;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  int getSavedCount() {
    return savedCount;
  }

  long getRevision() {
    return revision;
  }

  private CompletableFuture<@Nullable Void> commitWrites(List<RowWrite> part) {
    return client
        .transactAsync(transaction -> applyWrites(part, transaction))
        .thenAccept(
            result -> {
              savedCount += result.value();
              revision = result.revision();
            })
        .exceptionallyCompose(failure -> retryWrites(part, failure));
  }

  private CompletableFuture<@Nullable Void> retryWrites(List<RowWrite> part, Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof UnavailableException refusal
        && refusal.getCode() == ErrorCode.OVERLOADED
        && totalBackoffMillis < MAX_TOTAL_BACKOFF_MILLIS) {
      long delayMillis = Math.clamp(totalBackoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
      totalBackoffMillis += delayMillis;
      Executor delayed = CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
      return CompletableFuture.completedFuture(part).thenComposeAsync(this::commitWrites, delayed);
    }
    if (part.size() == 1 || !(cause instanceof RejectedException)) {
      return CompletableFuture.failedFuture(failure);
    }
    int middle = part.size() / 2;
    return commitWrites(part.subList(0, middle))
        .thenCompose(_ -> commitWrites(part.subList(middle, part.size())));
  }

  private static int applyWrites(List<RowWrite> part, Transaction transaction) {
    for (RowWrite write : part) {
      if (write.value() == null) {
        transaction.delete(write.key());
      } else {
        transaction.put(write.key(), write.value());
      }
    }
    return part.size();
  }
}
