package io.revmirror.client.internal.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit a payload under one transaction id.
 *
 * <p>Safety (P2, P9): {@code mayCommit} is set before the request enters a buffer. It is cleared
 * only by a definite reply to that very request, or by a resolution, which fences the id. While it
 * is set, the only request sent is {@link ResolveRequest}, and every failure is reported as an
 * unknown outcome. So a refused attempt never takes effect, and no body reruns while it could.
 */
final class CommitAttempt extends LeaderCall<AttemptResult> {
  private record Registration(ClientSession session, TransactionId transactionId) {}

  private final LongSupplier minReadRevision;
  private final LongSupplier nanoClock;
  private final SessionOpener sessionOpener;
  private final StreamedOutcomes streamedOutcomes;
  private final LeaderWindow window;
  private final TransactionSlots slots;
  private final EventLoop loop;
  private final CommitPayload payload;
  private final long grantToken;
  private final Runnable revisionCheck;
  private final @Nullable Function<TransactionId, CompletableFuture<?>> idAnnouncer;
  private final TransactionFuture<?> callResult;
  private @Nullable Registration registration;
  private @Nullable CommitRequest sentRequest;
  private boolean isAnnouncing;
  private boolean mayCommit;

  private long commitSendNanos;

  /** The highest revision that the process had seen before the first request. */
  private long minRevision;

  CommitAttempt(
      ClientContext context,
      ClusterConnections cluster,
      SessionOpener sessionOpener,
      StreamedOutcomes streamedOutcomes,
      LeaderWindow window,
      CommitSubmission submission,
      CompletableFuture<AttemptResult> future) {
    super(context, cluster, submission.deadlineNanos(), future);
    this.minReadRevision = cluster::getMinReadRevision;
    this.nanoClock = context::getNanoTime;
    this.sessionOpener = sessionOpener;
    this.streamedOutcomes = streamedOutcomes;
    this.window = window;
    this.slots = submission.slots();
    this.loop = context.getLoop();
    this.payload = submission.payload();
    this.callResult = submission.callResult();
    this.grantToken = submission.grantToken();
    revisionCheck = submission.revisionCheck();
    this.idAnnouncer = submission.idAnnouncer();
  }

  @Override
  void sendNextRequest(RpcConnection leader) {
    if (registration == null) {
      registerAttempt(leader);
    }
    Registration current = registration;
    if (current == null || isAnnouncing) {
      return;
    }
    if (mayCommit) {
      sendResolve(leader, current.transactionId());
    } else {
      sendCommit(leader, current.session(), current.transactionId());
    }
  }

  @Override
  boolean isOutcomePending() {
    return mayCommit;
  }

  @Override
  void abort(RevmirrorException cause) {
    failAttempt(
        mayCommit
            ? new OutcomeUnknownException(
                ErrorCode.OUTCOME_UNKNOWN,
                requireNonNull(registration).transactionId(),
                cause.getLocalizedMessage())
            : cause);
  }

  private void registerAttempt(RpcConnection leader) {
    ClientSession session;
    try {
      revisionCheck.run();
      session = sessionOpener.getSession(leader);
    } catch (RevmirrorException e) {
      abort(e);
      return;
    }
    if (session == null) {
      return;
    }
    minRevision = minReadRevision.getAsLong();
    registration = new Registration(session, session.beginAttempt(slots::onDeferred));
    if (idAnnouncer != null) {
      isAnnouncing = true;
      slots.suspendSlots();
      Futures.addCallback(
          idAnnouncer.apply(registration.transactionId()),
          (_, failure) -> loop.execute(() -> onAnnounced(failure)));
    }
  }

  private void onAnnounced(@Nullable Throwable failure) {
    isAnnouncing = false;
    slots.resumeSlots();
    if (failure == null) {
      advance();
    } else {
      failAttempt(failure);
    }
  }

  private void sendCommit(
      RpcConnection leader, ClientSession session, TransactionId transactionId) {
    Admission admission = window.createAdmission(leader, deadlineNanos, slots);
    if (admission == null) {
      return;
    }
    if (!callResult.tryMarkSent(transactionId)) {
      abort(Failures.fromCode(ErrorCode.CLOSED, "the future was cancelled or has timed out"));
      return;
    }
    boolean isStreamed =
        streamedOutcomes.tryExpectCommit(
            transactionId,
            payload.writes(),
            committed -> onCommitReply(leader, session, committed));
    CommitRequest request =
        session.createRequest(
            transactionId, payload, minRevision, grantToken, isStreamed, admission);
    sentRequest = request;
    commitSendNanos = nanoClock.getAsLong();
    mayCommit = true;
    sendRequest(
        leader,
        request,
        Message.class,
        reply -> onCommitReply(leader, session, reply),
        failure -> onCommitFailure(leader, session, failure));
  }

  private void onCommitReply(RpcConnection leader, ClientSession session, Message reply) {
    CommitRequest request = requireNonNull(sentRequest);
    if (reply instanceof Committed committed) {
      session.onCommitted(request);
      sessionOpener.onCommitted(session, commitSendNanos);
      finishAttempt(
          new AttemptResult.Saved(
              request.transactionId(), committed.revision(), committed.deletedCount()));
    } else if (reply instanceof Conflict conflict) {
      finishAttempt(
          new AttemptResult.Conflicted(
              request.transactionId(), conflict, getRevision(leader, reply)));
    } else if (reply instanceof Failure failure) {
      onCommitFailure(
          leader,
          session,
          new RpcException(failure.code(), RpcException.Delivery.ANSWERED, failure.message()));
    }
  }

  /** Ends the attempt, or leaves it for the next {@link #advance()} to resend or resolve. */
  private void onCommitFailure(RpcConnection leader, ClientSession session, RpcException failure) {
    mayCommit = isAmbiguous(failure);
    if (mayCommit) {
      return;
    }
    callResult.markNotCommitted();
    if (isWriteRetryable(failure)) {
      return;
    }
    // A session belongs to the rights of the certificate that opened it, which may have changed.
    ErrorCode code =
        failure.getCode() == ErrorCode.PERMISSION_DENIED
                && !sessionOpener.isOpenedOn(session, leader)
            ? ErrorCode.SESSION_EXPIRED
            : failure.getCode();
    if (code == ErrorCode.SESSION_EXPIRED) {
      session.markExpired();
    }
    switch (code) {
      case REQUEST_EXPIRED -> advance();
      case SESSION_EXPIRED, REVISION_TOO_OLD ->
          finishAttempt(new AttemptResult.Aborted(Failures.fromRpc(failure)));
      // That includes TRANSACTION_FENCED: whoever resolved the id may repeat the work itself.
      default -> {
        if (failure.getDelivery() == RpcException.Delivery.ANSWERED && code.reflectsStoreState()) {
          finishAttempt(
              new AttemptResult.Rejected(Failures.fromRpc(failure), leader.getAppliedRevision()));
        } else {
          abort(Failures.fromRpc(failure));
        }
      }
    }
  }

  private void sendResolve(RpcConnection leader, TransactionId transactionId) {
    sendRequest(
        leader,
        new ResolveRequest(transactionId),
        Resolved.class,
        reply -> onResolved(transactionId, reply),
        this::onResolveFailure);
  }

  private void onResolved(TransactionId transactionId, Resolved reply) {
    finishAttempt(
        reply.committed()
            ? new AttemptResult.Saved(transactionId, reply.revision(), Committed.UNKNOWN_COUNT)
            : new AttemptResult.Aborted(
                Failures.fromCode(
                    ErrorCode.UNAVAILABLE,
                    "transaction " + transactionId + " was interrupted and did not commit")));
  }

  private void onResolveFailure(RpcException failure) {
    if (!isLeaderFailure(failure) && failure.getCode() != ErrorCode.OVERLOADED) {
      abort(Failures.fromRpc(failure));
    }
  }

  private void finishAttempt(AttemptResult result) {
    if (result instanceof AttemptResult.Saved saved && saved.revision() < minRevision) {
      abort(
          Failures.fromCode(
              ErrorCode.HISTORY_MISMATCH,
              "the leader reported revision %d, but this process had already seen revision %d"
                  .formatted(saved.revision(), minRevision)));
      return;
    }
    mayCommit = false;
    if (!(result instanceof AttemptResult.Saved)) {
      callResult.markNotCommitted();
    }
    endRegistration();
    future.complete(result);
  }

  private void failAttempt(Throwable failure) {
    endRegistration();
    future.completeExceptionally(failure);
  }

  private void endRegistration() {
    if (registration == null) {
      return;
    }
    streamedOutcomes.cancelExpectation(registration.transactionId());
    if (mayCommit) {
      registration.session().endAttempt(registration.transactionId(), /* isOutcomeKnown= */ false);
    } else {
      registration
          .session()
          .endKnownAttempt(registration.transactionId(), callResult, idAnnouncer != null);
    }
  }
}
