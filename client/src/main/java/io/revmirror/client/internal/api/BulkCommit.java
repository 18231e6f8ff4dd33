package io.revmirror.client.internal.api;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.CommitResult;
import io.revmirror.client.ConflictException;
import io.revmirror.client.RejectedException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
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
 *
 * <p>Liveness: the writer waits only for a transaction or a delay, whose futures have deadlines. A
 * dependent stage has none, and an {@link OutOfMemoryError} can leave it incomplete.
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
  private final JobGuards guards;
  private final AtomicLong jobRevision;
  private final BooleanSupplier isAbandoned;
  private final long firstWriteIndex;
  private final List<RowWrite> writes = new ArrayList<>();
  private long byteCount;

  // The remaining fields are guarded by this.
  private final Deque<List<RowWrite>> unsavedParts = new ArrayDeque<>();
  private OverloadBackoff.RetrySchedule retries;

  /** The transaction of the first unsaved part, or the delay before it. Null after the end. */
  private @Nullable CompletableFuture<?> currentStep;

  private @Nullable Throwable failure;
  private int savedCount;

  /** {@code jobRevision} is the highest revision at which a commit of the job was saved, or 0. */
  BulkCommit(
      JobTransactions transactions,
      OverloadBackoff backoff,
      TransactionOptions options,
      JobGuards guards,
      AtomicLong jobRevision,
      BooleanSupplier isAbandoned,
      long firstWriteIndex) {
    this.guards = guards;
    this.firstWriteIndex = firstWriteIndex;
    this.transactions = transactions;
    this.backoff = backoff;
    this.options = options;
    this.jobRevision = jobRevision;
    this.isAbandoned = isAbandoned;
    this.retries = backoff.createSchedule();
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

  synchronized void start() {
    unsavedParts.add(writes);
    setCurrentStep(startTransaction(writes));
  }

  synchronized boolean isDone() {
    return currentStep == null;
  }

  /** Waits for the end, and returns the failure or null. */
  @Nullable Throwable waitForFailure() {
    for (CompletableFuture<?> step = advanceStep(); step != null; step = advanceStep()) {
      try {
        step.join();
      } catch (CompletionException _) {
        // advanceStep reads the failure from the step.
      }
    }
    synchronized (this) {
      return failure;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  synchronized BulkWriter.WriteRange getSavedRange() {
    return new BulkWriter.WriteRange(firstWriteIndex, firstWriteIndex + savedCount);
  }

  private void setCurrentStep(CompletableFuture<?> step) {
    currentStep = step;
    Futures.addCallback(
        step,
        (_, _) -> {
          var _ = advanceStep();
        });
  }

  /** Replaces {@code currentStep} if it is done, and returns its new value. */
  private synchronized @Nullable CompletableFuture<?> advanceStep() {
    CompletableFuture<?> step = currentStep;
    if (step != null && step.isDone()) {
      currentStep = null;
      try {
        if (step.isCompletedExceptionally()) {
          onStepFailed(step.exceptionNow());
        } else {
          onStepSucceeded(step.resultNow());
        }
      } catch (RuntimeException | Error e) {
        // If the next step has started, only its callback is missing, and it decides the outcome.
        failure = currentStep == null ? e : null;
      }
    }
    return currentStep;
  }

  private void onStepSucceeded(@Nullable Object result) {
    if (result instanceof CommitResult<?> commit) {
      savedCount += unsavedParts.removeFirst().size();
      jobRevision.accumulateAndGet(commit.revision(), Math::max);
      retries = backoff.createSchedule();
    }
    startNextPart();
  }

  private void onStepFailed(Throwable cause) {
    if (retries.allowsRetry(cause) && !isAbandoned.getAsBoolean()) {
      setCurrentStep(retries.startDelay());
    } else if (unsavedParts.getFirst().size() > 1 && dependsOnWrites(cause)) {
      List<RowWrite> part = unsavedParts.removeFirst();
      int middle = part.size() / 2;
      unsavedParts.addFirst(part.subList(middle, part.size()));
      unsavedParts.addFirst(part.subList(0, middle));
      retries = backoff.createSchedule();
      startNextPart();
    } else {
      failure = cause;
    }
  }

  private static boolean dependsOnWrites(Throwable cause) {
    return cause instanceof RejectedException rejection
        ? rejection.getCode() != ErrorCode.GUARD_FAILED
        : cause instanceof ConflictException;
  }

  private void startNextPart() {
    if (!unsavedParts.isEmpty()) {
      setCurrentStep(startTransaction(unsavedParts.getFirst()));
    }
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
    guards.addTo(transaction);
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
    // Checked last, so that the revision precedes every write that follows the abandonment.
    if (isAbandoned.getAsBoolean()) {
      throw new IllegalStateException("the bulk writer has failed");
    }
    return part.size();
  }
}
