package io.revmirror.etcd.kv;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.revmirror.engine.lease.RowVersionId;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LeaseGrantResponse;
import io.revmirror.etcd.api.LeaseGrpc;
import io.revmirror.etcd.api.LeaseKeepAliveRequest;
import io.revmirror.etcd.api.LeaseKeepAliveResponse;
import io.revmirror.etcd.api.LeaseLeasesRequest;
import io.revmirror.etcd.api.LeaseLeasesResponse;
import io.revmirror.etcd.api.LeaseRevokeRequest;
import io.revmirror.etcd.api.LeaseRevokeResponse;
import io.revmirror.etcd.api.LeaseTimeToLiveRequest;
import io.revmirror.etcd.api.LeaseTimeToLiveResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.server.service.StoreService;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Validates and authorizes each lease request, and passes it to the leader, which has the timers.
 */
final class LeaseService extends LeaseGrpc.LeaseImplBase {
  // Both are those of etcd with its default election timeout.
  private static final long MIN_TTL_SECONDS = 2;
  private static final long MAX_TTL_SECONDS = 9_000_000_000L;

  private static final long ABSENT_LEASE_TTL = -1;

  private final StoreService store;
  private final UnaryResponder responder;
  private final Function<LeaderRequest, CompletableFuture<EncodedTxnResponse>> writeSubmitter;
  private final LeaderWrites leader;

  LeaseService(
      StoreService store,
      UnaryResponder responder,
      Function<LeaderRequest, CompletableFuture<EncodedTxnResponse>> writeSubmitter,
      LeaderWrites leader) {
    this.store = store;
    this.responder = responder;
    this.writeSubmitter = writeSubmitter;
    this.leader = leader;
  }

  @Override
  public void leaseGrant(LeaseGrantRequest request, StreamObserver<LeaseGrantResponse> observer) {
    responder.sendResponse(
        observer,
        () -> {
          LeaderRequest.Builder leaderRequest =
              createLeaderRequest(Caller.getCurrent(), Role.WRITER);
          EtcdErrors.requireCondition(
              request.getTtl() <= MAX_TTL_SECONDS, EtcdErrors.LEASE_TTL_TOO_LARGE);
          long leaseId =
              request.getId() != Lease.NO_ID
                  ? request.getId()
                  : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
          long ttlSeconds = Math.max(request.getTtl(), MIN_TTL_SECONDS);
          return writeSubmitter
              .apply(
                  leaderRequest
                      .setLeaseGrant(
                          LeaseGrantRequest.newBuilder().setId(leaseId).setTtl(ttlSeconds))
                      .build())
              .thenApply(
                  reply ->
                      LeaseGrantResponse.newBuilder()
                          .setHeader(reply.getHeader())
                          .setId(leaseId)
                          .setTtl(ttlSeconds)
                          .build());
        });
  }

  @Override
  public void leaseRevoke(
      LeaseRevokeRequest request, StreamObserver<LeaseRevokeResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            writeSubmitter
                .apply(
                    createLeaderRequest(Caller.getCurrent(), Role.WRITER)
                        .setLeaseRevoke(request)
                        .build())
                .thenApply(
                    reply ->
                        LeaseRevokeResponse.newBuilder().setHeader(reply.getHeader()).build()));
  }

  @Override
  public StreamObserver<LeaseKeepAliveRequest> leaseKeepAlive(
      StreamObserver<LeaseKeepAliveResponse> observer) {
    Caller caller = Caller.getCurrent();
    return KeepAliveStream.open(
        (ServerCallStreamObserver<LeaseKeepAliveResponse>) observer,
        caller,
        request ->
            leader
                .queryLeader(
                    createLeaderRequest(caller, Role.WRITER).setLeaseKeepAlive(request).build())
                .thenApply(
                    reply ->
                        LeaseKeepAliveResponse.newBuilder()
                            .setHeader(reply.getHeader())
                            .setId(request.getId())
                            .setTtl(reply.getLeaseRemainingTtl())
                            .build()));
  }

  @Override
  public void leaseTimeToLive(
      LeaseTimeToLiveRequest request, StreamObserver<LeaseTimeToLiveResponse> observer) {
    Caller caller = Caller.getCurrent();
    responder.sendResponse(
        observer,
        () ->
            leader
                .queryLeader(
                    createLeaderRequest(caller, Role.READER).setLeaseTimeToLive(request).build())
                .thenCompose(
                    reply -> {
                      LeaseTimeToLiveResponse.Builder response =
                          LeaseTimeToLiveResponse.newBuilder()
                              .setHeader(reply.getHeader())
                              .setId(request.getId())
                              .setGrantedTtl(reply.getLeaseGrantedTtl())
                              .setTtl(
                                  reply.getLeaseGrantedTtl() == 0
                                      ? ABSENT_LEASE_TTL
                                      : reply.getLeaseRemainingTtl());
                      return request.getKeys() && reply.getLeaseGrantedTtl() > 0
                          ? readTable(caller, _ -> addKeys(response, caller.identity()))
                          : CompletableFuture.completedFuture(response.build());
                    }));
  }

  @Override
  public void leaseLeases(
      LeaseLeasesRequest request, StreamObserver<LeaseLeasesResponse> observer) {
    Caller caller = Caller.getCurrent();
    responder.sendResponse(
        observer, () -> readTable(caller, revision -> listLeases(caller, revision)));
  }

  private static LeaderRequest.Builder createLeaderRequest(Caller caller, Role requiredRole) {
    EtcdErrors.requireCondition(
        caller.identity().hasRole(requiredRole), EtcdErrors.PERMISSION_DENIED);
    return caller.createLeaderRequest();
  }

  /** Passes a current revision to {@code reader}, in the caller's turn on a read thread. */
  private <T extends MessageLite> CompletableFuture<T> readTable(
      Caller caller, LongFunction<T> reader) {
    return store
        .openLinearizableView()
        .thenApply(
            view -> {
              view.close();
              return view.getRevision();
            })
        .thenApplyAsync(
            revision -> {
              T response = reader.apply(revision);
              if (response.getSerializedSize() > KvService.SMALL_RESPONSE_BYTES) {
                responder.requireCapacity(caller.clientId(), response.getSerializedSize());
              }
              return response;
            },
            store.getReadExecutor(caller.clientId()));
  }

  /** An identity without key prefixes may have attached keys that the lease's owner cannot read. */
  private LeaseTimeToLiveResponse addKeys(
      LeaseTimeToLiveResponse.Builder response, Identity identity) {
    store.getLeases().getVersions(response.getId()).stream()
        .map(RowVersionId::key)
        .filter(identity::canReadKey)
        .collect(Collectors.toCollection(() -> new TreeSet<>(Keys.ORDER)))
        .forEach(key -> response.addKeys(UnsafeByteOperations.unsafeWrap(key)));
    return response.build();
  }

  private LeaseLeasesResponse listLeases(Caller caller, long revision) {
    long scopeId = caller.computeLeaseScopeId();
    LeaseLeasesResponse.Builder response =
        LeaseLeasesResponse.newBuilder().setHeader(EtcdMessages.createHeader(store, revision));
    store.getLeases().listLeases().stream()
        .filter(lease -> lease.isAccessible(scopeId))
        .mapToLong(Lease::id)
        .sorted()
        .forEach(leaseId -> response.addLeasesBuilder().setId(leaseId));
    return response.build();
  }
}
