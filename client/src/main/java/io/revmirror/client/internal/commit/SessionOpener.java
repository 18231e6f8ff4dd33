package io.revmirror.client.internal.commit;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** Opens a client session when an attempt first needs one, so that readers never write the log. */
final class SessionOpener {
  private final Runnable completionHandler;
  private @Nullable ClientSession session;
  private @Nullable RpcConnection sessionConnection;
  private @Nullable RpcConnection pendingLeader;
  private @Nullable RpcException failure;

  SessionOpener(Runnable completionHandler) {
    this.completionHandler = completionHandler;
  }

  /**
   * Returns the session, or null while one is being opened.
   *
   * @throws RevmirrorException if the leader has just refused to open one
   */
  @Nullable ClientSession getSession(RpcConnection leader) {
    if (session != null && session.isUsableWith(leader)) {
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
    Futures.addCallback(
        LeaderCall.callLeader(leader, new OpenSession(), SessionOpened.class, Long.MAX_VALUE),
        (reply, error) -> {
          if (leader.equals(pendingLeader)) {
            pendingLeader = null;
            sessionConnection = leader;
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
