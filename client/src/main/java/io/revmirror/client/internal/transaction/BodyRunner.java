package io.revmirror.client.internal.transaction;

import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.RetryTiming;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the body of one transaction, once for each attempt. */
final class BodyRunner<T extends @Nullable Object> {
  private static final int MAX_EXPIRED_VIEW_RERUNS = 3;

  private final TransactionRunner runner;
  private final Function<TransactionBuffer, T> body;
  private final TransactionOptions options;
  private final RunDeadline deadline;

  /** Whether new views include every commit saved before the call. */
  private boolean isFresh;

  /** See {@link BodyResult#unconfirmedRevision}. The body sets it with its first read. */
  private long unconfirmedRevision;

  private int attemptCount;
  private int expiredViewCount;

  BodyRunner(
      TransactionRunner runner,
      Function<TransactionBuffer, T> body,
      TransactionOptions options,
      RunDeadline deadline) {
    this.runner = runner;
    this.body = body;
    this.options = options;
    this.deadline = deadline;
    isFresh = runner.backend.hasBlockingViews();
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /** Records that new views include every commit saved before the call. */
  void markFresh() {
    isFresh = true;
  }

  BodyResult<T> runBody(long minViewRevision) {
    attemptCount++;
    unconfirmedRevision = 0;
    try (TransactionBuffer buffer = new TransactionBuffer(() -> openView(minViewRevision))) {
      return applyBody(buffer);
    } catch (Throwable failure) {
      if (!(failure instanceof UnavailableException refusal && isViewFailure(refusal))) {
        return new BodyResult.Thrown<>(failure, unconfirmedRevision);
      }
      return refusal.getCode() == ErrorCode.VIEW_EXPIRED
              && ++expiredViewCount <= MAX_EXPIRED_VIEW_RERUNS
          ? new BodyResult.ViewExpired<>(refusal)
          : new BodyResult.Thrown<>(refusal, 0);
    }
  }

  private BodyResult<T> applyBody(TransactionBuffer buffer) {
    long startNanos = runner.context.getNanoTime();
    T value;
    try {
      value = body.apply(buffer);
    } catch (Throwable e) {
      StalenessBound.checkFailedCallback(buffer, e);
      throw e;
    }
    if (buffer.isReadOnly()) {
      long revision = buffer.getRevision();
      buffer.checkStaleness();
      return new BodyResult.ReadOnly<>(value, revision, unconfirmedRevision);
    }
    long submissionNanos = runner.context.getNanoTime();
    long bodyNanos = submissionNanos - startNanos;
    deadline.recordBodyNanos(bodyNanos);
    RetryTiming timing =
        RetryTiming.ofNanos(
            bodyNanos,
            runner.getMedianLatencyNanos(),
            deadline.getRetryDeadlineNanos() - submissionNanos,
            /* acceptsPendingRevision= */ !runner.backend.hasBlockingViews());
    Consumer<TransactionId> action = buffer.getBeforeCommitAction();
    return new BodyResult.Written<>(
        value,
        buffer.buildPayload(timing, options.getReason()),
        action == null ? null : new BeforeCommitAction(action),
        submissionNanos,
        buffer.isValidatedByCommit(),
        unconfirmedRevision);
  }

  /** A fresh view is not asked for its revision, which would cost a remote one a round trip. */
  private SourceView openView(long minViewRevision) {
    SourceView view = runner.backend.openTransactionView(minViewRevision, options.getMinRevision());
    unconfirmedRevision = isFresh ? 0 : view.getRevision();
    return view;
  }

  /** Such a failure reports nothing about the rows or the indexes. */
  private static boolean isViewFailure(UnavailableException refusal) {
    return refusal.getCode() == ErrorCode.STALE || refusal.getCode() == ErrorCode.VIEW_EXPIRED;
  }
}
