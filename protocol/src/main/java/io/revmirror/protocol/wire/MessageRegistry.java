package io.revmirror.protocol.wire;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.MessageType;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.AddMemberRequest;
import io.revmirror.protocol.admin.ChangedKeys;
import io.revmirror.protocol.admin.ChangedKeysRequest;
import io.revmirror.protocol.admin.CheckpointRequest;
import io.revmirror.protocol.admin.InitRequest;
import io.revmirror.protocol.admin.LogHistory;
import io.revmirror.protocol.admin.LogHistoryRequest;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.admin.RemoveMemberRequest;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.admin.SafeToStopRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.admin.TransferLeadershipRequest;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.admin.VerifyRequest;
import io.revmirror.protocol.cluster.AppliedRevision;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.FoundingProposal;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.LinkProbe;
import io.revmirror.protocol.cluster.LinkProbeReply;
import io.revmirror.protocol.cluster.PeerClock;
import io.revmirror.protocol.cluster.PeerHeartbeat;
import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.cluster.PeerPong;
import io.revmirror.protocol.cluster.PeerRemoved;
import io.revmirror.protocol.cluster.PeerState;
import io.revmirror.protocol.cluster.QuotaDetails;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.propagation.IssuersReply;
import io.revmirror.protocol.propagation.IssuersRequest;
import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.propagation.MinRevisionRequest;
import io.revmirror.protocol.propagation.PropagationReply;
import io.revmirror.protocol.propagation.PropagationRequest;
import io.revmirror.protocol.read.CatalogReply;
import io.revmirror.protocol.read.CatalogRequest;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.CountReply;
import io.revmirror.protocol.read.CountRequest;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.read.KeyspacesReply;
import io.revmirror.protocol.read.KeyspacesRequest;
import io.revmirror.protocol.read.MultiGetReply;
import io.revmirror.protocol.read.MultiGetRequest;
import io.revmirror.protocol.read.PrefixCatalogReply;
import io.revmirror.protocol.read.PrefixCatalogRequest;
import io.revmirror.protocol.read.PreviousRowsReply;
import io.revmirror.protocol.read.PreviousRowsRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.RowHistoryHold;
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.snapshot.HoldReply;
import io.revmirror.protocol.snapshot.HoldRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import io.revmirror.protocol.trace.TraceReply;
import io.revmirror.protocol.trace.TraceRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The message table, indexed by type id and by class. */
final class MessageRegistry {
  static final List<MessageType<?>> TYPES =
      List.of(
          // 1 to 9: replies to any request.
          new MessageType<>(1, Failure.class, Failure::readFrom),
          new MessageType<>(2, Success.class, reader -> new Success()),
          // 10 to 29: handshake, topology and traffic between nodes.
          new MessageType<>(10, Hello.class, Hello::readFrom),
          new MessageType<>(11, Welcome.class, Welcome::readFrom),
          new MessageType<>(12, Topology.class, Topology::readFrom),
          new MessageType<>(13, RaftPayload.class, RaftPayload::readFrom),
          new MessageType<>(14, PeerHeartbeat.class, PeerHeartbeat::readFrom),
          new MessageType<>(15, ForwardedPayload.class, ForwardedPayload::readFrom),
          new MessageType<>(16, PeerState.class, PeerState::readFrom),
          new MessageType<>(17, QuotaStatus.class, QuotaStatus::readFrom),
          new MessageType<>(18, PeerPing.class, PeerPing::readFrom),
          new MessageType<>(19, PeerPong.class, _ -> new PeerPong()),
          new MessageType<>(22, LinkProbe.class, LinkProbe::readFrom),
          new MessageType<>(23, LinkProbeReply.class, LinkProbeReply::readFrom),
          new MessageType<>(25, RevokedIdentities.class, RevokedIdentities::readFrom),
          new MessageType<>(26, PeerRemoved.class, _ -> new PeerRemoved()),
          new MessageType<>(27, PeerClock.class, PeerClock::readFrom),
          new MessageType<>(28, QuotaDetails.class, QuotaDetails::readFrom),
          new MessageType<>(29, FoundingProposal.class, FoundingProposal::readFrom),
          // 30 to 49: commits.
          new MessageType<>(30, OpenSession.class, reader -> new OpenSession()),
          new MessageType<>(31, SessionOpened.class, SessionOpened::readFrom),
          new MessageType<>(32, CommitRequest.class, CommitRequest::readFrom),
          new MessageType<>(33, Committed.class, Committed::readFrom),
          new MessageType<>(34, Conflict.class, Conflict::readFrom),
          new MessageType<>(35, ResolveRequest.class, ResolveRequest::readFrom),
          new MessageType<>(36, Resolved.class, Resolved::readFrom),
          new MessageType<>(37, MirrorProgress.class, MirrorProgress::readFrom),
          new MessageType<>(38, CommitWindow.class, CommitWindow::readFrom),
          new MessageType<>(39, CommitDeferred.class, CommitDeferred::readFrom),
          // 50 to 79: probes and reads.
          new MessageType<>(50, Probe.class, Probe::readFrom),
          new MessageType<>(51, ProbeReply.class, ProbeReply::readFrom),
          new MessageType<>(52, GetRequest.class, GetRequest::readFrom),
          new MessageType<>(53, GetReply.class, GetReply::readFrom),
          new MessageType<>(54, ScanRequest.class, ScanRequest::readFrom),
          new MessageType<>(55, ScanReply.class, ScanReply::readFrom),
          new MessageType<>(56, CountRequest.class, CountRequest::readFrom),
          new MessageType<>(57, CountReply.class, CountReply::readFrom),
          new MessageType<>(58, CatalogRequest.class, CatalogRequest::readFrom),
          new MessageType<>(59, CatalogReply.class, CatalogReply::readFrom),
          new MessageType<>(60, CloseView.class, CloseView::readFrom),
          new MessageType<>(66, MultiGetRequest.class, MultiGetRequest::readFrom),
          new MessageType<>(67, MultiGetReply.class, MultiGetReply::readFrom),
          new MessageType<>(70, DelayProbe.class, DelayProbe::readFrom),
          new MessageType<>(74, ClusterHistory.class, ClusterHistory::readFrom),
          new MessageType<>(75, AppliedRevision.class, AppliedRevision::readFrom),
          new MessageType<>(78, PrefixCatalogRequest.class, PrefixCatalogRequest::readFrom),
          new MessageType<>(79, PrefixCatalogReply.class, PrefixCatalogReply::readFrom),
          new MessageType<>(72, KeyspacesRequest.class, _ -> new KeyspacesRequest()),
          new MessageType<>(73, KeyspacesReply.class, KeyspacesReply::readFrom),
          // 80 to 99: the change stream.
          new MessageType<>(80, Subscribe.class, Subscribe::readFrom),
          new MessageType<>(81, Subscribed.class, reader -> new Subscribed()),
          new MessageType<>(82, BatchFrame.class, BatchFrame::readFrom),
          new MessageType<>(83, StreamDemand.class, StreamDemand::readFrom),
          new MessageType<>(84, CompressedBatchFrame.class, CompressedBatchFrame::readFrom),
          new MessageType<>(90, FetchRequest.class, FetchRequest::readFrom),
          new MessageType<>(91, FetchReply.class, FetchReply::readFrom),
          // 100 to 119: snapshots.
          new MessageType<>(100, ManifestRequest.class, ManifestRequest::readFrom),
          new MessageType<>(101, ManifestReply.class, ManifestReply::readFrom),
          new MessageType<>(102, ChunkRequest.class, ChunkRequest::readFrom),
          new MessageType<>(103, ChunkReply.class, ChunkReply::readFrom),
          new MessageType<>(104, ChunkRedirect.class, ChunkRedirect::readFrom),
          new MessageType<>(105, HoldRequest.class, HoldRequest::readFrom),
          new MessageType<>(106, HoldReply.class, HoldReply::readFrom),
          new MessageType<>(107, ClientPing.class, _ -> new ClientPing()),
          new MessageType<>(108, AttachmentRequest.class, AttachmentRequest::readFrom),
          // 120 to 159: administration.
          new MessageType<>(120, StatusRequest.class, reader -> new StatusRequest()),
          new MessageType<>(121, NodeStatus.class, NodeStatus::readFrom),
          new MessageType<>(122, CheckpointRequest.class, CheckpointRequest::readFrom),
          new MessageType<>(123, VerifyRequest.class, reader -> new VerifyRequest()),
          new MessageType<>(124, VerifyReply.class, VerifyReply::readFrom),
          new MessageType<>(125, AddMemberRequest.class, AddMemberRequest::readFrom),
          new MessageType<>(126, RemoveMemberRequest.class, RemoveMemberRequest::readFrom),
          new MessageType<>(
              127, TransferLeadershipRequest.class, TransferLeadershipRequest::readFrom),
          new MessageType<>(128, SafeToStopRequest.class, SafeToStopRequest::readFrom),
          new MessageType<>(135, RevocationRequest.class, RevocationRequest::readFrom),
          new MessageType<>(140, RecoveryStatusRequest.class, _ -> new RecoveryStatusRequest()),
          new MessageType<>(141, RecoveryStatus.class, RecoveryStatus::readFrom),
          new MessageType<>(142, RecoverRequest.class, RecoverRequest::readFrom),
          new MessageType<>(143, ChangedKeysRequest.class, ChangedKeysRequest::readFrom),
          new MessageType<>(144, ChangedKeys.class, ChangedKeys::readFrom),
          new MessageType<>(145, LogHistoryRequest.class, _ -> new LogHistoryRequest()),
          new MessageType<>(146, LogHistory.class, LogHistory::readFrom),
          new MessageType<>(150, InitRequest.class, _ -> new InitRequest()),
          // 160 to 169: traces.
          new MessageType<>(160, TraceRequest.class, TraceRequest::readFrom),
          new MessageType<>(161, TraceReply.class, TraceReply::readFrom),
          // 170 to 179: the revocation barrier.
          new MessageType<>(170, IssuersRequest.class, IssuersRequest::readFrom),
          new MessageType<>(171, IssuersReply.class, IssuersReply::readFrom),
          new MessageType<>(172, PropagationRequest.class, PropagationRequest::readFrom),
          new MessageType<>(173, PropagationReply.class, PropagationReply::readFrom),
          new MessageType<>(174, MinRevisionRequest.class, MinRevisionRequest::readFrom),
          new MessageType<>(175, MinRevisionReport.class, MinRevisionReport::readFrom),
          // 190 to 199: the previous rows of a change feed.
          new MessageType<>(190, PreviousRowsRequest.class, PreviousRowsRequest::readFrom),
          new MessageType<>(191, PreviousRowsReply.class, PreviousRowsReply::readFrom),
          new MessageType<>(192, RowHistoryHold.class, _ -> new RowHistoryHold()));

  private static final Map<Integer, MessageType<?>> TYPES_BY_ID = indexTypes(MessageType::id);
  private static final Map<Class<?>, MessageType<?>> TYPES_BY_CLASS =
      indexTypes(MessageType::messageClass);

  private MessageRegistry() {}

  static int getTypeId(Message message) {
    MessageType<?> type = TYPES_BY_CLASS.get(message.getClass());
    if (type == null) {
      throw new IllegalArgumentException(
          message.getClass().getName() + " is not in the message table");
    }
    return type.id();
  }

  static MessageType<?> getType(int typeId) {
    MessageType<?> type = TYPES_BY_ID.get(typeId);
    if (type == null) {
      throw new MalformedDataException("unknown message type id " + typeId);
    }
    return type;
  }

  /** Throws if two types have the same key. */
  private static <K> Map<K, MessageType<?>> indexTypes(Function<MessageType<?>, K> keyExtractor) {
    return TYPES.stream().collect(Collectors.toMap(keyExtractor, Function.identity()));
  }
}
