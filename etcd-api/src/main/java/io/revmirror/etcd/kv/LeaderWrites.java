package io.revmirror.etcd.kv;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.Http2Call;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.etcd.call.WriteAdmission;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.commit.Procedure;
import io.revmirror.server.commit.ProcedureResult;
import io.revmirror.server.service.ForwardedDeadline;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Both ends of a write: the node that received it, and the leader that executes it. As in etcd, the
 * receiving node replies once it has applied the write, so that its local reads and new watches
 * follow it.
 */
final class LeaderWrites {

  /** Aborts a write on the leader, with a {@code reply} that tells the receiving node why. */
  private static final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final EncodedTxnResponse reply;

    RefusalException(EncodedTxnResponse reply) {
      super("the leader has refused the write", null, false, false);
      this.reply = reply;
    }
  }

  /** No client library repeats a call that fails with {@code ABORTED}. */
  private static final Status UNLOCK_DELAYED =
      Status.ABORTED.withDescription(
          "the unlock was delayed, and its lease has requested the lock again meanwhile; repeat it if the lock is still to be released");

  private final RecentLockCalls lockCalls = new RecentLockCalls();
  private final StoreService store;
  private final UnaryResponder responder;
  private final Environment environment;
  private final BiFunction<LeaderRequest, CommitDraft, EncodedTxnResponse.Builder>
      transactionExecutor;

  /** The leader at the time of the last successful call. */
  private volatile int lastReachedLeaderId;

  LeaderWrites(
      StoreService store,
      UnaryResponder responder,
      Environment environment,
      BiFunction<LeaderRequest, CommitDraft, EncodedTxnResponse.Builder> transactionExecutor) {
    this.transactionExecutor = transactionExecutor;
    this.store = store;
    this.responder = responder;
    this.environment = environment;
  }

  /** Call it from the service method. */
  CompletableFuture<EncodedTxnResponse> submitRequest(LeaderRequest request) {
    Context context = Context.current();
    Http2Call call = Http2Call.getCurrent();
    return call.admitWrite(request.getSerializedSize())
        .thenCompose(admission -> submitAdmitted(request, admission, context, call));
  }

  /**
   * Asks the leader without the deadline of a call, for a request that is harmless if it is late.
   */
  CompletableFuture<EncodedTxnResponse> queryLeader(LeaderRequest request) {
    return store
        .callLeader(request.getClientId(), request.toByteArray())
        .thenCompose(this::completeReply);
  }

  /**
   * Returns whether {@code error} shows that this node cannot forward until its certificate is
   * renewed. A client cannot reconnect to such a node, so neither an election nor a timeout on a
   * working connection to the leader counts.
   */
  private boolean isForwardingBlockedByExpiry(Throwable error) {
    int leaderId = store.getTopology().leaderId();
    return leaderId != 0
        && leaderId != store.getNodeId()
        && error.getCause() instanceof CommitException refusal
        && (refusal.getCode() == ErrorCode.NO_QUORUM
            || (refusal.getCode() == ErrorCode.TIMEOUT && leaderId != lastReachedLeaderId))
        && Environment.hasCertificateExpired(environment);
  }

  /** {@code TIMEOUT} means that no leader has accepted the request, so it may be sent again. */
  private CompletableFuture<EncodedTxnResponse> submitAdmitted(
      LeaderRequest request, WriteAdmission admission, Context context, Http2Call call) {
    LeaderRequest timedRequest =
        request.hasUnlockKey() ? addSendTime(request, admission.deadline(), call) : request;
    CompletableFuture<EncodedTxnResponse> response =
        callLeader(timedRequest, KvService.SMALL_RESPONSE_BYTES, admission.deadline(), context)
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    call.recordAppliedWrite();
                    lastReachedLeaderId = store.getTopology().leaderId();
                  } else if (isForwardingBlockedByExpiry(error)) {
                    call.closeConnection(); // gRPC selects another endpoint only after GOAWAY.
                  }
                });
    Supplier<CompletableFuture<WriteAdmission>> renewal = admission.renewal();
    return renewal == null
        ? response
        : response.exceptionallyCompose(
            error ->
                error.getCause() instanceof CommitException refusal
                        && refusal.getCode() == ErrorCode.TIMEOUT
                    ? renewal
                        .get()
                        .thenCompose(renewed -> submitAdmitted(request, renewed, context, call))
                    : CompletableFuture.failedFuture(error));
  }

  /** Only the deadline is converted to the leader's clock, so the time is relative to it. */
  private static LeaderRequest addSendTime(
      LeaderRequest request, Deadline deadline, Http2Call call) {
    long deadlineNanos = System.nanoTime() + deadline.timeRemaining(NANOSECONDS);
    return request.toBuilder()
        .setSentBeforeDeadlineNanos(deadlineNanos - call.estimateSendNanos())
        .build();
  }

  /**
   * The response of an applied write cannot be refused, so a large one needs a reservation first.
   */
  private CompletableFuture<EncodedTxnResponse> callLeader(
      LeaderRequest request, long maxResponseBytes, Deadline deadline, Context context) {
    byte[] requestBytes =
        request.toBuilder().setMaxResponseBytes(maxResponseBytes).build().toByteArray();
    Supplier<CompletableFuture<EncodedTxnResponse>> sender =
        () ->
            store
                .callLeader(
                    request.getClientId(),
                    requestBytes,
                    Duration.ofNanos(deadline.timeRemaining(NANOSECONDS)),
                    context::isCancelled)
                .thenCompose(this::completeReply);
    return sender
        .get()
        // A token whose delivery was delayed makes the send time early. A refusal brings a new one.
        .thenCompose(
            response ->
                response.getIsUnlockDelayed()
                    ? sender.get()
                    : CompletableFuture.completedFuture(response))
        .thenCompose(
            response -> {
              EtcdErrors.requireCondition(!response.getIsUnlockDelayed(), UNLOCK_DELAYED);
              long requiredBytes = response.getOversizedResponseBytes();
              if (requiredBytes == 0) {
                return CompletableFuture.completedFuture(response);
              }
              long reservedBytes =
                  requiredBytes + requiredBytes / 4; // The rows may grow meanwhile.
              return responder.runWithReservation(
                  request.getClientId(),
                  reservedBytes,
                  () -> callLeader(request, reservedBytes, deadline, context));
            });
  }

  CompletableFuture<byte[]> executeOnLeader(byte[] requestBytes, ForwardedDeadline deadline) {
    LeaderRequest request;
    try {
      request = LeaderRequest.parseFrom(requestBytes);
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    Runnable admissionCheck =
        () -> {
          store.requireNotRevoked(request.getIdentity());
          request.getAliasesList().forEach(store::requireNotRevoked);
          deadline.requireNotPassed();
          if (request.hasUnlockKey()) {
            requireNoReacquisition(request, deadline);
          }
        };
    // An Unlock that has passed its last check precedes this transaction.
    if (request.hasLockKey()) {
      lockCalls.recordLock(request.getLockKey(), System.nanoTime());
    } else if (request.hasUnlockKey()) {
      lockCalls.recordUnlock(request.getUnlockKey());
    }
    if (request.hasCompaction()) {
      return store
          .raiseCompactRevision(request.getCompaction().getRevision(), admissionCheck)
          .thenApply(revision -> encodeReply(EncodedTxnResponse.newBuilder(), revision));
    }

    CommitAuthor author =
        CommitAuthor.ofIdentity(request.getIdentity()).withReason(request.getReason());
    if (!request.hasTxn()) {
      return new LeaderLeases(store, environment)
          .executeRequest(request, author, admissionCheck, deadline)
          .thenApply(EncodedTxnResponse::toByteArray);
    }

    store.precheckRows(rowSink -> forEachPut(request.getTxn(), rowSink));
    return store
        .submitProcedure(
            request.getClientId(),
            requestBytes.length,
            createProcedure(request, author, admissionCheck, deadline))
        .thenCompose(result -> encodeResult(request, result))
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof RefusalException refusal
                    ? CompletableFuture.completedFuture(encodeReply(refusal.reply.toBuilder(), 0))
                    : CompletableFuture.failedFuture(error));
  }

  private void requireNoReacquisition(LeaderRequest unlock, ForwardedDeadline deadline) {
    long sendNanos =
        System.nanoTime() + deadline.getRemainingNanos() - unlock.getSentBeforeDeadlineNanos();
    if (lockCalls.isReacquiredAfter(unlock.getUnlockKey(), sendNanos)) {
      throw new RefusalException(EncodedTxnResponse.newBuilder().setIsUnlockDelayed(true).build());
    }
  }

  private static void forEachPut(TxnRequest request, BiConsumer<byte[], byte[]> rowSink) {
    for (List<RequestOp> branch : List.of(request.getSuccessList(), request.getFailureList())) {
      for (RequestOp operation : branch) {
        if (operation.hasRequestPut()) {
          PutRequest put = operation.getRequestPut();
          rowSink.accept(put.getKey().toByteArray(), put.getValue().toByteArray());
        } else if (operation.hasRequestTxn()) {
          forEachPut(operation.getRequestTxn(), rowSink);
        }
      }
    }
  }

  private Procedure<EncodedTxnResponse> createProcedure(
      LeaderRequest leaderRequest,
      CommitAuthor author,
      Runnable admissionCheck,
      ForwardedDeadline deadline) {
    TxnRequest request = leaderRequest.getTxn();
    long maxResponseBytes = leaderRequest.getMaxResponseBytes();
    return new Procedure<>() {
      @Override
      public EncodedTxnResponse execute(CommitDraft draft) {
        checkAdmission(); // An error of the transaction would reveal rows too.
        EncodedTxnResponse response = transactionExecutor.apply(leaderRequest, draft).build();
        int responseBytes =
            response.getSerializedSize(); // Memoized, so the core loop need not compute it.
        if (maxResponseBytes > 0 && responseBytes > maxResponseBytes) {
          throw new RefusalException(
              EncodedTxnResponse.newBuilder().setOversizedResponseBytes(responseBytes).build());
        }
        return response;
      }

      @Override
      public void checkAdmission() {
        admissionCheck.run();
      }

      @Override
      public long getRemainingNanos() {
        return deadline.getRemainingNanos();
      }

      @Override
      public CommitAuthor getAuthor() {
        return author;
      }

      @Override
      public long getMinRevision() {
        return TxnRevisions.findMaxReadRevision(request);
      }

      @Override
      public boolean dependsOnRevision(long minRevision, long maxRevision) {
        return TxnRevisions.hasFilterBetween(request, minRevision, maxRevision);
      }
    };
  }

  /** Runs on the core loop, which encodes only a small response. */
  private CompletableFuture<byte[]> encodeResult(
      LeaderRequest request, ProcedureResult<EncodedTxnResponse> result) {
    boolean isSmall = result.value().getSerializedSize() <= KvService.SMALL_RESPONSE_BYTES;
    return CompletableFuture.supplyAsync(
        () -> encodeReply(TxnRevisions.rebaseResponse(request.getTxn(), result), result.revision()),
        isSmall ? Runnable::run : store.getReadExecutor(request.getClientId()));
  }

  private static byte[] encodeReply(EncodedTxnResponse.Builder response, long revision) {
    return response
        .setHeader(ResponseHeader.newBuilder().setRevision(revision))
        .build()
        .toByteArray();
  }

  private CompletableFuture<EncodedTxnResponse> completeReply(byte[] replyBytes) {
    EncodedTxnResponse.Builder response;
    try {
      response = EncodedTxnResponse.newBuilder().mergeFrom(replyBytes);
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    long revision = response.getHeader().getRevision();
    response.setHeader(EtcdMessages.createHeader(store, revision));
    return store.waitForRevision(revision).thenApply(_ -> response.build());
  }
}
