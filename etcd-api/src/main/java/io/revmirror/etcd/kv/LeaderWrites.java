package io.revmirror.etcd.kv;

import com.google.protobuf.InvalidProtocolBufferException;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitDraft;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Both ends of a write: the node that received it, and the leader that executes it. As in etcd, the
 * receiving node replies once it has applied the write, so that its local reads and new watches
 * follow it.
 */
final class LeaderWrites {

  private final StoreService store;
  private final BiFunction<TxnRequest, CommitDraft, TxnResponse.Builder> transactionExecutor;

  LeaderWrites(
      StoreService store,
      BiFunction<TxnRequest, CommitDraft, TxnResponse.Builder> transactionExecutor) {
    this.transactionExecutor = transactionExecutor;
    this.store = store;
  }

  CompletableFuture<TxnResponse> submitRequest(LeaderRequest request) {
    return store.callLeader(request.getClientId(), request.toByteArray()).thenCompose(this::completeReply);
  }

  CompletableFuture<byte[]> executeOnLeader(byte[] requestBytes) {
    LeaderRequest request;
    try {
      request = LeaderRequest.parseFrom(requestBytes);
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (request.hasCompaction()) {
      return store
          .raiseCompactRevision(request.getCompaction().getRevision())
          .thenApply(revision -> encodeReply(TxnResponse.newBuilder(), revision));
    }

    return store
        .waitForRevision(findMaxRangeRevision(request.getTxn()))
        .thenCompose(
            _ ->
                store.submitProcedure(
                    request.getClientId(),
                    requestBytes.length,
                    draft -> transactionExecutor.apply(request.getTxn(), draft)))
        .thenApply(result -> encodeReply(result.value(), result.revision()));
  }

  /** Returns the highest revision that a range of {@code request} reads at, or 0. */
  private static long findMaxRangeRevision(TxnRequest request) {
    long maxRevision = 0;
    for (List<RequestOp> branch : List.of(request.getSuccessList(), request.getFailureList())) {
      for (RequestOp operation : branch) {
        long revision =
            operation.hasRequestTxn()
                ? findMaxRangeRevision(operation.getRequestTxn())
                : operation.getRequestRange().getRevision();
        maxRevision = Math.max(maxRevision, revision);
      }
    }
    return maxRevision;
  }

  private static byte[] encodeReply(TxnResponse.Builder response, long revision) {
    return response
        .setHeader(ResponseHeader.newBuilder().setRevision(revision))
        .build()
        .toByteArray();
  }

  private CompletableFuture<TxnResponse> completeReply(byte[] replyBytes) {
    TxnResponse.Builder response;
    try {
      response = TxnResponse.newBuilder().mergeFrom(replyBytes);
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    long revision = response.getHeader().getRevision();
    response.setHeader(EtcdMessages.createHeader(store, revision));
    return store.waitForRevision(revision).thenApply(_ -> response.build());
  }
}
