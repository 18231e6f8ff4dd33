package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.CommitResult;
import io.revmirror.client.ConflictException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.commit.AttemptResult;
import io.revmirror.client.internal.commit.CommitSubmission;
import io.revmirror.client.internal.commit.TransactionFuture;
import io.revmirror.client.internal.commit.TransactionSlots;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.client.internal.trace.TraceRecorder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code transact}: runs the body until an attempt commits or the deadline passes.
 *
 * <p>Steps alternate between {@code executor}, which runs application code and completes the
 * result, and the event loop. Only one step runs at a time, and each hand-off orders their memory
 * accesses.
 *
 * <p>Safety (P11): the leader validates the read set before it commits or rejects the writes. Any
 * other outcome, and one of a body that has observed more than its read set, is reported only if
 * its view includes every commit saved before the call; otherwise the body runs again on such a
 * view.
 */
final class TransactionRun<T extends @Nullable Object> {
  private static final int MAX_EXPIRED_VIEW_RERUNS = 3;

  private final TransactionRunner runner;
  private final Function<TransactionBuffer, T> body;
  private final Executor executor;
  private final boolean isBlocking;
  private final long startNanos;
  private final long deadlineNanos;
  private final long minRevision;
  private final String reason;
  private final TraceRecorder trace;
  private final TransactionSlots slots;
  private final TransactionFuture<CommitResult<T>> result = new TransactionFuture<>();
  private final AtomicBoolean isCounted = new AtomicBoolean();

  /** Completes the result, once the outcome is known. */
  private volatile @Nullable Runnable finalStep;

  /** Whether new views include every commit saved before the call. */
  private boolean isFresh;

  /** The revision of this attempt's view, or 0 if it has none or a fresh one. */
  private long unconfirmedRevision;

  /** Whether the {@code beforeCommit} action of this attempt has thrown. */
  private volatile boolean hasActionFailed;

  private volatile boolean isDeadlineEnforced;
  private int attemptCount;
  private int expiredViewCount;
  private long bodyNanos;
  private long submissionNanos;
  private long grantToken = Conflict.NO_GRANT;

  /** {@code stepExecutor} is a {@link CallerExecutor} for a blocking call. */
  TransactionRun(
      TransactionRunner runner,
      TransactionOptions options,
      Function<TransactionBuffer, T> body,
      Executor stepExecutor) {
    this.runner = runner;
    this.body = body;
    isBlocking = stepExecutor instanceof CallerExecutor;
    isFresh = runner.backend.hasBlockingViews();
    executor =
        isBlocking
            ? stepExecutor
            : step ->
                runner.context.dispatchTask(stepExecutor, step, result::isDone, this::abortRun);
    startNanos = runner.context.getNanoTime();
    trace = runner.backend.beginTrace(startNanos);
    deadlineNanos =
        startNanos
            + options
                .getTimeout()
                .map(Duration::toNanos)
                .orElse(runner.context.getConfig().commitTimeoutNanos());
    minRevision = options.getMinRevision();
    reason = options.getReason();
    slots = runner.sender.requestSlots(deadlineNanos - startNanos);
  }

  CompletableFuture<CommitResult<T>> start(boolean mayRunInline) {
    long floor = Math.max(minRevision, runner.backend.getRevisionFloor());
    try {
      if (mayRunInline
          && slots.getAdmission().state() == Future.State.SUCCESS
          && !runner.backend.isBehind(floor)) {
        runAttempt(floor);
      } else {
        waitForAdmission();
      }
      enforceDeadline();
    } catch (Error e) {
      // Only the result can name an attempt that has been sent, and it ends by its deadline.
      // That path allocates nothing, since the heap may still be full.
      if (result.cancel(false)) {
        slots.releaseSlots();
        throw e;
      }
    }
    return result;
  }

  /** Two threads may both register the deadline, since an abort can be repeated. */
  private void enforceDeadline() {
    if (!isDeadlineEnforced && !result.isDone()) {
      runner.context.enforceDeadline(
          result,
          deadlineNanos,
          isBlocking ? cause -> executor.execute(() -> abortRun(cause)) : this::abortRun);
      isDeadlineEnforced = true;
    }
  }

  private void waitForAdmission() {
    trace.beginStage(TraceStage.ADMISSION_WAIT);
    Futures.addCallback(
        slots.getAdmission(),
        (_, refusal) -> {
          if (refusal == null) {
            scheduleAttempt();
          } else {
            scheduleFailure(refusal);
          }
        });
  }

  private void scheduleAttempt() {
    long floor = Math.max(minRevision, runner.backend.getRevisionFloor());
    trace.beginStage(TraceStage.CALLER_WAKE_UP);
    runAfter(limitToDeadline(runner.backend.waitForRevision(floor)), () -> runAttempt(floor));
  }

  private CompletableFuture<?> limitToDeadline(CompletableFuture<?> readable) {
    ClientContext context = runner.context;

    long remainingNanos = Math.max(0, deadlineNanos - context.getNanoTime());
    if (readable.isDone() || remainingNanos >= context.getConfig().readTimeoutNanos()) {
      return readable;
    }
    return CompletableFuture.anyOf(
        readable,
        context.<@Nullable Void>callOnLoop(
            timeout -> context.getLoop().schedule(remainingNanos, () -> timeout.complete(null))));
  }

  private void runAttempt(long minViewRevision) {
    if (result.isDone()) {
      failTransaction(Failures.fromCode(ErrorCode.CLOSED, "the transaction was abandoned"));
      return;
    }
    try {
      runner.backend.requireUnambiguous(minRevision);
      runner.backend.requireNotLost(minViewRevision);
    } catch (RevmirrorException e) {
      failTransaction(e);
      return;
    }
    attemptCount++;
    trace.beginBody();
    unconfirmedRevision = 0;
    hasActionFailed = false;
    Runnable nextStep;
    boolean needsFreshView;
    try (TransactionBuffer buffer = new TransactionBuffer(() -> openView(minViewRevision))) {
      nextStep = runBody(buffer);
      needsFreshView = !buffer.isValidatedByCommit();
    } catch (Throwable failure) {
      nextStep = () -> onBodyFailed(failure);
      needsFreshView = !isViewFailure(failure);
    }
    if (needsFreshView && unconfirmedRevision != 0) {
      confirmView(nextStep);
    } else {
      nextStep.run();
    }
  }

  /** Such a failure reports nothing about the rows or the indexes. */
  private static boolean isViewFailure(Throwable failure) {
    return failure instanceof UnavailableException refusal
        && (refusal.getCode() == ErrorCode.STALE || refusal.getCode() == ErrorCode.VIEW_EXPIRED);
  }

  private SourceView openView(long minViewRevision) {
    SourceView view = runner.backend.openView(minViewRevision);
    unconfirmedRevision = isFresh ? 0 : view.getRevision();
    return view;
  }

  /** Runs {@code nextStep} if the store is still at the view's revision, and else the body. */
  private void confirmView(Runnable nextStep) {
    slots.releaseSlots();
    trace.beginStage(TraceStage.NETWORK);
    CompletableFuture<?> freshness = runner.backend.waitUntilFresh();
    Futures.addCallback(
        limitToDeadline(freshness),
        (_, failure) -> {
          isFresh = failure == null && freshness.state() == Future.State.SUCCESS;
          if (!isFresh) {
            scheduleFailure(
                failure != null
                    ? failure
                    : Failures.fromCode(
                        ErrorCode.TIMEOUT,
                        "the store did not confirm its revision within the commit timeout"));
          } else if (runner.backend.isBehind(unconfirmedRevision + 1)) {
            executor.execute(nextStep);
          } else {
            scheduleAttempt();
          }
        });
  }

  /** Returns the step that follows once the view is closed. */
  private Runnable runBody(TransactionBuffer buffer) {
    long bodyStartNanos = runner.context.getNanoTime();
    T value;
    try {
      value = body.apply(buffer);
    } catch (Throwable e) {
      StalenessBound.checkFailedCallback(buffer, e);
      throw e;
    }
    if (buffer.isReadOnly()) {
      long revision = buffer.getRevision();
      // A store client may have learned of a vouch only while it opened the view.
      runner.backend.requireUnambiguous(minRevision);
      buffer.checkStaleness();
      return () -> {
        slots.releaseSlots();
        trace.endTransaction(0);
        result.complete(new CommitResult<>(value, revision, TransactionId.NONE, attemptCount));
      };
    }
    runner.backend.requireUnambiguous(minRevision);
    submissionNanos = runner.context.getNanoTime();
    bodyNanos = submissionNanos - bodyStartNanos;
    RetryTiming timing =
        RetryTiming.ofNanos(
            bodyNanos,
            runner.getMedianLatencyNanos(),
            getRetryDeadlineNanos() - submissionNanos,
            /* acceptsPendingRevision= */ !runner.backend.hasBlockingViews());
    Consumer<TransactionId> action = buffer.getBeforeCommitAction();
    CommitSubmission submission =
        new CommitSubmission(
            buffer.buildPayload(timing, reason),
            grantToken,
            deadlineNanos,
            slots,
            result,
            () -> runner.backend.requireUnambiguous(minRevision),
            action == null
                ? null
                : id -> CompletableFuture.runAsync(() -> runAction(action, id), executor));
    return () -> submitAttempt(value, submission);
  }

  private void runAction(Consumer<TransactionId> action, TransactionId transactionId) {
    try {
      action.accept(transactionId);
    } catch (Throwable e) {
      hasActionFailed = true;
      throw e;
    }
  }

  private void submitAttempt(T value, CommitSubmission submission) {
    if (slots.tryMarkSent(submission.payload())) {
      enforceDeadline();
      trace.beginAttempt();
      Futures.addCallback(
          runner.sender.submitAttempt(submission),
          (outcome, failure) -> onAttemptEnded(value, outcome, failure));
    } else {
      waitForAdmission();
    }
  }

  private void onBodyFailed(Throwable failure) {
    if (failure instanceof UnavailableException unavailable
        && unavailable.getCode() == ErrorCode.VIEW_EXPIRED
        && ++expiredViewCount <= MAX_EXPIRED_VIEW_RERUNS) {
      rerunUnlessExpired(() -> unavailable);
    } else {
      failTransaction(failure);
    }
  }

  private void onAttemptEnded(
      T value, @Nullable AttemptResult outcome, @Nullable Throwable failure) {
    if (!(outcome instanceof AttemptResult.Saved)) {
      slots.releaseSlots();
    }
    switch (outcome) {
      case null -> onAttemptFailed(requireNonNull(failure));
      case AttemptResult.Saved saved -> {
        finalStep =
            () -> {
              runner.backend.raiseRevisionFloor(saved.revision());
              completeTransaction(value, saved);
            };

        runAfter(
            runner
                .makeVisible(saved.revision(), saved.transactionId().sessionId())
                .thenRun(
                    () -> {
                      slots.releaseSlots();
                      trace.endAttempt(saved.transactionId(), null);
                    }),
            () -> {
              trace.endTransaction(saved.revision());
              completeTransaction(value, saved);
            });
      }
      case AttemptResult.Aborted aborted -> {
        trace.endAttempt(TransactionId.NONE, null); // No node has its stages.
        rerunUnlessExpired(aborted::cause);
      }
      case AttemptResult.Conflicted(TransactionId transactionId, Conflict conflict) -> {
        trace.endAttempt(transactionId, conflict);
        runner.conflictCount.increment();
        grantToken = conflict.grantToken();
        // There is no back-off, because the leader paces contending clients by delaying its
        // replies.
        Futures.addCallback(
            limitToDeadline(runner.backend.waitForPendingRevision(conflict.revision())),
            (_, _) -> rerunUnlessExpired(() -> createConflictFailure(conflict)));
      }
    }
  }

  private void onAttemptFailed(Throwable failure) {
    if (hasActionFailed && unconfirmedRevision != 0) {
      // Nothing is sent until the action has succeeded, so the body may run again.
      trace.endAttempt(TransactionId.NONE, null);
      confirmView(() -> failTransaction(failure));
    } else {
      scheduleFailure(failure);
    }
  }

  /** No attempt is sent in the last tenth of the timeout, where it would likely end as unknown. */
  private long getRetryDeadlineNanos() {
    return deadlineNanos - (deadlineNanos - startNanos) / 10 - bodyNanos;
  }

  private void rerunUnlessExpired(Supplier<RevmirrorException> failure) {
    if (runner.context.hasPassed(getRetryDeadlineNanos())) {
      scheduleFailure(failure.get());
    } else {
      scheduleAttempt();
    }
  }

  private void runAfter(CompletableFuture<?> prerequisite, Runnable step) {
    Futures.addCallback(prerequisite, (_, _) -> executor.execute(step));
  }

  private void completeTransaction(T value, AttemptResult.Saved saved) {
    if (!isCounted.getAndSet(true)) {
      runner.commitCount.increment();
      long nowNanos = runner.context.getNanoTime();
      runner.totalCommitNanos.add(nowNanos - startNanos);
      if (!slots.isLarge()) {
        runner.recordLatency(nowNanos - submissionNanos);
      }
    }
    result.complete(
        new CommitResult<>(
            value,
            saved.revision(),
            saved.transactionId(),
            attemptCount,
            saved.deletedCount() < 0 ? OptionalInt.empty() : OptionalInt.of(saved.deletedCount())));
  }

  private void scheduleFailure(Throwable failure) {
    Runnable step = () -> failTransaction(failure);
    finalStep = step;
    executor.execute(step);
  }

  /** Ends the call without waiting for its next step, which may run concurrently. */
  private void abortRun(RevmirrorException cause) {
    Runnable step = finalStep;
    if (step == null) {
      failTransaction(cause);
    } else {
      step.run();
    }
  }

  private void failTransaction(Throwable failure) {
    slots.releaseSlots();
    if (failure instanceof RevmirrorException cause && !isCounted.getAndSet(true)) {
      trace.failTransaction(cause);
      runner.failureCount.increment();
    }
    result.abortWith(failure);
  }

  private ConflictException createConflictFailure(Conflict conflict) {
    return new ConflictException(
        "the transaction still conflicts after %d attempts: %s changed at revision %d"
            .formatted(attemptCount, conflict.describeKey(), conflict.revision()));
  }
}
