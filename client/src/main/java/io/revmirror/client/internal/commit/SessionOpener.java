package io.revmirror.client.internal.commit;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens a client session when an attempt first needs one, so that readers never write the log. */
final class SessionOpener {
  /**
   * The store counts a session's lifetime from its last commit, and does not see an attempt that
   * never arrives. It keeps a session longer than promised by more than this.
   */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(45);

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
   * Returns the session, or null while one is being opened.
   *
   * @throws RevmirrorException if the leader has just refused to open one
   */
  @Nullable ClientSession getSession(RpcConnection leader) {
    if (session != null
        && session.isUsableWith(leader)
        && nanoClock.getAsLong() - lastActivityNanos <= MAX_IDLE_NANOS) {
      return session;
    }
    if (failure != null && !LeaderCall.isLeaderFailure(failure)) {
      throw Failures.fromRpc(failure);
    }
    if (failure == null && !leader.equals(pendingLeader)) {
      openSession(leader);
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
    pendingLeader = leader;
    long sendNanos = nanoClock.getAsLong();
    Futures.addCallback(
        LeaderCall.callLeader(leader, new OpenSession(), SessionOpened.class, Long.MAX_VALUE),
        (reply, error) -> {
          if (leader.equals(pendingLeader)) {
            pendingLeader = null;
            sessionConnection = leader;
            lastActivityNanos = sendNanos;
            failure = error == null ? null : RpcException.from(error);
            session =
                reply == null
                    ? null
                    : new ClientSession(reply.sessionId(), leader.getWelcome().clusterId());
            completionHandler.run();
          }
        });
  }
}
