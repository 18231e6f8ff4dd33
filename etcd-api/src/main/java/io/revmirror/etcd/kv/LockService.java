package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.revmirror.engine.model.Lease;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import io.revmirror.etcd.api.LockResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.etcd.api.UnlockRequest;
import io.revmirror.etcd.api.UnlockResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.Http2Call;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.etcd.watch.BatchDispatcher;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.LeaseDraft;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * etcd's server-side locks, which jetcd uses. They exclude those of {@code etcdctl lock}: each
 * contender puts the key {@code NAME/LEASE}, and the one with the lowest create revision holds the
 * lock. Every step is a transaction of the caller, with its roles and limits.
 */
final class LockService extends LockGrpc.LockImplBase {
  /** Needs the context of the call, and the loop of its channel for a write. */
  interface TransactionRunner {
    CompletableFuture<TxnResponse> runTransaction(
        TxnRequest request, Consumer<LeaderRequest.Builder> writeOptions);
  }

  private static final Status KEY_LOST =
      Status.ABORTED.withDescription("mutex: session is expired");

  private final StoreService store;
  private final UnaryResponder responder;
  private final TransactionRunner transactionRunner;
  private final LeaderWrites leader;
  private final BatchDispatcher dispatcher;

  /** {@code loop} follows the commits. */
  LockService(
      StoreService store,
      UnaryResponder responder,
      TransactionRunner transactionRunner,
      LeaderWrites leader,
      EventLoop loop) {
    this.store = store;
    this.responder = responder;
    this.transactionRunner = transactionRunner;
    this.leader = leader;
    dispatcher = new BatchDispatcher(store.getFeed(), loop);
  }

  @Override
  public void lock(LockRequest request, StreamObserver<LockResponse> observer) {
    responder.sendResponse(observer, new Contender(request)::acquireLock);
  }

  @Override
  public void unlock(UnlockRequest request, StreamObserver<UnlockResponse> observer) {
    Identity identity = Caller.getCurrent().identity();
    long sendNanos = Http2Call.getCurrent().estimateSendNanos();
    TxnRequest deletion =
        TxnRequest.newBuilder().addSuccess(createDeletion(request.getKey())).build();
    responder.sendResponse(
        observer,
        () ->
            transactionRunner
                .runTransaction(deletion, write -> write.setUnlockKey(request.getKey()))
                .exceptionallyCompose(
                    error ->
                        CompletableFuture.failedFuture(
                            preventLateRepetition(error, identity, sendNanos)))
                .thenApply(
                    reply -> UnlockResponse.newBuilder().setHeader(reply.getHeader()).build()));
  }

  /**
   * jetcd repeats a call that fails with {@code UNAVAILABLE}, also after its caller has stopped
   * waiting, and a repetition does not show its age. etcd's lock service fails with {@code
   * UNKNOWN}.
   */
  private static Throwable preventLateRepetition(
      Throwable error, Identity identity, long sendNanos) {
    Status status = EtcdErrors.fromException(error, identity);
    return status.getCode() == Status.Code.UNAVAILABLE && System.nanoTime() - sendNanos > 0
        ? Status.DEADLINE_EXCEEDED.withDescription(status.getDescription()).asRuntimeException()
        : error;
  }

  private static RequestOp.Builder createDeletion(ByteString key) {
    return RequestOp.newBuilder()
        .setRequestDeleteRange(DeleteRangeRequest.newBuilder().setKey(key));
  }

  private static Compare.Builder createComparison(
      ByteString key, Compare.CompareResult result, long createRevision) {
    return Compare.newBuilder()
        .setKey(key)
        .setTarget(Compare.CompareTarget.CREATE)
        .setResult(result)
        .setCreateRevision(createRevision);
  }

  /** One call of {@code Lock}. Create it in the service method. */
  private final class Contender {
    private final Context context = Context.current();
    private final Caller caller = Caller.getCurrent();
    private final Http2Call call = Http2Call.getCurrent();
    private final long arrivalRevision = store.getFeed().getRevision();
    private final long leaseId;
    private final ByteString prefix;
    private final ByteString prefixEnd;
    private final ByteString key;

    Contender(LockRequest request) {
      leaseId = request.getLease();
      prefix = request.getName().concat(ByteString.copyFromUtf8("/"));
      prefixEnd = request.getName().concat(ByteString.copyFromUtf8("0"));
      key = prefix.concat(ByteString.copyFromUtf8(Long.toString(leaseId, 16)));
    }

    CompletableFuture<LockResponse> acquireLock() {
      if (leaseId == Lease.NO_ID) {
        throw LeaseDraft.createNotFound(); // Nothing would release the lock of a caller that dies.
      }
      TxnRequest.Builder creation =
          TxnRequest.newBuilder().addCompare(createComparison(key, Compare.CompareResult.EQUAL, 0));
      // The range makes the request fail at once for a caller that may not read the other keys.
      creation
          .addSuccessBuilder()
          .getRequestRangeBuilder()
          .setKey(prefix)
          .setRangeEnd(prefixEnd)
          .setCountOnly(true);
      creation.addSuccessBuilder().getRequestPutBuilder().setKey(key).setLease(leaseId);
      creation.addFailureBuilder().getRequestRangeBuilder().setKey(key);
      return enterQueue(startTransaction(creation.build()), creation.build());
    }

    private CompletableFuture<LockResponse> enterQueue(
        CompletableFuture<TxnResponse> creationReply, TxnRequest creation) {
      return creationReply.thenCompose(
          reply -> {
            long revision = reply.getHeader().getRevision();
            return reply.getSucceeded()
                ? waitInQueue(revision, revision)
                : takeOverKey(reply.getResponses(0).getResponseRange().getKvs(0), creation);
          });
    }

    /**
     * Continues the wait of an earlier call with this lease. Putting the key again keeps its
     * position, and makes that call's {@link #leaveQueue} fail, however late it arrives. The key of
     * a holder stays unchanged, because its writes may be guarded by the mod revision.
     */
    private CompletableFuture<LockResponse> takeOverKey(KeyValue existing, TxnRequest creation) {
      long createRevision = existing.getCreateRevision();
      TxnRequest.Builder put = createUnlessFirst(createRevision);
      put.addFailureBuilder().getRequestPutBuilder().setKey(key).setLease(leaseId);
      TxnRequest.Builder takeover =
          TxnRequest.newBuilder()
              .addCompare(createComparison(key, Compare.CompareResult.EQUAL, createRevision))
              .addSuccess(RequestOp.newBuilder().setRequestTxn(put));
      return runTransaction(takeover.build())
          .whenComplete(
              (_, error) -> {
                // A later write of the key may be that of this call's repetition.
                if (error != null && existing.getModRevision() <= arrivalRevision) {
                  leaveQueue(createRevision, existing.getModRevision());
                }
              })
          .thenCompose(
              reply -> {
                if (!reply.getSucceeded()) {
                  return enterQueue(runTransaction(creation), creation);
                }
                boolean isFirst = reply.getResponses(0).getResponseTxn().getSucceeded();
                return waitInQueue(
                    createRevision,
                    isFirst ? existing.getModRevision() : reply.getHeader().getRevision());
              });
    }

    private CompletableFuture<LockResponse> waitInQueue(long createRevision, long modRevision) {
      return waitForTurn(createRevision)
          .whenComplete(
              (_, error) -> {
                if (error != null) {
                  leaveQueue(createRevision, modRevision);
                }
              });
    }

    private CompletableFuture<TxnResponse> runTransaction(TxnRequest request) {
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(
              this::startTransaction, context.fixedContextExecutor(call::runAfterMessages));
    }

    private CompletableFuture<TxnResponse> startTransaction(TxnRequest request) {
      return transactionRunner.runTransaction(request, write -> write.setLockKey(key));
    }

    /** Returns a transaction that takes its failure branch if an earlier contender exists. */
    private TxnRequest.Builder createUnlessFirst(long createRevision) {
      return TxnRequest.newBuilder()
          .addCompare(
              createComparison(prefix, Compare.CompareResult.GREATER, createRevision - 1)
                  .setRangeEnd(prefixEnd));
    }

    private CompletableFuture<LockResponse> waitForTurn(long createRevision) {
      TxnRequest.Builder read =
          TxnRequest.newBuilder()
              .addCompare(createComparison(key, Compare.CompareResult.EQUAL, createRevision));
      read.addSuccessBuilder()
          .getRequestRangeBuilder()
          .setKey(prefix)
          .setRangeEnd(prefixEnd)
          .setMaxCreateRevision(createRevision - 1)
          .setSortTarget(RangeRequest.SortTarget.CREATE)
          .setSortOrder(RangeRequest.SortOrder.DESCEND)
          .setKeysOnly(true)
          .setLimit(1);
      return runTransaction(read.build())
          .thenCompose(
              reply -> {
                EtcdErrors.requireCondition(reply.getSucceeded(), KEY_LOST);
                List<KeyValue> earlier = reply.getResponses(0).getResponseRange().getKvsList();
                if (earlier.isEmpty()) {
                  return CompletableFuture.completedFuture(
                      LockResponse.newBuilder().setHeader(reply.getHeader()).setKey(key).build());
                }
                List<byte[]> keys =
                    List.of(earlier.getFirst().getKey().toByteArray(), key.toByteArray());
                return DeletionWaiter.waitForDeletion(
                        dispatcher, reply.getHeader().getRevision(), keys, context)
                    .thenCompose(_ -> waitForTurn(createRevision));
              });
    }

    /**
     * Deletes the key, unless a repeated call with the same lease has taken it over, or it holds
     * the lock: such a call may have been told so. This write therefore needs no deadline. If it
     * fails, the key ends with its lease.
     */
    private void leaveQueue(long createRevision, long modRevision) {
      TxnRequest.Builder deletion =
          TxnRequest.newBuilder()
              .addCompare(
                  Compare.newBuilder()
                      .setKey(key)
                      .setTarget(Compare.CompareTarget.MOD)
                      .setModRevision(modRevision))
              .addSuccess(createDeletion(key));
      TxnRequest.Builder unlessFirst =
          createUnlessFirst(createRevision)
              .addFailure(RequestOp.newBuilder().setRequestTxn(deletion));
      var _ = leader.queryLeader(caller.createLeaderRequest().setTxn(unlessFirst).build());
    }
  }
}
