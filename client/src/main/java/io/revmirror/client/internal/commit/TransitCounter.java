package io.revmirror.client.internal.commit;

import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the commits that have yet to reach the leader's validation, wherever they are queued. They
 * arrive in order, so any reply shows that all earlier ones have, although these may still wait for
 * a lock. Without replies, a request that has no effect provokes one. Loop-confined.
 */
final class TransitCounter {
  private final LoadShedder shedder;
  private final ClusterConnections cluster;
  private long sentCount;
  private long arrivedCount;
  private boolean isProbing;

  TransitCounter(LoadShedder shedder, ClusterConnections cluster) {
    this.shedder = shedder;
    this.cluster = cluster;
  }

  /** Records a commit that has just started, and dequeues it from the shedder once it arrives. */
  void addCommit(CompletableFuture<?> result) {
    long commitNumber = ++sentCount;
    Futures.addCallback(
        result,
        (_, failure) -> {
          if (failure instanceof UnavailableException refusal
              && refusal.getCode() == ErrorCode.OVERLOADED) {
            shedder.recordRefusal();
          }
          recordArrival(commitNumber);
        });
    RpcConnection leader =
        isProbing || sentCount - arrivedCount < shedder.getLimitFloor() / 2
            ? null
            : cluster.getLeader();
    if (leader != null) {
      isProbing = true;
      Futures.addCallback(
          LeaderCall.callLeader(leader, new ResolveRequest(TransactionId.NONE), Message.class),
          (_, _) -> {
            isProbing = false;
            recordArrival(commitNumber);
          });
    }
  }

  private void recordArrival(long commitNumber) {
    for (; arrivedCount < commitNumber; arrivedCount++) {
      shedder.recordDequeue();
    }
  }
}
