package io.revmirror.client.internal.commit;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** Asks the leader for the outcome of any process's attempt. Repeating the request is safe. */
final class ResolveCall extends LeaderCall<CommitOutcome> {
  private final TransactionId transactionId;

  ResolveCall(
      ClientContext context,
      ClusterConnections cluster,
      TransactionId transactionId,
      long deadlineNanos,
      CompletableFuture<CommitOutcome> future) {
    super(context, cluster, deadlineNanos, future);
    this.transactionId = transactionId;
  }

  @Override
  void sendNextRequest(RpcConnection leader) {
    sendRequest(
        leader,
        new ResolveRequest(transactionId),
        Resolved.class,
        reply -> future.complete(new CommitOutcome(reply.committed(), reply.revision())),
        this::onFailure);
  }

  @Override
  void abort(RevmirrorException cause) {
    future.completeExceptionally(cause);
  }

  private void onFailure(RpcException failure) {
    if (failure.getCode() == ErrorCode.OUTCOME_EXPIRED) {
      abort(
          new OutcomeUnknownException(
              failure.getCode(), transactionId, String.valueOf(failure.getMessage())));
    } else if (!isLeaderFailure(failure) && failure.getCode() != ErrorCode.OVERLOADED) {
      abort(Failures.fromRpc(failure));
    }
  }
}
