package io.revmirror.etcd;

import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.ClusterGrpc;
import io.revmirror.etcd.api.ClusterMember;
import io.revmirror.etcd.api.MemberListRequest;
import io.revmirror.etcd.api.MemberListResponse;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import java.util.function.IntSupplier;

/**
 * Lists the members. It assumes that all have the same distance between main port and etcd port.
 */
final class ClusterService extends ClusterGrpc.ClusterImplBase {
  private final StoreService store;
  private final MonotonicRevision revisions;
  private final UnaryResponder responder;
  private final String urlScheme;
  private final IntSupplier etcdPort;

  ClusterService(
      StoreService store,
      MonotonicRevision revisions,
      UnaryResponder responder,
      String urlScheme,
      IntSupplier etcdPort) {
    this.store = store;
    this.revisions = revisions;
    this.responder = responder;
    this.urlScheme = urlScheme;
    this.etcdPort = etcdPort;
  }

  @Override
  public void memberList(MemberListRequest request, StreamObserver<MemberListResponse> observer) {
    responder.sendResponse(
        observer,
        () ->
            (request.getLinearizable()
                    ? revisions.getLinearizableRevision()
                    : revisions.getLocalRevision())
                .thenApply(this::listMembers));
  }

  private MemberListResponse listMembers(long revision) {
    Topology topology = store.getTopology();
    Member self = topology.findMember(store.getNodeId());
    if (self == null) {
      throw new CommitException(
          ErrorCode.NOT_READY, "node " + store.getNodeId() + " is not a member");
    }
    int portOffset = etcdPort.getAsInt() - self.endpoint().port();
    MemberListResponse.Builder response =
        MemberListResponse.newBuilder().setHeader(EtcdMessages.createHeader(store, revision));
    for (Member member : topology.members()) {
      String peerUrl = urlScheme + "://" + member.endpoint();
      response.addMembers(
          ClusterMember.newBuilder()
              .setId(member.id())
              .setName("node-" + member.id())
              .setIsLearner(!member.voter())
              .addPeerUrls(peerUrl)
              .addClientUrls(
                  peerUrl.replaceFirst(
                      "\\d+$", String.valueOf(member.endpoint().port() + portOffset))));
    }
    return response.build();
  }
}
