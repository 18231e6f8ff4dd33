package io.revmirror.server.consensus;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.PeerClock;
import io.revmirror.protocol.cluster.PeerHeartbeat;
import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.cluster.PeerRemoved;
import io.revmirror.protocol.cluster.PeerState;
import io.revmirror.protocol.cluster.QuotaDetails;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.QueueMonitor;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.quota.QuotaMonitor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries Raft messages, digests and quotas between this node and its peers. Confined to the core
 * loop.
 */
final class PeerLinks implements PeerConnection.Listener {
  private final NodeContext context;
  private final RaftNode raft;
  private final DigestMonitor digestMonitor;
  private final QuotaMonitor quotaMonitor;
  private final Runnable drainScheduler;
  private final LeaderPlacement placement;
  private final long processId;
  private final Endpoint ownEndpoint;
  private final SortedMap<Integer, List<Integer>> configuredIdsByNode = new TreeMap<>();
  private final SortedMap<Integer, PeerLink> links = new TreeMap<>();

  /** The announced endpoint of each peer that had a log when this process last heard from it. */
  private final SortedMap<Integer, Endpoint> logEndpointsByNode = new TreeMap<>();

  private final MajorityClock majorityClock = new MajorityClock();
  private final CompletableFuture<Boolean> removal = new CompletableFuture<>();
  private volatile EventLoop socketLoop;

  /** Created when this node first leads with a saturated core loop. */
  private @Nullable EventLoop offloadLoop;

  private boolean hasEndpointChanged;
  private Consumer<Endpoint> foreignPeerListener = _ -> {};

  PeerLinks(
      NodeContext context,
      RaftNode raft,
      DigestMonitor digestMonitor,
      QuotaMonitor quotaMonitor,
      BandwidthBudget snapshotBudget,
      Runnable drainScheduler) {
    this.context = context;
    this.raft = raft;
    this.digestMonitor = digestMonitor;
    this.quotaMonitor = quotaMonitor;
    this.drainScheduler = drainScheduler;
    socketLoop = context.coreLoop().getUnguardedLoop();
    placement =
        new LeaderPlacement(
            context.getNodeId(),
            context.environment(),
            raft,
            links,
            new QueueMonitor<>(context::getNanoTime, RaftDriver.TICK_NANOS, snapshotBudget));
    processId = context.environment().getRandom().nextLong();
    ownEndpoint = requireNonNull(context.config().members().get(context.getNodeId()));
    configuredIdsByNode.put(context.getNodeId(), context.config().raft().configuredIds());
    raft.setAnnouncedAddress(context.getNodeId(), ownEndpoint.toString());
    updateMembers(List.of(), List.of());
  }

  /**
   * Dials the members and the configured nodes, which an old or empty log may not list. Replicas
   * have nothing to tell each other.
   */
  void updateMembers(List<Member> members, List<Integer> removedIds) {
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>(context.config().members());
    members.forEach(member -> endpoints.put(member.id(), member.endpoint()));
    endpoints.remove(context.getNodeId());
    hasEndpointChanged = false;
    Membership membership = raft.getMembership();
    endpoints.forEach((peerId, endpoint) -> getOrCreateLink(peerId).setEndpoint(endpoint));
    removedIds.forEach(peerId -> getOrCreateLink(peerId).setEndpoint(null));
    for (var member : membership.members()) {
      Endpoint endpoint = endpoints.get(member.id());
      if (endpoint != null && member.isReplica() && membership.isReplica(context.getNodeId())) {
        getOrCreateLink(member.id()).setEndpoint(null);
      } else if (endpoint != null && member.announcedAddresses().contains(endpoint.toString())) {
        getOrCreateLink(member.id()).markEndpointAsOwn();
      }
    }
  }

  /** Completes on the core loop once a peer reports that this node was removed. Thread-safe. */
  CompletableFuture<?> getRemoval() {
    return removal.copy();
  }

  /** Returns whether a peer has moved since {@link #updateMembers}. */
  boolean hasEndpointChanged() {
    return hasEndpointChanged;
  }

  /** Returns {@code member} with the endpoint at which this node reaches it. */
  Member resolveEndpoint(Member member) {
    PeerLink link = links.get(member.id());
    Endpoint endpoint = link == null ? null : link.getEndpoint();
    return endpoint == null ? member : new Member(member.id(), endpoint, member.kind());
  }

  /**
   * Includes connected peers that neither the log nor the configuration of this node lists yet, but
   * no replica, which may be distant. A leader is none, although this node's log may still list it
   * as one: a recovery promotes its source.
   */
  List<Endpoint> listSnapshotSources() {
    return links.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() == raft.getLeaderId()
                    || !raft.getMembership().isReplica(entry.getKey()))
        .map(Map.Entry::getValue)
        .flatMap(
            link ->
                Stream.of(link.getEndpoint(), link.getAnnouncedEndpoint())
                    .filter(Objects::nonNull)
                    .limit(1))
        .toList();
  }

  /** Returns the peers that have reported a log, also those that this node's log does not list. */
  List<Member> listPeersWithLog() {
    return logEndpointsByNode.entrySet().stream()
        .map(entry -> new Member(entry.getKey(), entry.getValue(), false))
        .toList();
  }

  /** Runs on the client loop that accepted {@code connection}. */
  void acceptConnection(int peerId, Connection connection) {
    PeerConnection.accept(context, peerId, connection, this);
  }

  @Nullable List<Integer> findConfiguredIds(int nodeId) {
    return configuredIdsByNode.get(nodeId);
  }

  boolean hasLink(int id, int peerId) {
    return placement.hasLink(id, peerId, context.config().raft().electionTimeoutNanos());
  }

  boolean isConnected(int peerId) {
    PeerLink link = links.get(peerId);
    return link != null && link.selectConnection() != null;
  }

  /** Returns whether {@code peerId} is connected and knows the current version's messages. */
  boolean usesCurrentVersion(int peerId) {
    PeerLink link = links.get(peerId);
    return link != null && link.usesCurrentVersion();
  }

  void sendMessages(List<OutboundMessage> messages) {
    // Followers that keep up get equal requests.
    Map<RaftMessage, RaftPayload> payloadsByMessage = new HashMap<>();
    for (OutboundMessage outbound : messages) {
      PeerLink link = links.get(outbound.recipientId());
      PeerConnection connection = link == null ? null : link.selectConnection();
      if (connection != null) {
        connection.sendMessage(
            payloadsByMessage.computeIfAbsent(
                outbound.message(), message -> new RaftPayload(RaftMessageCodec.encode(message))));
      }
    }
  }

  void tick() {
    WireVersion minPeerVersion = RaftHandle.getMinPeerVersion(raft.getMembership());
    links.values().forEach(link -> link.tick(minPeerVersion));
    links.values().removeIf(PeerLink::isUnused);
    if (!raft.getMembership().revokedNames().isEmpty()) {
      links.values().stream()
          .flatMap(PeerLink::getConnections)
          .filter(PeerConnection::isEstablished)
          .filter(this::isRevoked)
          .forEach(PeerConnection::close);
    }
    placement.tick(context.getNanoTime(), context.coreLoop().getWorkNanos());
    socketLoop =
        placement.isLeaderSaturated() ? openOffloadLoop() : context.coreLoop().getUnguardedLoop();
    raft.upgradeCluster(this::usesCurrentVersion);
  }

  /** See {@link MajorityClock}. */
  OptionalLong findMajorityTimeMillis() {
    long nowNanos = context.getNanoTime();
    majorityClock.recordReading(
        context.getNodeId(), context.environment().currentTimeMillis(), nowNanos);
    return majorityClock.findTimeMillis(raft.getMembership(), nowNanos);
  }

  /** Returns why the last dial failed, for each peer that has no connection. */
  List<String> listDialFailures() {
    return links.values().stream().flatMap(link -> link.describeDialFailure().stream()).toList();
  }

  @Override
  public boolean isRevoked(PeerConnection connection) {
    return connection.getIdentity().matchesAnyName(raft.getMembership().revokedNames()::contains);
  }

  void close() {
    links.values().forEach(PeerLink::close);
    socketLoop = context.coreLoop().getUnguardedLoop();
    if (offloadLoop != null) {
      offloadLoop.close();
    }
  }

  void setForeignPeerListener(Consumer<Endpoint> listener) {
    foreignPeerListener = listener;
  }

  @Override
  public void onAccepted(PeerConnection connection) {
    getOrCreateLink(connection.getPeerId()).addPendingConnection(connection);
  }

  @Override
  public boolean tryEstablish(PeerConnection connection, PeerState firstState) {
    int peerId = connection.getPeerId();
    if (isRevoked(connection)) {
      return false;
    }
    raft.setConnectionRefused(peerId, false);
    PeerLink link = getOrCreateLink(peerId);
    Endpoint previousEndpoint = link.getEndpoint();
    boolean isEstablished =
        link.tryEstablish(
            connection,
            firstState,
            raft.getMembership().hasIncarnation(peerId, firstState.incarnation()));
    hasEndpointChanged |= !Objects.equals(previousEndpoint, link.getEndpoint());
    if (isEstablished) {
      raft.setAnnouncedAddress(peerId, firstState.endpoint().toString());
      context
          .environment()
          .getCertificateStatus()
          .ifPresent(
              own -> {
                List<String> ownAliases = own.identityNames().stream().skip(1).toList();
                Identity peer = connection.getIdentity();
                raft.setIdentityName(
                    context.getNodeId(),
                    Membership.joinIdentityNames(own.identityName(), ownAliases));
                raft.setIdentityName(
                    peerId, Membership.joinIdentityNames(peer.name(), peer.aliases()));
              });
    }
    return isEstablished;
  }

  @Override
  public void onMessage(int peerId, Message message) {
    context.coreLoop().checkThread();
    switch (message) {
      case RaftPayload payload -> {
        // Decoded outside the guard: malformed bytes close the connection, not the node.
        RaftMessage decoded = RaftMessageCodec.decode(payload.bytes());
        context.coreLoop().runGuarded(() -> raft.onMessage(peerId, decoded));
        drainScheduler.run();
      }
      case PeerState state -> {
        configuredIdsByNode.put(peerId, state.configuredIds());
        logEndpointsByNode.compute(
            peerId, (_, _) -> state.lastIndex() > 0 ? state.endpoint() : null);
        quotaMonitor.onLastLogIndex(peerId, state.lastIndex());
        LogPosition lastPosition = new LogPosition(state.lastIndex(), state.lastTerm());
        context
            .coreLoop()
            .runGuarded(
                () -> raft.checkLineage(peerId, lastPosition, state.recipientIncarnation()));
        drainScheduler.run();
      }
      case PeerRemoved _ -> removal.complete(true);
      case PeerPing ping -> placement.onPing(peerId, ping);
      case PeerHeartbeat heartbeat -> digestMonitor.onHeartbeat(peerId, heartbeat);
      case PeerClock clock ->
          majorityClock.recordReading(peerId, clock.timeMillis(), context.getNanoTime());
      case QuotaDetails details -> quotaMonitor.onDetails(peerId, details);
      case QuotaStatus report -> quotaMonitor.onReport(peerId, report);
      default ->
          throw new MalformedDataException(
              message.getClass().getSimpleName() + " is not a peer message");
    }
  }

  @Override
  public void onClosed(PeerConnection connection) {
    context.coreLoop().checkThread();
    PeerLink link = links.get(connection.getPeerId());
    if (link == null) {
      return;
    }
    boolean isDisconnected = link.removeConnection(connection);
    // A former host cannot bind the endpoint that its node id has in the current configuration.
    raft.setConnectionRefused(
        connection.getPeerId(),
        link.isConnectionRefused() && context.config().listenEndpoint().equals(ownEndpoint));
    Endpoint endpoint = link.getEndpoint();
    if (connection.isClusterRefused() && endpoint != null) {
      context.coreLoop().runGuarded(() -> foreignPeerListener.accept(endpoint));
    }
    if (isDisconnected) {
      context.coreLoop().runGuarded(() -> raft.onPeerDisconnected(connection.getPeerId()));
      drainScheduler.run();
    }
  }

  @Override
  public void sendHeartbeat(PeerConnection connection) {
    LogPosition lastPosition = raft.getLastPosition();
    connection.sendMessage(
        new PeerState(
            context.config().raft().configuredIds(),
            ownEndpoint,
            processId,
            raft.getIncarnation(),
            raft.getMembership().getIncarnation(connection.getPeerId()),
            lastPosition.index(),
            lastPosition.term()));
    connection.sendMessage(digestMonitor.createHeartbeat());
    quotaMonitor.createDetails().ifPresent(connection::sendMessage);
    connection.sendMessage(quotaMonitor.createStatus());
    connection.sendMessage(new PeerClock(context.environment().currentTimeMillis()));
    if (raft.getCommittedMembership().removedIds().contains(connection.getPeerId())
        && connection.getWireVersion().isAtLeast(WireVersion.V0_7_0)) {
      connection.sendMessage(new PeerRemoved());
    }
  }

  @Override
  public EventLoop getSocketLoop() {
    return socketLoop;
  }

  private EventLoop openOffloadLoop() {
    if (offloadLoop == null) {
      offloadLoop = context.environment().createEventLoop("node-" + context.getNodeId() + "-peers");
    }
    return offloadLoop;
  }

  private PeerLink getOrCreateLink(int peerId) {
    context.coreLoop().checkThread();
    return links.computeIfAbsent(peerId, _ -> new PeerLink(context, peerId, this));
  }
}
