package io.revmirror.client.internal.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction, which the application may abandon by a cancellation or a timeout.
 *
 * <p>Safety: sending and abandoning take one lock. So nothing is sent for an abandoned transaction,
 * and whoever abandons it learns of an attempt that may commit.
 */
public final class TransactionFuture<T> extends CompletableFuture<T> {
  private final Object lock = new Object();

  /** The attempt that has committed or still may. */
  private @Nullable TransactionId sentId;

  /** The attempt that a failure has named as unknown. */
  private @Nullable TransactionId unknownId;

  private boolean isAbandoned;

  /** Whether the application has abandoned it, and so is about to complete it. */
  private boolean isAbandonedByCaller;

  /** Succeeds only if the transaction has had no effect. */
  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    synchronized (lock) {
      if (sentId != null) {
        return false;
      }
      isAbandoned = true;
      isAbandonedByCaller = true;
    }
    return super.cancel(mayInterruptIfRunning);
  }

  /** Adds the id of a sent attempt to the exception of {@link #orTimeout}. */
  @Override
  public boolean completeExceptionally(Throwable failure) {
    requireNonNull(failure, "failure");
    synchronized (lock) {
      isAbandoned = true;
      if (sentId != null && failure instanceof TimeoutException) {
        unknownId = sentId;
        failure.addSuppressed(
            new OutcomeUnknownException(ErrorCode.OUTCOME_UNKNOWN, sentId, "its future timed out"));
      }
      isAbandonedByCaller = true;
    }
    return super.completeExceptionally(failure);
  }

  /** Fails the transaction, with an unknown outcome if an attempt may commit. */
  public void abortWith(Throwable cause) {
    TransactionId pendingId;
    synchronized (lock) {
      if (isAbandonedByCaller) {
        return;
      }
      isAbandoned = true;
      pendingId = sentId;
      unknownId = pendingId != null ? pendingId : unknownId;
    }
    super.completeExceptionally(
        pendingId == null || cause instanceof OutcomeUnknownException
            ? cause
            : new OutcomeUnknownException(
                ErrorCode.OUTCOME_UNKNOWN, pendingId, String.valueOf(cause.getLocalizedMessage())));
  }

  /** Returns false if the transaction is abandoned, so that the attempt must not be sent. */
  boolean tryMarkSent(TransactionId transactionId) {
    synchronized (lock) {
      if (isAbandoned || isDone()) {
        return false;
      }
      sentId = transactionId;
      return true;
    }
  }

  /** Records that the request last sent did not commit and never will. */
  void markNotCommitted() {
    synchronized (lock) {
      sentId = null;
    }
  }

  /** Returns whether a failure has named the attempt as unknown, or still may. */
  boolean mayReportUnknown(TransactionId transactionId) {
    synchronized (lock) {
      return transactionId.equals(unknownId) || (transactionId.equals(sentId) && !isDone());
    }
  }
}
