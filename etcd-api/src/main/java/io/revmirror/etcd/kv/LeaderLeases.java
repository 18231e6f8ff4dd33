package io.revmirror.etcd.kv;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.Lease;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.commit.LeaseManager;
import io.revmirror.server.service.ForwardedDeadline;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The leader's half of the {@link LeaseService}. */
record LeaderLeases(StoreService store, Environment environment) {
  /** The header of the reply has only its revision. */
  CompletableFuture<EncodedTxnResponse> executeRequest(
      LeaderRequest request,
      CommitAuthor author,
      Runnable admissionCheck,
      ForwardedDeadline deadline) {
    long scopeId = request.getLeaseScopeId();
    LeaseManager.LeaseCaller caller =
        new LeaseManager.LeaseCaller(
            request.getClientId(), scopeId, author, admissionCheck, deadline::getRemainingNanos);
    return switch (request.getRequestCase()) {
      case LEASE_GRANT ->
          changeLeases(
              leases -> leases.grantLease(caller, createLease(request.getLeaseGrant(), scopeId)));
      case LEASE_REVOKE ->
          changeLeases(leases -> leases.revokeLease(caller, request.getLeaseRevoke().getId()));
      case LEASE_KEEP_ALIVE ->
          callLeases(
              admissionCheck,
              leases -> leases.renewLease(request.getLeaseKeepAlive().getId(), scopeId));
      case LEASE_TIME_TO_LIVE ->
          callLeases(
              admissionCheck,
              leases -> leases.findLease(request.getLeaseTimeToLive().getId(), scopeId));
      case TXN, COMPACTION, REQUEST_NOT_SET ->
          CompletableFuture.failedFuture(
              new CommitException(
                  ErrorCode.INVALID_REQUEST, request.getRequestCase() + " is not a lease request"));
    };
  }

  private Lease createLease(LeaseGrantRequest grant, long scopeId) {
    return new Lease(
        grant.getId(),
        environment.getRandom().nextLong(),
        grant.getTtl(),
        scopeId,
        /* isEnding= */ false);
  }

  private CompletableFuture<EncodedTxnResponse> changeLeases(
      Function<LeaseManager, CompletableFuture<Long>> change) {
    return store.changeLeases(change).thenApply(revision -> createReply(revision).build());
  }

  private CompletableFuture<EncodedTxnResponse> callLeases(
      Runnable admissionCheck, Function<LeaseManager, LeaseManager.LeaseStatus> operation) {
    return store
        .callLeases(
            leases -> {
              admissionCheck.run();
              return operation.apply(leases);
            })
        .thenApply(
            status ->
                createReply(status.revision())
                    .setLeaseGrantedTtl(status.lease() == null ? 0 : status.lease().ttlSeconds())
                    .setLeaseRemainingTtl(status.remainingSeconds())
                    .build());
  }

  private static EncodedTxnResponse.Builder createReply(long revision) {
    return EncodedTxnResponse.newBuilder()
        .setHeader(ResponseHeader.newBuilder().setRevision(revision));
  }
}
