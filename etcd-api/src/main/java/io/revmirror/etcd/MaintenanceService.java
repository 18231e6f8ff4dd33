package io.revmirror.etcd;

import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.AlarmRequest;
import io.revmirror.etcd.api.AlarmResponse;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.MemberStatusResponse;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
import io.revmirror.server.service.StoreService;
import java.util.ArrayList;
import java.util.List;

/** Reports the status of this node, and the empty alarm list that etcd's health check asks for. */
final class MaintenanceService extends MaintenanceGrpc.MaintenanceImplBase {
  /** The etcd release whose behavior this API follows. Clients choose features by it. */
  private static final String ETCD_VERSION = "3.5.16";

  private final StoreService store;
  private final MonotonicRevision revisions;
  private final UnaryResponder responder;

  MaintenanceService(StoreService store, MonotonicRevision revisions, UnaryResponder responder) {
    this.store = store;
    this.revisions = revisions;
    this.responder = responder;
  }

  @Override
  public void status(MemberStatusRequest request, StreamObserver<MemberStatusResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            revisions
                .getLocalRevision()
                .thenCompose(_ -> store.getStatus())
                .thenApply(this::toResponse));
  }

  @Override
  public void alarm(AlarmRequest request, StreamObserver<AlarmResponse> observer) {
    responder.sendResponse(
        observer,
        () -> {
          if (request.getAction() != AlarmRequest.AlarmAction.GET) {
            throw EtcdErrors.createUnimplemented("alarm action " + request.getAction());
          }
          return revisions
              .getLocalRevision()
              .thenApply(
                  revision ->
                      AlarmResponse.newBuilder()
                          .setHeader(EtcdMessages.createHeader(store, revision))
                          .build());
        });
  }

  private MemberStatusResponse toResponse(NodeStatus status) {
    ReplicaStatus replica = status.replica();
    return MemberStatusResponse.newBuilder()
        .setHeader(EtcdMessages.createHeader(store, store.getFeed().getRevision()))
        .setVersion(ETCD_VERSION)
        .setDbSize(replica.diskBytes())
        .setDbSizeInUse(replica.diskBytes())
        .setLeader(status.topology().leaderId())
        .setRaftTerm(status.topology().term())
        .setRaftIndex(replica.appliedIndex())
        .setRaftAppliedIndex(replica.appliedIndex())
        .setIsLearner(status.role() == NodeRole.LEARNER)
        .addAllErrors(listErrors(status))
        .build();
  }

  /** As in etcd, a missing leader and alarms. Clients take any entry for an unhealthy member. */
  private static List<String> listErrors(NodeStatus status) {
    List<String> errors = new ArrayList<>();
    if (status.topology().leaderId() == 0) {
      errors.add(EtcdErrors.NO_LEADER.getDescription());
    }
    if (status.writesRestricted()) {
      errors.add(formatAlarm(status.nodeId(), "NOSPACE"));
    }
    status.replica().divergentNodeIds().forEach(id -> errors.add(formatAlarm(id, "CORRUPT")));
    return errors;
  }

  private static String formatAlarm(int nodeId, String type) {
    return "memberID:" + nodeId + " alarm:" + type + " ";
  }
}
