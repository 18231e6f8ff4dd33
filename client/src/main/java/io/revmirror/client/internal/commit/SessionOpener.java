package io.revmirror.client.internal.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens a client session, or refreshes an idle one, when an attempt needs it, so that readers never
 * write the log.
 */
final class SessionOpener {
  /**
   * The store counts a session's lifetime from its last commit, and does not see an attempt that
   * never arrives. It keeps a session longer than promised by more than this.
   */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(45);

  private static final CommitPayload EMPTY_PAYLOAD =
      new CommitPayload(
          0, List.of(), List.of(), false, false, List.of(), List.of(), 0, RetryTiming.UNKNOWN, "");

  private final LongSupplier nanoClock;
  private final Runnable completionHandler;
  private long lastActivityNanos;
  private @Nullable ClientSession session;
  private @Nullable RpcConnection sessionConnection;
  private @Nullable RpcConnection pendingLeader;
  private @Nullable RpcException failure;

  SessionOpener(LongSupplier nanoClock, Runnable completionHandler) {
    this.nanoClock = nanoClock;
    this.completionHandler = completionHandler;
  }

  /**
   * Returns the session, or null while it is being opened or refreshed.
   *
   * @throws RevmirrorException if the leader has just refused that
   */
  @Nullable ClientSession getSession(RpcConnection leader) {
    if (session != null
        && session.isUsable()
        && nanoClock.getAsLong() - lastActivityNanos <= MAX_IDLE_NANOS) {
      return session;
    }
    if (failure != null && !LeaderCall.isWriteRetryable(failure)) {
      throw Failures.fromRpc(failure);
    }
    if (failure == null && !leader.equals(pendingLeader)) {
      if (session != null && session.isUsable()) {
        refreshSession(leader, session);
      } else {
        openSession(leader);
      }
    }
    return null;
  }

  /** Returns whether {@code candidate} is the current session, opened on {@code connection}. */
  boolean isOpenedOn(ClientSession candidate, RpcConnection connection) {
    return candidate.equals(session) && connection.equals(sessionConnection);
  }

  /** Records that a request of {@code source}, sent at {@code sendNanos}, has committed. */
  void onCommitted(ClientSession source, long sendNanos) {
    if (source.equals(session)) {
      lastActivityNanos = sendNanos;
    }
  }

  void onDeferred(TransactionId transactionId) {
    if (session != null) {
      session.onDeferred(transactionId);
    }
  }

  void countTick() {
    if (session != null) {
      session.countTick();
    }
  }

  /** Lets the next {@link #getSession} try again after a failure. */
  void clearFailure() {
    failure = null;
  }

  private void openSession(RpcConnection leader) {
    awaitReply(
        leader,
        LeaderCall.callLeader(leader, new OpenSession(), SessionOpened.class, Long.MAX_VALUE),
        reply -> {
          sessionConnection = leader;
          session = new ClientSession(reply.sessionId());
        },
        refusal -> failure = refusal);
  }

  /** An empty commit restarts the session's lifetime, and takes no revision. */
  private void refreshSession(RpcConnection leader, ClientSession idleSession) {
    TransactionId transactionId = idleSession.beginAttempt(() -> {});
    CommitRequest request =
        idleSession.createRequest(
            transactionId,
            EMPTY_PAYLOAD,
            /* minRevision= */ 0,
            Conflict.NO_GRANT,
            /* allowsDelayedReply= */ false,
            /* admission= */ null);
    awaitReply(
        leader,
        LeaderCall.callLeader(leader, request, Committed.class, Long.MAX_VALUE)
            .whenComplete(
                (_, _) -> idleSession.endAttempt(transactionId, /* isOutcomeKnown= */ true)),
        _ -> idleSession.onCommitted(request),
        refusal -> {
          if (LeaderCall.isLeaderFailure(refusal) || refusal.getCode() == ErrorCode.OVERLOADED) {
            failure = refusal;
          } else {
            idleSession.markExpired();
          }
        });
  }

  /** The handlers run only if no other leader has been asked since. */
  private <R> void awaitReply(
      RpcConnection leader,
      CompletableFuture<R> call,
      Consumer<R> onReply,
      Consumer<RpcException> onFailure) {
    pendingLeader = leader;
    long sendNanos = nanoClock.getAsLong();
    Futures.addCallback(
        call,
        (reply, error) -> {
          if (leader.equals(pendingLeader)) {
            pendingLeader = null;
            if (error == null) {
              lastActivityNanos = sendNanos;
              onReply.accept(requireNonNull(reply));
            } else {
              onFailure.accept(RpcException.from(error));
            }
            completionHandler.run();
          }
        });
  }
}
