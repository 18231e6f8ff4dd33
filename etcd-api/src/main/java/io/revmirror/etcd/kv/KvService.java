package io.revmirror.etcd.kv;

import static io.grpc.stub.ServerCalls.asyncUnaryCall;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.StreamObserver;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.Lease;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.CompactionResponse;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.DeleteRangeResponse;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Role;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.CostMeter;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Validates and authorizes each request, then runs it on this node or, if it writes, on the leader.
 */
public final class KvService implements BindableService {
  static final int SMALL_RESPONSE_BYTES = 16 << 10;
  private static final long MAX_READ_RESPONSE_BYTES = 64 << 20;

  /** The leader returns this response in one frame. */
  private static final long MAX_WRITE_RESPONSE_BYTES = 16 << 20;

  private final StoreService store;
  private final MonotonicRevision revisions;
  private final UnaryResponder responder;
  private final Executor readers;
  private final PageCounts pageCounts = new PageCounts();
  private final LeaderWrites writes;

  public KvService(
      StoreService store,
      MonotonicRevision revisions,
      UnaryResponder responder,
      Executor readers,
      Environment environment) {
    this.store = store;
    this.revisions = revisions;
    this.responder = responder;
    this.readers = readers;
    writes = new LeaderWrites(store, responder, environment, this::executeWrite);
    store.setLeaderHandler(writes::executeOnLeader);
  }

  /** Returns the service of the leases, which shares this one's path to the leader. */
  public BindableService createLeaseService() {
    return new LeaseService(store, responder, this::submitWrite, writes);
  }

  /** Returns the service of the locks, whose callers wait on {@code loop}. */
  public BindableService createLockService(EventLoop loop) {
    return new LockService(store, responder, this::runAndDecodeTransaction, writes, loop);
  }

  @Override
  public ServerServiceDefinition bindService() {

    return ServerServiceDefinition.builder(KVGrpc.SERVICE_NAME)
        .addMethod(
            replaceResponse(KVGrpc.getRangeMethod(), new EncodedMessageMarshaller()),
            asyncUnaryCall(this::handleRange))
        .addMethod(KVGrpc.getPutMethod(), asyncUnaryCall(this::handlePut))
        .addMethod(KVGrpc.getDeleteRangeMethod(), asyncUnaryCall(this::handleDeleteRange))
        .addMethod(
            replaceResponse(
                KVGrpc.getTxnMethod(),
                ProtoUtils.marshaller(EncodedTxnResponse.getDefaultInstance())),
            asyncUnaryCall(this::handleTxn))
        .addMethod(KVGrpc.getCompactMethod(), asyncUnaryCall(this::handleCompact))
        .build();
  }

  private static <Q, R> MethodDescriptor<Q, R> replaceResponse(
      MethodDescriptor<Q, ?> method, MethodDescriptor.Marshaller<R> marshaller) {
    return method.toBuilder(method.getRequestMarshaller(), marshaller).build();
  }

  private void handleRange(RangeRequest request, StreamObserver<ByteString> observer) {
    answerTransaction(
        toTransaction(RequestOp.newBuilder().setRequestRange(request)),
        observer,
        ByteString::size,
        txn ->
            txn.getResponses(0)
                .getResponseRange()
                .concat(TxnExecutor.encodeHeader(txn.getHeader())));
  }

  private void handlePut(PutRequest request, StreamObserver<PutResponse> observer) {
    answerTransaction(
        toTransaction(RequestOp.newBuilder().setRequestPut(request)),
        observer,
        PutResponse::getSerializedSize,
        txn -> txn.getResponses(0).getResponsePut().toBuilder().setHeader(txn.getHeader()).build());
  }

  private void handleDeleteRange(
      DeleteRangeRequest request, StreamObserver<DeleteRangeResponse> observer) {
    answerTransaction(
        toTransaction(RequestOp.newBuilder().setRequestDeleteRange(request)),
        observer,
        DeleteRangeResponse::getSerializedSize,
        txn ->
            txn.getResponses(0).getResponseDeleteRange().toBuilder()
                .setHeader(txn.getHeader())
                .build());
  }

  private void handleTxn(TxnRequest request, StreamObserver<EncodedTxnResponse> observer) {
    answerTransaction(request, observer, EncodedTxnResponse::getSerializedSize, txn -> txn);
  }

  private void handleCompact(
      CompactionRequest request, StreamObserver<CompactionResponse> observer) {
    responder.sendResponse(
        observer,
        () -> {
          EtcdErrors.requireCondition(
              Caller.getCurrent().identity().hasRole(Role.ADMIN), EtcdErrors.PERMISSION_DENIED);
          store
              .getAuditLog()
              .logAction(
                  Caller.getCurrent().identity(),
                  Caller.getCurrent().endpoint(),
                  "compact to revision " + request.getRevision());
          return submitWrite(
                  LeaderRequest.newBuilder()
                      .setCompaction(request)
                      .setIdentity(Caller.getCurrent().identity().name())
                      .addAllAliases(Caller.getCurrent().identity().aliases())
                      .build())
              .thenApply(
                  reply -> {
                    revisions.recordCompaction(request.getRevision());
                    return CompactionResponse.newBuilder().setHeader(reply.getHeader()).build();
                  });
        });
  }

  private static TxnRequest toTransaction(RequestOp.Builder operation) {
    return TxnRequest.newBuilder().addSuccess(operation).build();
  }

  private <T> void answerTransaction(
      TxnRequest request,
      StreamObserver<T> observer,
      ToIntFunction<T> sizeGetter,
      Function<EncodedTxnResponse, T> converter) {
    ResponseMemory memory = new ResponseMemory(MAX_READ_RESPONSE_BYTES);
    var _ =
        responder
            .sendResponse(
                observer,
                sizeGetter,
                () -> runTransaction(request, memory, _ -> {}).thenApply(converter))
            .whenComplete((_, _) -> memory.close());
  }

  private CompletableFuture<TxnResponse> runAndDecodeTransaction(
      TxnRequest request, Consumer<LeaderRequest.Builder> writeOptions) {
    ResponseMemory memory = new ResponseMemory(MAX_READ_RESPONSE_BYTES);
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> runTransaction(request, memory, writeOptions))
        .thenApply(KvService::decodeResponse)
        .whenComplete((_, _) -> memory.close());
  }

  private static TxnResponse decodeResponse(EncodedTxnResponse response) {
    try {
      return TxnResponse.parseFrom(response.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<EncodedTxnResponse> runTransaction(
      TxnRequest request, ResponseMemory memory, Consumer<LeaderRequest.Builder> writeOptions) {
    Caller caller = Caller.getCurrent();
    return switch (TxnValidator.validateRequest(request, caller.identity())) {
      case WRITE -> {
        responder.requireCapacity(caller.clientId(), 0);
        LeaderRequest.Builder write = caller.createLeaderRequest().setTxn(request);
        writeOptions.accept(write);
        yield submitWrite(write.build());
      }
      case LINEARIZABLE_READ ->
          runRead(caller, request, memory, Context.current(), store.openLinearizableView());
      case LOCAL_READ ->
          runRead(
              caller,
              request,
              memory,
              Context.current(),
              revisions.openLocalView(caller.identity()));
    };
  }

  /** A read that proves expensive starts again in its client's turn, on a view at least as new. */
  private CompletableFuture<EncodedTxnResponse> runRead(
      Caller caller,
      TxnRequest request,
      ResponseMemory memory,
      Context context,
      CompletableFuture<EngineView> firstView) {
    Supplier<EncodedTxnResponse> expensiveRead =
        () -> {
          EtcdErrors.requireCondition(!context.isCancelled(), Status.CANCELLED);
          return executeRead(caller, request, memory, store.openLocalView(), Long.MAX_VALUE);
        };
    return firstView
        .thenApplyAsync(
            view -> executeRead(caller, request, memory, view, CostMeter.MAX_INLINE_NANOS), readers)
        .exceptionallyCompose(
            error -> {
              memory.close();
              return error.getCause() instanceof CostLimitException
                  ? CompletableFuture.supplyAsync(
                      expensiveRead, store.getReadExecutor(caller.clientId()))
                  : CompletableFuture.failedFuture(error);
            });
  }

  private CompletableFuture<EncodedTxnResponse> submitWrite(LeaderRequest request) {
    return writes
        .submitRequest(request)
        .thenApply(
            response -> {
              revisions.recordWrite(response.getHeader().getRevision());
              return response;
            });
  }

  private EncodedTxnResponse.Builder executeWrite(LeaderRequest request, CommitDraft draft) {
    try (EngineView view = store.openLocalView();
        ResponseMemory memory = new ResponseMemory(MAX_WRITE_RESPONSE_BYTES)) {
      return new TxnExecutor(
              view,
              draft,
              new RowLeases(store.getLeases(), draft, request.getLeaseScopeId()),
              revisions.getCompactRevision(),
              store.getSkippedRanges(),
              pageCounts,
              draft.getMeter(),
              memory)
          .executeTransaction(request.getTxn());
    }
  }

  private EncodedTxnResponse executeRead(
      Caller caller,
      TxnRequest request,
      ResponseMemory memory,
      EngineView view,
      long maxCostNanos) {
    try (view) {
      EncodedTxnResponse response =
          new TxnExecutor(
                  view,
                  null,
                  new RowLeases(store.getLeases(), null, Lease.UNRESTRICTED_SCOPE_ID),
                  revisions.getCompactRevision(),
                  store.getSkippedRanges(),
                  pageCounts,
                  new CostMeter(maxCostNanos),
                  memory)
              .executeTransaction(request)
              .setHeader(EtcdMessages.createHeader(store, view.getRevision()))
              .build();
      Failure refusal = store.findRowRefusal(caller.identity());
      if (refusal != null) {
        throw new CommitException(refusal.code(), refusal.message());
      }
      if (response.getSerializedSize() > SMALL_RESPONSE_BYTES) {
        responder.requireCapacity(caller.clientId(), response.getSerializedSize());
      }
      return response;
    }
  }
}
