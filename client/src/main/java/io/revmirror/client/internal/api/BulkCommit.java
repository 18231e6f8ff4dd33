package io.revmirror.client.internal.api;

import io.revmirror.client.CommitResult;
import io.revmirror.client.ConflictException;
import io.revmirror.client.RejectedException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive writes of a {@link BulkWriter}. If the store rejects them or they keep conflicting,
 * they are committed as two halves in order, which gets past the commit size limit and isolates an
 * invalid or hot row.
 *
 * <p>Safety: each attempt conflicts if one of its keys changed after a revision that had committed
 * before it was sent. Only a running writer retries, so an abandoned attempt that arrives late
 * never overwrites what a resumed job, or anyone else, wrote in between.
 */
final class BulkCommit {
  /** Stands for the per-row work of the store, so that commits of tiny rows stay short too. */
  private static final int MIN_ROW_BYTES = 210;

  private static final int MAX_ATTEMPTS_BEFORE_SPLIT = 3;

  /** A put or, without a value, a delete. */
  private record RowWrite(byte[] key, byte @Nullable [] value) {}

  private final JobTransactions transactions;
  private final OverloadBackoff backoff;
  private final TransactionOptions options;
  private final AtomicLong jobRevision;
  private final List<RowWrite> writes = new ArrayList<>();
  private CompletableFuture<?> completion = new CompletableFuture<>();
  private long byteCount;

  // Written by one stage of the completion at a time, and read after it.
  private int savedCount;

  /** {@code jobRevision} is the highest revision at which a commit of the job was saved, or 0. */
  BulkCommit(
      JobTransactions transactions,
      OverloadBackoff backoff,
      TransactionOptions options,
      AtomicLong jobRevision) {
    this.transactions = transactions;
    this.backoff = backoff;
    this.options = options;
    this.jobRevision = jobRevision;
  }

  void addWrite(byte[] key, byte @Nullable [] value) {
    writes.add(new RowWrite(key, value));
    byteCount += Math.max(MIN_ROW_BYTES, (long) key.length + (value == null ? 0 : value.length));
  }

  void forEachKey(Consumer<ByteBuffer> action) {
    writes.forEach(write -> action.accept(ByteBuffer.wrap(write.key())));
  }

  List<byte[]> listKeys() {
    return writes.stream().map(RowWrite::key).toList();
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

  private CompletableFuture<@Nullable Void> commitWrites(List<RowWrite> part) {
    return backoff
        .runOperation(() -> startTransaction(part))
        .thenAccept(
            result -> {
              savedCount += result.value();
              jobRevision.accumulateAndGet(result.revision(), Math::max);
            })
        .exceptionallyCompose(failure -> commitHalves(part, failure));
  }

  private CompletableFuture<@Nullable Void> commitHalves(List<RowWrite> part, Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (part.size() == 1
        || !(cause instanceof RejectedException || cause instanceof ConflictException)) {
      return CompletableFuture.failedFuture(failure);
    }
    int middle = part.size() / 2;
    return commitWrites(part.subList(0, middle))
        .thenCompose(_ -> commitWrites(part.subList(middle, part.size())));
  }

  private CompletableFuture<CommitResult<Integer>> startTransaction(List<RowWrite> part) {
    AtomicInteger attemptCount = new AtomicInteger();
    return transactions.startTransaction(
        options,
        transaction ->
            applyWrites(part, (DefaultTransaction) transaction, attemptCount.incrementAndGet()));
  }

  private int applyWrites(List<RowWrite> part, DefaultTransaction transaction, int attemptNumber) {
    if (attemptNumber > MAX_ATTEMPTS_BEFORE_SPLIT && part.size() > 1) {
      throw new ConflictException(
          part.size() + " writes did not commit in " + MAX_ATTEMPTS_BEFORE_SPLIT + " attempts");
    }
    for (RowWrite write : part) {
      if (write.value() == null) {
        transaction.delete(write.key());
      } else {
        transaction.put(write.key(), write.value());
      }
    }
    // The job's own revision saves a store client the round trip that opens a view.
    long knownRevision = attemptNumber == 1 ? jobRevision.get() : 0;
    transaction.validateWrittenKeys(
        knownRevision > 0 ? knownRevision : transaction.getReadRevision());
    return part.size();
  }
}
