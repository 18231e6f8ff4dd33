package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.CommitResult;
import io.revmirror.client.ConflictException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.commit.AttemptResult;
import io.revmirror.client.internal.commit.CommitSubmission;
import io.revmirror.client.internal.commit.TransactionFuture;
import io.revmirror.client.internal.commit.TransactionSlots;
import io.revmirror.client.internal.trace.TraceRecorder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.trace.TraceStage;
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
 * {@link RunState} lists its states.
 *
 * <p>Steps alternate between {@code executor}, which runs application code and completes the
 * result, and the event loop. Only one step runs at a time, and each hand-off orders their memory
 * accesses. Only steps change the state. An abort, which may run beside a step, completes the
 * result from the state that it finds, and the steps then end at the next body or request.
 *
 * <p>Safety (P11): the leader validates the read set before it commits or rejects the writes. Any
 * other outcome, and one of a body that has observed more than its read set, is reported only if
 * its view includes every commit saved before the call; otherwise the body runs again on such a
 * view.
 */
final class TransactionRun<T extends @Nullable Object> {
  private final TransactionRunner runner;
  private final BodyRunner<T> bodyRunner;
  private final Executor executor;
  private final Consumer<RevmirrorException> deadlineAbort;
  private final RunDeadline deadline;
  private final long minRevision;
  private final TraceRecorder trace;
  private final TransactionSlots slots;
  private final TransactionFuture<CommitResult<T>> result = new TransactionFuture<>();

  /** Whether the runner's statistics include this call, which a step and an abort may both end. */
  private final AtomicBoolean isCounted = new AtomicBoolean();

  private volatile RunState<T> state = new RunState.Created<>();

  /** The token of the last conflict, which every later attempt presents to the leader. */
  private long grantToken = Conflict.NO_GRANT;

  /** {@code stepExecutor} is a {@link CallerExecutor} for a blocking call. */
  TransactionRun(
      TransactionRunner runner,
      TransactionOptions options,
      Function<TransactionBuffer, T> body,
      Executor stepExecutor) {
    this.runner = runner;
    if (stepExecutor instanceof CallerExecutor) {
      executor = stepExecutor;
      deadlineAbort = cause -> stepExecutor.execute(() -> abortRun(cause));
    } else {
      executor =
          step -> runner.context.dispatchTask(stepExecutor, step, result::isDone, this::abortRun);
      deadlineAbort = this::abortRun;
    }
    deadline = new RunDeadline(runner.context, options);
    bodyRunner = new BodyRunner<>(runner, body, options, deadline);
    trace = runner.backend.beginTrace(deadline.startNanos);
    minRevision = options.getMinRevision();
    slots = runner.sender.requestSlots(deadline.getTimeoutNanos());
  }

  CompletableFuture<CommitResult<T>> start(boolean mayRunInline) {
    long minViewRevision = getMinViewRevision();
    try {
      if (mayRunInline
          && slots.getAdmission().state() == Future.State.SUCCESS
          && !runner.backend.isBehind(minViewRevision)) {
        runBody(minViewRevision);
      } else {
        awaitAdmission();
      }
      deadline.enforceOn(result, deadlineAbort);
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

  /** Precedes every hand-off, after which another thread may run the next step. */
  private <S extends RunState<T>> S enterState(S next) {
    RunState<T> current = state;
    state = current.transitionTo(next);
    return next;
  }

  private long getMinViewRevision() {
    return Math.max(minRevision, runner.backend.getMinReadRevision());
  }

  private void awaitAdmission() {
    enterState(new RunState.AwaitingAdmission<>());
    trace.beginStage(TraceStage.ADMISSION_WAIT);
    Futures.addCallback(
        slots.getAdmission(),
        (_, refusal) -> {
          if (refusal == null) {
            awaitRevision();
          } else {
            scheduleFailure(refusal);
          }
        });
  }

  private void awaitRevision() {
    enterState(new RunState.AwaitingRevision<>());
    long minViewRevision = getMinViewRevision();
    trace.beginStage(TraceStage.CALLER_WAKE_UP);
    runAfter(
        deadline.limitWait(runner.backend.waitForRevision(minViewRevision)),
        () -> runBody(minViewRevision));
  }

  private void runBody(long minViewRevision) {
    enterState(new RunState.RunningBody<>());
    if (result.isDone()) {
      failRun(Failures.fromCode(ErrorCode.CLOSED, "the transaction was abandoned"));
      return;
    }
    trace.beginBody();
    BodyResult<T> bodyResult = bodyRunner.runBody(minViewRevision);
    if (bodyResult.needsConfirmation()) {
      confirmView(bodyResult);
    } else {
      useBodyResult(bodyResult);
    }
  }

  /** Uses {@code bodyResult} if the store is still at its revision, and else reruns the body. */
  private void confirmView(BodyResult<T> bodyResult) {
    RunState.ConfirmingView<T> confirming = enterState(new RunState.ConfirmingView<>(bodyResult));
    slots.releaseSlots();
    trace.beginStage(TraceStage.NETWORK);
    CompletableFuture<?> freshness = runner.backend.waitUntilFresh();
    Futures.addCallback(
        deadline.limitWait(freshness),
        (_, failure) -> {
          if (failure != null) {
            scheduleFailure(failure);
          } else if (freshness.state() != Future.State.SUCCESS) {
            scheduleFailure(
                Failures.fromCode(
                    ErrorCode.TIMEOUT,
                    "the store did not confirm its revision within the commit timeout"));
          } else {
            onStoreConfirmed(confirming);
          }
        });
  }

  private void onStoreConfirmed(RunState.ConfirmingView<T> confirming) {
    bodyRunner.markFresh();
    if (runner.backend.isBehind(confirming.bodyResult().unconfirmedRevision() + 1)) {
      executor.execute(() -> useBodyResult(confirming.bodyResult()));
    } else {
      awaitRevision();
    }
  }

  private void useBodyResult(BodyResult<T> bodyResult) {
    switch (bodyResult) {
      case BodyResult.ReadOnly<T> read -> {
        enterState(new RunState.Read<>());
        slots.releaseSlots();
        trace.endTransaction(0);
        result.complete(
            new CommitResult<>(
                read.value(), read.revision(), TransactionId.NONE, bodyRunner.getAttemptCount()));
      }
      case BodyResult.Written<T> written -> {
        if (slots.tryMarkSent(written.payload())) {
          submitAttempt(written);
        } else {
          awaitAdmission();
        }
      }
      case BodyResult.ViewExpired<T> expired -> rerunUnlessExpired(expired::cause, 0);
      case BodyResult.Thrown<T> thrown -> failRun(thrown.cause());
    }
  }

  private void submitAttempt(BodyResult.Written<T> attempt) {
    RunState.Committing<T> committing = enterState(new RunState.Committing<>(attempt));
    BeforeCommitAction action = attempt.action();
    CommitSubmission submission =
        new CommitSubmission(
            attempt.payload(),
            grantToken,
            deadline.deadlineNanos,
            slots,
            result,
            () -> runner.backend.requireKeptRevision(minRevision),
            action == null ? null : id -> action.runAsync(id, executor));
    deadline.enforceOn(result, deadlineAbort);
    trace.beginAttempt();
    Futures.addCallback(
        runner.sender.submitAttempt(submission),
        (outcome, failure) -> onAttemptEnded(committing, outcome, failure));
  }

  private void onAttemptEnded(
      RunState.Committing<T> committing,
      @Nullable AttemptResult outcome,
      @Nullable Throwable failure) {
    if (!(outcome instanceof AttemptResult.Saved)) {
      slots.releaseSlots();
    }
    switch (outcome) {
      case null -> onAttemptFailed(committing.attempt(), requireNonNull(failure));
      case AttemptResult.Saved saved -> awaitVisibility(committing.attempt(), saved);
      case AttemptResult.Aborted aborted -> {
        trace.endAttempt(TransactionId.NONE, null); // No node has its stages.
        rerunUnlessExpired(aborted::cause, 0);
      }
      case AttemptResult.Conflicted conflicted -> {
        trace.endAttempt(conflicted.transactionId(), conflicted.conflict());
        awaitConflictRevision(conflicted.conflict(), conflicted.appliedRevision());
      }
      case AttemptResult.Rejected rejected ->
          scheduleFailure(rejected.cause(), rejected.appliedRevision());
    }
  }

  private void onAttemptFailed(BodyResult.Written<T> attempt, Throwable failure) {
    BeforeCommitAction action = attempt.action();
    if (action != null && action.hasFailed() && attempt.unconfirmedRevision() != 0) {
      // Nothing is sent until the action has succeeded, so the body may run again.
      trace.endAttempt(TransactionId.NONE, null);
      confirmView(new BodyResult.Thrown<>(failure, attempt.unconfirmedRevision()));
    } else {
      scheduleFailure(failure);
    }
  }

  /** There is no back-off, because the leader paces contending clients by delaying its replies. */
  private void awaitConflictRevision(Conflict conflict, long appliedRevision) {
    enterState(new RunState.Conflicted<>(conflict));
    runner.conflictCount.increment();
    grantToken = conflict.grantToken();
    Futures.addCallback(
        deadline.limitWait(runner.backend.waitForPendingRevision(conflict.revision())),
        (_, _) ->
            rerunUnlessExpired(
                () -> createConflictFailure(conflict, appliedRevision), appliedRevision));
  }

  private void awaitVisibility(BodyResult.Written<T> attempt, AttemptResult.Saved commit) {
    CommitResult<T> commitResult =
        new CommitResult<>(
            attempt.value(),
            commit.revision(),
            commit.transactionId(),
            bodyRunner.getAttemptCount(),
            commit.deletedCount() < 0
                ? OptionalInt.empty()
                : OptionalInt.of(commit.deletedCount()));
    RunState.Saved<T> saved =
        enterState(new RunState.Saved<>(commitResult, attempt.submissionNanos()));
    runAfter(
        runner
            .backend
            .makeVisible(commit.revision(), commit.transactionId().sessionId())
            .thenRun(
                () -> {
                  slots.onVisible();
                  trace.endAttempt(commit.transactionId(), null);
                }),
        () -> {
          trace.endTransaction(commit.revision());
          reportSaved(saved);
        });
  }

  private void rerunUnlessExpired(Supplier<RevmirrorException> failure, long revision) {
    if (runner.context.hasPassed(deadline.getRetryDeadlineNanos())) {
      scheduleFailure(failure.get(), revision);
    } else {
      awaitRevision();
    }
  }

  private void runAfter(CompletableFuture<?> prerequisite, Runnable step) {
    Futures.addCallback(prerequisite, (_, _) -> executor.execute(step));
  }

  /** Fails the call from a step that runs on {@code executor}. */
  private void failRun(Throwable cause) {
    enterState(new RunState.Failed<>(cause, 0));
    reportFailure(cause);
  }

  private void scheduleFailure(Throwable cause) {
    scheduleFailure(cause, 0);
  }

  /** Fails the call once the reads of this process include {@code revision} (P5). */
  private void scheduleFailure(Throwable cause, long revision) {
    enterState(new RunState.Failed<>(cause, revision));
    runAfter(runner.backend.makeVisible(revision, 0), () -> reportFailure(cause));
  }

  /** Ends the call without waiting for its next step, which may run concurrently. */
  private void abortRun(RevmirrorException cause) {
    switch (state) {
      case RunState.Saved<T> saved -> {
        runner.backend.raiseMinReadRevision(saved.result().revision());
        reportSaved(saved);
      }
      case RunState.Failed<T> failed -> {
        runner.backend.raiseMinReadRevision(failed.revision());
        reportFailure(failed.cause());
      }
      default -> reportFailure(cause);
    }
  }

  private void reportSaved(RunState.Saved<T> saved) {
    if (!isCounted.getAndSet(true)) {
      runner.commitCount.increment();
      long nowNanos = runner.context.getNanoTime();
      runner.totalCommitNanos.add(nowNanos - deadline.startNanos);
      if (!slots.isLarge()) {
        runner.recordLatency(nowNanos - saved.submissionNanos());
      }
    }
    result.complete(saved.result());
  }

  private void reportFailure(Throwable failure) {
    slots.releaseSlots();
    if (failure instanceof RevmirrorException cause && !isCounted.getAndSet(true)) {
      trace.failTransaction(cause);
      runner.failureCount.increment();
    }
    result.abortWith(failure);
  }

  /** A revision above {@code appliedRevision} may never commit, so the message omits it. */
  private ConflictException createConflictFailure(Conflict conflict, long appliedRevision) {
    return new ConflictException(
        "the transaction still conflicts after %d attempts: %s %s"
            .formatted(
                bodyRunner.getAttemptCount(),
                conflict.describeKey(),
                conflict.revision() <= appliedRevision
                    ? "changed at revision " + conflict.revision()
                    : "has concurrent writers"));
  }
}
