package io.revmirror.etcd.kv;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.revmirror.engine.EngineView;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.CompactionResponse;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.DeleteRangeResponse;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.protocol.security.Role;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.CostMeter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Validates and authorizes each request, then runs it on this node or, if it writes, on the leader.
 */
public final class KvService extends KVGrpc.KVImplBase {
  private static final Duration ROW_HISTORY_RETENTION = Duration.ofMinutes(1);
  static final int SMALL_RESPONSE_BYTES = 16 << 10;

  private final StoreService store;
  private final MonotonicRevision revisions;
  private final UnaryResponder responder;
  private final Executor readers;
  private final PageCounts pageCounts = new PageCounts();
  private final LeaderWrites writes;

  public KvService(
      StoreService store, MonotonicRevision revisions, UnaryResponder responder, Executor readers) {
    this.store = store;
    this.revisions = revisions;
    this.responder = responder;
    this.readers = readers;
    writes = new LeaderWrites(store, this::executeWrite);
    store.setLeaderHandler(writes::executeOnLeader);
    store.retainRowHistory(ROW_HISTORY_RETENTION);
  }

  @Override
  public void range(RangeRequest request, StreamObserver<RangeResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            runOperation(RequestOp.newBuilder().setRequestRange(request))
                .thenApply(
                    txn ->
                        txn.getResponses(0).getResponseRange().toBuilder()
                            .setHeader(txn.getHeader())
                            .build()));
  }

  @Override
  public void put(PutRequest request, StreamObserver<PutResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            runOperation(RequestOp.newBuilder().setRequestPut(request))
                .thenApply(
                    txn ->
                        txn.getResponses(0).getResponsePut().toBuilder()
                            .setHeader(txn.getHeader())
                            .build()));
  }

  @Override
  public void deleteRange(
      DeleteRangeRequest request, StreamObserver<DeleteRangeResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            runOperation(RequestOp.newBuilder().setRequestDeleteRange(request))
                .thenApply(
                    txn ->
                        txn.getResponses(0).getResponseDeleteRange().toBuilder()
                            .setHeader(txn.getHeader())
                            .build()));
  }

  @Override
  public void txn(TxnRequest request, StreamObserver<TxnResponse> observer) {
    responder.sendResponse(observer, () -> runTransaction(request));
  }

  @Override
  public void compact(CompactionRequest request, StreamObserver<CompactionResponse> observer) {
    responder.sendResponse(
        observer,
        () -> {
          EtcdErrors.requireCondition(
              Caller.getCurrent().identity().hasRole(Role.ADMIN), EtcdErrors.PERMISSION_DENIED);
          store
              .getAuditLog()
              .logAction(
                  Caller.getCurrent().identity(),
                  "the etcd API",
                  "compact to revision " + request.getRevision());
          return submitWrite(LeaderRequest.newBuilder().setCompaction(request).build())
              .thenCompose(this::finishCompaction);
        });
  }

  /** A compaction has no revision to wait for, so a read waits until this node has applied it. */
  private CompletableFuture<CompactionResponse> finishCompaction(TxnResponse reply) {
    return store
        .openLinearizableView()
        .thenAccept(EngineView::close)
        .handle((_, _) -> CompactionResponse.newBuilder().setHeader(reply.getHeader()).build());
  }

  private CompletableFuture<TxnResponse> runOperation(RequestOp.Builder operation) {
    return runTransaction(TxnRequest.newBuilder().addSuccess(operation).build());
  }

  private CompletableFuture<TxnResponse> runTransaction(TxnRequest request) {
    Caller caller = Caller.getCurrent();
    return switch (TxnValidator.validateRequest(request, caller.identity())) {
      case WRITE -> {
        responder.requireCapacity(caller.clientId());
        yield submitWrite(
            LeaderRequest.newBuilder()
                .setClientId(caller.clientId())
                .setTxn(request)
                .setIdentity(caller.identity().name())
                .setReason(caller.reason())
                .build());
      }
      case LINEARIZABLE_READ -> runRead(caller, request, store.openLinearizableView());
      case LOCAL_READ -> runRead(caller, request, revisions.openLocalView());
    };
  }

  /** A read that proves expensive starts again in its client's turn, on a view at least as new. */
  private CompletableFuture<TxnResponse> runRead(
      Caller caller, TxnRequest request, CompletableFuture<EngineView> firstView) {
    Context context = Context.current();
    Supplier<TxnResponse> expensiveRead =
        () -> {
          EtcdErrors.requireCondition(!context.isCancelled(), Status.CANCELLED);
          return executeRead(caller, request, store.openLocalView(), Long.MAX_VALUE);
        };
    return firstView
        .thenApplyAsync(
            view -> executeRead(caller, request, view, CostMeter.MAX_INLINE_NANOS), readers)
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof CostLimitException
                    ? CompletableFuture.supplyAsync(
                        expensiveRead, store.getReadExecutor(caller.clientId()))
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<TxnResponse> submitWrite(LeaderRequest request) {
    return writes
        .submitRequest(request)
        .thenApply(
            response -> {
              revisions.recordWrite(response.getHeader().getRevision());
              return response;
            });
  }

  private TxnResponse.Builder executeWrite(TxnRequest request, CommitDraft draft) {
    try (EngineView view = store.openLocalView()) {
      return new TxnExecutor(view, draft, store.getCompactRevision(), pageCounts, draft.getMeter())
          .executeTransaction(request);
    }
  }

  private TxnResponse executeRead(
      Caller caller, TxnRequest request, EngineView view, long maxCostNanos) {
    try (view) {
      TxnResponse response =
          new TxnExecutor(
                  view, null, store.getCompactRevision(), pageCounts, new CostMeter(maxCostNanos))
              .executeTransaction(request)
              .setHeader(EtcdMessages.createHeader(store, view.getRevision()))
              .build();
      if (response.getSerializedSize() > SMALL_RESPONSE_BYTES) {
        responder.requireCapacity(caller.clientId());
      }
      return response;
    }
  }
}
