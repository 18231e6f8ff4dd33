package io.revmirror.server.service;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.CheckpointRequest;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.LinkProbe;
import io.revmirror.protocol.cluster.LinkProbeReply;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.propagation.IssuersRequest;
import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.propagation.PropagationRequest;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.KeyspacesRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.RowHistoryHold;
import io.revmirror.protocol.read.ViewRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.MemoryLimits;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.snapshot.SnapshotRequest;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.trace.TraceRequest;
import io.revmirror.protocol.transfer.QueueMonitor;
import io.revmirror.server.admin.AdminService;
import io.revmirror.server.admin.RequestFence;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.stream.KeyspaceChecks;
import io.revmirror.server.stream.Subscription;
import io.revmirror.server.trace.ConnectionTimeline;
import io.revmirror.server.validation.RequestSizes;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Authorizes and dispatches the requests of one client. Confined to the loop of its connection. */
final class ClientConnection {

  private final StoreService store;
  private final RaftHandle raft;
  private final CommitDispatcher dispatcher;
  private final Connection connection;
  private final Requester requester;
  private final ProbeTracker probes;
  private final InFlightRequests inFlight;
  private final WindowAdvertiser window;
  private final AccessPolicy accessPolicy;
  private final RowGate rowGate;
  private final ConnectionViews views;
  private final ConnectionTimeline timeline = new ConnectionTimeline();
  private final RequestFence fence;
  private volatile @Nullable Subscription subscription;
  private List<String> pushedRevokedNames = List.of();

  ClientConnection(
      StoreService store,
      Connection connection,
      long clientId,
      String clientName,
      InFlightRequests inFlight,
      WindowAdvertiser window) {
    this.window = window;
    this.store = store;
    this.connection = connection;
    this.requester = Requester.of(clientId, connection.getIdentity());
    this.inFlight = inFlight;
    raft = store.getRaft();
    fence = store.getAdmin().createFence();
    probes = new ProbeTracker(store, connection, clientName, this::addStreamDemand);
    dispatcher = store.getCommitDispatcher();
    accessPolicy =
        new AccessPolicy(
            connection.getIdentity(), store::getCatalog, () -> findRowRefusal() == null);
    rowGate =
        new RowGate(
            store, connection.getIdentity(), connection.getEventLoop(), this::onConfirmationEnded);
    views =
        new ConnectionViews(
            store::openLinearizableView,
            store.getReadExecutor(clientId),
            connection,
            rowGate::isOpen,
            this::findRowRefusal);
  }

  /** Sends what a client needs after the handshake. */
  void onAccepted() {
    applyRevocations();
    window.onConnected(getNanoTime());
  }

  void handleRequest(long requestId, Message request) {
    connection.getEventLoop().checkThread();
    if (!isAuthorized()) {
      connection.close();
      return;
    }
    Failure denial = accessPolicy.checkRequest(request);
    if (denial != null) {
      store.getAuditLog().logReply(connection, denial);
      connection.send(requestId, denial);
      return;
    }
    store.getAuditLog().logRequest(connection, request);
    switch (request) {
      case CommitRequest commit -> submitCommit(requestId, commit);
      case MirrorProgress progress ->
          raft.executeOnCoreLoop(
              driver -> driver.getLeadership().recordProgress(requester.clientId(), progress));
      case OpenSession _, ResolveRequest _ -> {
        Consumer<Message> sender = inFlight.beginRequest(requestId, 0);
        dispatcher.submitRequest(
            connection, requester, request, null, (reply, _) -> sender.accept(reply));
      }
      case TraceRequest trace ->
          new TraceResponder(raft, connection.getEventLoop(), timeline)
              .answerRequest(trace, inFlight.beginRequest(requestId, 0, 0, true));
      case IssuersRequest(long revision) ->
          store.getPropagation().listIssuers(revision, inFlight.beginRequest(requestId, 0));
      case PropagationRequest(long revision) ->
          store.getPropagation().confirmPropagation(revision, inFlight.beginRequest(requestId, 0));
      case MinRevisionReport report -> probes.recordReport(report);
      case Probe probe ->
          answerProbe(probe, inFlight.beginRequest(requestId, probe.scope().countBytes()));
      case DelayProbe _ -> answerDelayProbe(inFlight.beginRequest(requestId, 0));
      case KeyspacesRequest _ ->
          listKeyspaces(inFlight.beginRequest(requestId, AdminService.REQUEST_COST_BYTES));
      case LinkProbe probe -> answerLinkProbe(requestId, probe);
      case ViewRequest read ->
          views.handleRequest(
              read, inFlight.beginRequest(requestId, ViewReader.estimateBytes(read)));
      case RowHistoryHold _ ->
          raft.executeOnCoreLoop(
              driver -> driver.getReplica().getRowHistory().renewHold(getNanoTime()));
      case ClientPing _ -> getClientMonitor().recordAnswer(connection);
      case CloseView close -> views.closeView(close.viewId());
      case Subscribe subscribe -> startStream(requestId, subscribe);
      case StreamDemand demand -> addStreamDemand(demand);
      case FetchRequest fetch -> sendRecentBatches(requestId, fetch);
      case SnapshotRequest snapshot -> serveSnapshot(requestId, snapshot);
      case RevocationRequest(String name, boolean revoked)
          when revoked && isRequiredIdentity(name) ->
          connection.send(
              requestId,
              new Failure(
                  ErrorCode.PRECONDITION_FAILED,
                  "identity '"
                      + name
                      + "' belongs to the caller or to a member; use another admin certificate, or remove the member first"));
      case CheckpointRequest(boolean compactsHistory)
          when !compactsHistory
              && !connection.getWireVersion().isAtLeast(WireVersion.V0_6_0)
              && (store.getCatalog().exceedsFormatOf050()
                  || raft.getLeases().getLeaseCount() > 0) ->
          connection.send(
              requestId,
              new Failure(
                  ErrorCode.PRECONDITION_FAILED,
                  "a backup by 0.5.0 would omit the schemas, keyspaces and expiring indexes, and the etcd leases, of this store; use revmirror 0.6.0"));
      case AdminRequest admin ->
          store
              .getAdmin()
              .handleRequest(
                  admin, fence, inFlight.beginRequest(requestId, AdminService.REQUEST_COST_BYTES));
      case ForwardedPayload payload -> submitForwarded(requestId, payload);
      default -> throw new IllegalStateException("no handler for " + request.getClass());
    }
  }

  void resumeWriting() {
    connection.getEventLoop().checkThread();
    views.answerReadyRequests();
    if (subscription != null) {
      subscription.resume();
    }
  }

  private void onConfirmationEnded(@Nullable Failure failure) {
    if (failure != null) {
      views.failWaitingRequests(failure);
    }
    resumeWriting();
  }

  void releaseResources() {
    connection.getEventLoop().checkThread();
    probes.recordDisconnection();
    store.getStreamSlots().releaseSlot(requester.clientId());
    store.getClients().removeClient(requester.clientId());
    views.closeAllViews();
    getClientMonitor().removeTarget(connection);
    closeSubscription();
  }

  /**
   * Thread-safe. The topology is read on the connection's loop, so pushes never go back in time.
   */
  void pushTopology() {
    connection
        .getEventLoop()
        .execute(
            () -> {
              applyRevocations();
              connection.send(Connection.PUSH_REQUEST_ID, raft.getTopology());
            });
  }

  /** Closes the connection of a revoked identity, and tells any other client whom to refuse. */
  private void applyRevocations() {
    List<String> names = raft.getRevokedNames();
    if (!isAuthorized()) {
      connection.close();
    } else if (!names.equals(pushedRevokedNames)) {
      pushedRevokedNames = names;
      connection.send(Connection.PUSH_REQUEST_ID, new RevokedIdentities(names));
    }
  }

  private boolean isAuthorized() {
    return !raft.isRevoked(connection.getIdentity());
  }

  /** Thread-safe. */
  private @Nullable Failure findRowRefusal() {
    return store.findRowRefusal(connection.getIdentity());
  }

  private @Nullable Failure findHistoryRefusal() {
    return raft.isVerified() ? findRowRefusal() : store.createRecoveringException().toFailure();
  }

  /** Thread-safe. */
  @Nullable MirrorStatus getMirrorStatus() {
    return probes.getMirrorStatus(subscription != null);
  }

  private boolean isRequiredIdentity(String name) {
    return connection.getIdentity().matchesAnyName(name::equals)
        || store.getClients().isPeerName(name, raft.getTopology())
        || raft.getContext()
            .environment()
            .getCertificateStatus()
            .filter(own -> own.identityNames().contains(name))
            .isPresent();
  }

  private void submitForwarded(long requestId, ForwardedPayload payload) {
    int requestBytes = payload.bytes().length;
    long footprint = MemoryLimits.getForwardedFootprint(requestBytes);
    // Many clients share this connection, so their small requests do not count against its share.
    if (footprint == requestBytes || inFlight.canAdmit(footprint)) {
      store
          .getForwarder()
          .handleForwarded(
              payload, inFlight.beginRequest(requestId, requestBytes, footprint, false));
    } else {
      connection.send(
          requestId,
          new Failure(
              ErrorCode.OVERLOADED,
              "the leader has no memory for a request of " + requestBytes + " bytes"));
    }
  }

  private void submitCommit(long requestId, CommitRequest commit) {
    long requestBytes = RequestSizes.estimateBytes(commit);
    long footprint = RequestSizes.estimateFootprint(commit, requestBytes);
    boolean isAdmitted = inFlight.canAdmit(footprint);
    long startNanos = getNanoTime();
    Admission admission = commit.admission();
    if (admission != null) {
      window.onRequest(admission, startNanos);
    }
    long sequence = commit.transactionId().sequence();
    Consumer<Message> sender =
        inFlight.beginRequest(requestId, requestBytes, footprint, commit.allowsDelayedReply());
    ObjLongConsumer<Message> receiver =
        (reply, submittedNanos) -> {
          sender.accept(accessPolicy.filterReply(reply));
          store.recordCommit(reply, startNanos);
          timeline.recordAttempt(sequence, startNanos, submittedNanos, getNanoTime());
        };
    if (isAdmitted) {
      dispatcher.submitRequest(
          connection, requester, commit, dispatcher.prepareCommit(commit), receiver);
    } else {
      receiver.accept(
          new Failure(
              ErrorCode.OVERLOADED,
              "node " + store.getNodeId() + " has too many request bytes in flight"),
          startNanos);
    }
  }

  private void answerProbe(Probe probe, Consumer<Message> receiver) {
    probes.recordProbe(probe);

    raft.getReadBarrier()
        .waitUntilCurrent(
            () -> {
              EngineView view = raft.getEngine().getPublishedView();
              // The cost of a reply grows with the scope, so the core loop does not compute it.
              connection
                  .getEventLoop()
                  .execute(() -> sendProbeReply(createProbeReply(view, probe.scope()), receiver));
            },
            receiver::accept);
  }

  private void listKeyspaces(Consumer<Message> receiver) {
    Runnable reply =
        () -> {
          try {
            receiver.accept(KeyspaceReporter.describeKeyspaces(raft, connection.getIdentity()));
          } catch (ViewExpiredException e) {
            receiver.accept(FailureReplies.fromException(e));
          }
        };
    raft.getReadBarrier()
        .waitUntilCurrent(
            () -> store.getReadExecutor(requester.clientId()).execute(reply), receiver::accept);
  }

  private void answerLinkProbe(long requestId, LinkProbe probe) {
    StreamSlots slots = store.getStreamSlots();
    if (probe.claimsSlot() && subscription != null) {
      slots.claimSlotIfFree(requester.clientId());
    }
    connection.send(requestId, new LinkProbeReply(slots.hasRoom(requester.clientId())));
  }

  private void answerDelayProbe(Consumer<Message> receiver) {
    getClientMonitor().addTarget(connection);
    raft.getReadBarrier()
        .waitUntilCurrent(
            () ->
                receiver.accept(
                    new DelayProbe(raft.getEngine().getRevision(), raft.getSkippedRanges())),
            receiver::accept);
  }

  /**
   * A client that does not read its replies gets no batches, which bounds what is queued for it.
   */
  private void sendRecentBatches(long requestId, FetchRequest fetch) {
    int maxBytes = connection.isWritable() ? FetchReply.MAX_BYTES : 0;
    List<ChangeBatch> batches =
        store.getFeed().listRecentBatches(fetch.revision(), maxBytes, fetch.scope());
    connection.send(requestId, new FetchReply(findHistoryRefusal() == null ? batches : List.of()));
  }

  private static Message createProbeReply(EngineView view, Scope scope) {
    OptionalLong digest = view.findDigest(scope);
    if (digest.isEmpty()) {
      return KeyspaceChecks.explainMissingDigest(scope, view.getTrackedKeyspaces());
    }
    long historyHash = view.getHistoryHash();
    return new ProbeReply(
        view.getRevision(),
        scope.isAll() ? historyHash : HistoryHashMask.maskHash(historyHash),
        digest.getAsLong());
  }

  /** A fresh read may be waiting, so the batches that satisfy the probe go out with the reply. */
  private void sendProbeReply(Message reply, Consumer<Message> receiver) {
    applyRevocations(); // The reply confirms the list that precedes it.
    if (reply instanceof ProbeReply state) {
      addStreamDemand(new StreamDemand(state.revision(), 0));
    }
    receiver.accept(reply);
  }

  private void addStreamDemand(StreamDemand demand) {
    connection.getEventLoop().checkThread();
    if (subscription != null) {
      subscription.addDemand(demand);
    }
  }

  /** Returns why this node could not confirm a stream of {@code scope}, or null. */
  private @Nullable Failure findScopeRefusal(Scope scope) {
    try {
      Message reply = raft.getEngine().readView(view -> createProbeReply(view, scope));
      return reply instanceof Failure failure ? failure : null;
    } catch (ViewExpiredException e) {
      // A stopping node closes its engine while the client loops still run their queued tasks.
      return new Failure(ErrorCode.NOT_READY, "node " + store.getNodeId() + ": " + e.getMessage());
    }
  }

  private void startStream(long requestId, Subscribe subscribe) {
    closeSubscription();
    Failure refusal = findHistoryRefusal();
    if (refusal == null && !subscribe.scope().isAll()) {
      refusal = findScopeRefusal(subscribe.scope());
    }
    if (refusal == null) {
      subscription = store.getFeed().subscribe(connection, requestId, subscribe, rowGate::isOpen);
      subscription.setDeliveryListener(
          revision -> timeline.recordDelivery(revision, getNanoTime()));
    } else {
      connection.send(requestId, refusal);
    }
  }

  /**
   * A node without a majority still serves other nodes, which may need its checkpoint to form one.
   */
  private void serveSnapshot(long requestId, SnapshotRequest request) {
    boolean isNode = connection.getIdentity().hasRole(Role.NODE);
    raft.getSnapshotService()
        .handleRequest(
            connection, requestId, request, isNode ? () -> null : this::findHistoryRefusal);
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private QueueMonitor<Connection> getClientMonitor() {
    return raft.getSnapshotService().getClientMonitor();
  }

  private long getNanoTime() {
    return raft.getContext().getNanoTime();
  }
}
