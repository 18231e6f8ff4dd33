package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.ProcessHistory.ClusterState;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.snapshot.ClientPing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every voter and learner, and to the replicas that the {@link
 * ReplicaSelector} needs. A new leader therefore announces itself on a connection that is already
 * open, and a failover costs the client neither polling nor a handshake. Loop-confined.
 *
 * <p>{@link ClusterSelector} binds the client to a cluster id. It changes only to that of a
 * recovered cluster which has kept everything that the process has seen (P12). The client ignores
 * nodes of other clusters, nodes with a revoked certificate, nodes whose history contradicts the
 * {@link ProcessHistory}, and nodes whose term is below that of the last leader that the {@link
 * LeaderVerifier} has passed.
 */
public final class ClusterConnections {
  /** How long an operation waits for a leader: longer than a failover, yet a prompt refusal. */
  public static final long MAX_FAILOVER_NANOS = SECONDS.toNanos(2);

  private static final long DISCOVERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
  private static final int KEEPALIVE_INTERVAL_TICKS = 10;

  /** With the leader, a source and an alternative to it, another node's return is not urgent. */
  private static final int MIN_RELAXED_LINK_COUNT = 3;

  /** How long after the first answer a silent endpoint counts as unreachable. */
  private static final int SELECTION_TIMEOUT_TICKS = 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterConnections.class);

  private final ClientContext context;
  private final ClusterSelector selector;
  private final LeaderVerifier verifier;
  private final ReplicaSelector replicaSelector;
  private final List<NodeLink> configuredLinks;
  private final Map<Endpoint, NodeLink> discoveredLinks = new LinkedHashMap<>();
  private final List<Runnable> changeHandlers = new ArrayList<>();
  private final List<BiConsumer<RpcConnection, Message>> pushHandlers = new ArrayList<>();

  /** The configured links and then the discovered ones. It is replaced, so loops may change it. */
  private volatile List<NodeLink> allLinks;

  private List<NodeLink> connectedLinks = List.of();

  /** As the last leader listed them, without replicas. */
  private List<Endpoint> memberEndpoints = List.of();

  private boolean hasReplicas;

  private volatile @Nullable UUID clusterId;

  private volatile String problem = "";
  private volatile @Nullable String historyMismatch;
  private volatile RevocationList revocations = new RevocationList();
  private long discoveryDeadlineNanos;
  private long tickCount;
  private long selectionTicks;
  private long acceptedTerm;
  private int acceptedLeaderId;
  private @Nullable RpcConnection leader;
  private boolean isLeaderConfirmed;

  /** Counted in ticks, so that a pause of this process is not taken for a loss of quorum. */
  private long leaderlessTicks;

  /** A placeholder until the client is bound. */
  private volatile ClusterState clusterState = new ProcessHistory().getClusterState(new UUID(0, 0));

  public ClusterConnections(ClientContext context) {
    this.context = context;
    selector = context.getConfig().selector();
    verifier = new LeaderVerifier(context.getConfig().processHistory(), this::onLinkChanged);
    replicaSelector = new ReplicaSelector(context);
    configuredLinks = selector.endpoints().stream().map(this::createLink).toList();
    allLinks = configuredLinks;
    context.addComponent(this::onTick, this::onClose);
  }

  /**
   * Binds this instance to the history that {@code previous} has seen. Neither loop may be running.
   */
  public void inheritState(ClusterConnections previous) {
    clusterId = previous.clusterId;
    clusterState = previous.clusterState;
    revocations = previous.revocations;
    acceptedTerm = previous.acceptedTerm;
    acceptedLeaderId = previous.acceptedLeaderId;
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
    previous.discoveredLinks.keySet().forEach(this::addDiscoveredLink);
  }

  /**
   * Takes the cluster id and the discovered members of {@code parent}, if it has selected a
   * cluster. Its loop may be running, but not the loop of this instance.
   */
  public void inheritBinding(ClusterConnections parent) {
    UUID parentClusterId = parent.clusterId;
    if (parentClusterId != null) {
      bindCluster(parentClusterId);
      parent.allLinks.stream()
          .skip(parent.configuredLinks.size())
          .forEach(link -> addDiscoveredLink(link.getEndpoint()));
    }
  }

  /** Calls {@code handler} after any change of connections, leader or cluster id. */
  public void addChangeHandler(Runnable handler) {
    changeHandlers.add(handler);
  }

  /** Adds a handler of the pushes that do not describe the cluster. */
  public void addPushHandler(BiConsumer<RpcConnection, Message> handler) {
    pushHandlers.add(handler);
  }

  /** Thread-safe. */
  public @Nullable UUID getClusterId() {
    return clusterId;
  }

  /** Returns the ids of the connected cluster and of those from which it was recovered. */
  public Set<UUID> listContinuedClusterIds() {
    return Stream.concat(
            Stream.ofNullable(clusterId),
            connectedLinks.stream()
                .flatMap(link -> link.getConnection().getHistory().predecessorIds().stream()))
        .collect(Collectors.toSet());
  }

  /** Returns why no leader is reachable, or an empty string if one is. Thread-safe. */
  public String getProblem() {
    return problem;
  }

  /** Returns why {@code identity} gets no snapshot chunk, or null. Thread-safe. */
  public @Nullable Failure findPeerRefusal(Identity identity) {
    return revocations.findPeerRefusal(identity, context.getNanoTime());
  }

  /** Returns the highest revision that this process has read or committed. Thread-safe. */
  public long getMinReadRevision() {
    return clusterState.getMinReadRevision();
  }

  /** {@code revision} must have passed {@link #tryRecordRevision}. Thread-safe. */
  public void raiseMinReadRevision(long revision) {
    clusterState.raiseMinReadRevision(revision);
  }

  /** Returns a history that covers every revision that this process has seen. Thread-safe. */
  public ClusterHistory getHistory() {
    return clusterState.getHistory();
  }

  /**
   * Records that {@code connection} has just delivered the committed {@code revision}. The caller
   * must discard the message unless this returns true (P12).
   */
  public boolean tryRecordRevision(RpcConnection connection, long revision) {
    return isOwnCluster(connection)
        && !isRevoked(connection)
        && clusterState.tryRecordRevision(connection.getHistory(), revision);
  }

  /**
   * Throws if a caller's {@code minRevision} may be that of a commit which the store has lost. Call
   * it once the store is known to have reached that revision. Thread-safe.
   */
  public void requireKeptRevision(long minRevision) {
    String loss =
        minRevision == 0 ? null : SkippedRange.findLoss(minRevision, getHistory().skippedRanges());
    if (loss != null) {
      throw Failures.fromCode(ErrorCode.HISTORY_MISMATCH, loss);
    }
  }

  /**
   * Returns the failure of all operations while the only reachable leader contradicts or lacks what
   * this process has seen, else null. Thread-safe.
   */
  public @Nullable RevmirrorException findHistoryMismatch() {
    String mismatch = historyMismatch;
    return mismatch == null
        ? null
        : Failures.fromCode(
            ErrorCode.HISTORY_MISMATCH,
            mismatch + "; start the current disks, or restart the process to accept the loss");
  }

  public @Nullable RpcConnection getLeader() {
    context.checkLoopThread();
    return leader != null && leader.isOpen() ? leader : null;
  }

  /**
   * Returns whether answers on {@code connection} come from the cluster's current history. Only its
   * own topology shows that, because another connection to the endpoint may be half-open.
   */
  public boolean isCurrent(RpcConnection connection) {
    context.checkLoopThread();
    return isAdmitted(connection)
        && streamLinks().anyMatch(link -> link.getEndpoint().equals(connection.getEndpoint()));
  }

  /**
   * Returns the {@link #tryRecordRevision} of a quorum read that starts now, which also requires
   * the revisions seen so far. A backlog on {@code connection} can delay a valid reply until a
   * newer leader is accepted. A valid reply also confirms the revoked identities.
   */
  public LongPredicate createReadCheck(RpcConnection connection) {
    Topology admittedTopology = isCurrent(connection) ? connection.getTopology() : null;
    long seenRevision = clusterState.getSeenRevision();
    long sentNanos = context.getNanoTime();
    return revision -> {
      boolean isValid =
          revision >= seenRevision
              && (connection.getTopology().equals(admittedTopology) || isCurrent(connection))
              && tryRecordRevision(connection, revision);
      if (isValid) {
        confirmRevocations(connection, sentNanos);
      }
      return isValid;
    };
  }

  /** Returns the endpoints of all known nodes, except those that are connected and ignored. */
  public List<Endpoint> getEndpoints() {
    return streamLinks().filter(link -> !isIgnored(link)).map(NodeLink::getEndpoint).toList();
  }

  /** Like {@link #getEndpoints}, but omits distant nodes if a near one is no leader. */
  public List<Endpoint> listNearEndpoints() {
    List<NodeLink> nearLinks = connectedLinks.stream().filter(link -> !link.isDistant()).toList();
    return hasReplicas && !nearLinks.stream().allMatch(NodeLink::isLeader)
        ? nearLinks.stream().map(NodeLink::getEndpoint).toList()
        : getEndpoints();
  }

  /** Connects to the replicas that the client does not use, too, and stays connected a while. */
  public void connectAllNodes() {
    context.checkLoopThread();
    allLinks.forEach(NodeLink::shortenBackoff);
    replicaSelector.suspendParking(discoveredLinks.values());
  }

  /** Returns the connected nodes, the best source for a client with {@code seed} first. */
  public List<NodeLink> rankNodes(long seed) {
    context.checkLoopThread();
    return connectedLinks.stream()
        .sorted(NodeRanking.createOrder(seed, context.getNanoTime()))
        .toList();
  }

  /** Returns whether all nodes have had time to answer, so that a choice among them is even. */
  public boolean isDiscoveryComplete() {
    return !connectedLinks.isEmpty()
        && (context.hasPassed(discoveryDeadlineNanos)
            || (streamLinks().noneMatch(NodeLink::isFirstDialPending)
                && !(hasReplicas
                    && connectedLinks.stream().anyMatch(ClusterConnections::isUnmeasured))));
  }

  private static boolean isUnmeasured(NodeLink link) {
    return link.getDistance().getNanos() == LinkDistance.UNKNOWN_NANOS;
  }

  /** Returns whether no leader has been reachable for longer than a failover takes. */
  public boolean isQuorumLost() {
    return leader == null
        && leaderlessTicks * ClientContext.TICK_NANOS > MAX_FAILOVER_NANOS
        && streamLinks().noneMatch(link -> link.hasResumed() && link.isLeader());
  }

  /**
   * Returns the cause if a majority of the configured endpoints reject this client, else null.
   * Without a leader, so do the members: the configured endpoints may be those of removed nodes.
   */
  public @Nullable RevmirrorException findAccessFailure() {
    RevmirrorException failure =
        connectedLinks.isEmpty()
            ? findMajorityDenial(configuredLinks.stream(), configuredLinks.size())
            : null;
    return failure != null || leader != null
        ? failure
        : findMajorityDenial(
            streamLinks().filter(link -> memberEndpoints.contains(link.getEndpoint())),
            memberEndpoints.size());
  }

  private @Nullable RevmirrorException findMajorityDenial(Stream<NodeLink> links, int totalCount) {
    List<RpcException> denials =
        links
            .flatMap(link -> Stream.ofNullable(link.getLastFailure()))
            .filter(failure -> Failures.isAccessDenied(failure.getCode()))
            .toList();
    return 2 * denials.size() > totalCount
        ? Failures.fromCode(
            denials.getFirst().getCode(),
            denials.getFirst().getMessage()
                + (denials.getFirst().getCode() == ErrorCode.UNSUPPORTED_VERSION
                    ? "; upgrade the nodes before the applications"
                    : describeCertificate()))
        : null;
  }

  /** Returns the failure of an operation for which no leader was found. */
  public RevmirrorException createNoQuorumFailure() {
    RevmirrorException accessFailure = findAccessFailure();
    if (accessFailure != null) {
      return accessFailure;
    }
    RevmirrorException mismatch = findHistoryMismatch();
    if (mismatch != null) {
      return mismatch;
    }
    Map<Endpoint, Welcome> answers = getAnswers();
    List<UUID> reportedIds = selector.listClusterIds(answers);
    if (streamClusterLinks().findAny().isEmpty() && !reportedIds.isEmpty()) {
      // A recovered cluster names its predecessor only once it has a leader.
      boolean isConfirmed = clusterId == null || streamConnections().anyMatch(verifier::hasResult);
      return Failures.fromCode(
          isConfirmed
                  && answers.keySet().containsAll(selector.endpoints())
                  && !hasUnresponsiveNode()
              ? ErrorCode.CLUSTER_MISMATCH
              : ErrorCode.NO_QUORUM,
          clusterId == null
              ? selector.describeAmbiguity(answers)
              : "the reachable endpoints are in clusters %s, not %s; a recovery is running, the endpoints are wrong, or the store was replaced and this client must be restarted"
                  .formatted(reportedIds, clusterId));
    }
    List<String> clauses = new ArrayList<>();
    clauses.add(
        "no leader with a majority is among the %d reachable nodes"
            .formatted(streamClusterLinks().count()));
    streamClusterLinks()
        .filter(link -> link.isLeader() && link.getTopology().term() < acceptedTerm)
        .forEach(
            link ->
                clauses.add(
                    "%s, the leader of term %d, is ignored after term %d"
                        .formatted(link.getEndpoint(), link.getTopology().term(), acceptedTerm)));
    streamRevokedLinks()
        .forEach(
            link ->
                clauses.add(
                    "%s has the revoked identity '%s'"
                        .formatted(link.getEndpoint(), link.getConnection().getIdentity().name())));
    streamDialFailures().forEach(failure -> clauses.add(String.valueOf(failure.getMessage())));
    discoveredLinks.values().stream()
        .flatMap(link -> Stream.ofNullable(link.getLastFailure()))
        .forEach(
            failure ->
                clauses.add(
                    "the advertised address of a member is unreachable: " + failure.getMessage()));
    return Failures.fromCode(
        ErrorCode.NO_QUORUM, String.join("; ", clauses) + describeCertificate());
  }

  private String describeCertificate() {
    return context
        .getEnvironment()
        .getCertificateStatus()
        .filter(status -> !status.warning().isEmpty())
        .map(status -> "; " + status.warning())
        .orElse("");
  }

  private void publishProblem() {
    historyMismatch =
        isQuorumLost()
            ? streamConnections()
                .filter(connection -> isOwnCluster(connection) || isSuccessor(connection))
                .flatMap(connection -> Stream.ofNullable(verifier.findMismatch(connection)))
                .findFirst()
                .orElse(null)
            : null;
    problem = leader == null ? String.valueOf(createNoQuorumFailure().getMessage()) : "";
  }

  /** It runs in every client twenty times a second with cold caches, so it avoids streams. */
  private void onTick() {
    leaderlessTicks = leader == null ? leaderlessTicks + 1 : 0;
    // Another client of this process may have seen a revision that the leader contradicts.
    if (leader != null && !isAdmitted(leader)) {
      onLinkChanged();
    }
    publishProblem();
    boolean isDisputed = hasConnectedLink(link -> link.getTopology().leaderId() == 0);
    for (NodeLink link : allLinks) {
      link.checkLiveness(clusterId, isDisputed);
    }
    if (isLeaderConfirmed != hasConnectedLink(NodeLink::confirmsLeader)) {
      onLinkChanged();
    }
    if (hasReplicas) {
      replicaSelector.updateDistances(allLinks, connectedLinks);
      if (2 * leaderlessTicks * ClientContext.TICK_NANOS > MAX_FAILOVER_NANOS) {
        discoveredLinks.values().forEach(NodeLink::markNeeded);
      }
      replicaSelector.parkUnneededLinks(
          discoveredLinks.values().stream().filter(NodeLink::isReplica).toList(), connectedLinks);
    }
    boolean hasSpareNodes = leader != null && connectedLinks.size() >= MIN_RELAXED_LINK_COUNT;
    for (NodeLink link : allLinks) {
      if (!hasSpareNodes) {
        link.shortenBackoff();
      }
      link.dialIfDue();
    }
    if (++tickCount % KEEPALIVE_INTERVAL_TICKS == 0) {
      // A node that lost power has left a half-open connection, which only a write reveals.
      streamLinks()
          .filter(link -> link.getClusterId() != null)
          .filter(link -> leader == null || isIgnored(link))
          .forEach(link -> link.getConnection().push(new ClientPing()));
      if (streamRevokedLinks().findAny().isPresent()) {
        connectedLinks.forEach(link -> checkForReinstatement(link.getConnection()));
      }
    }
    if (clusterId == null) {
      selectionTicks = getAnswers().isEmpty() ? 0 : selectionTicks + 1;
      if (selectionTicks == SELECTION_TIMEOUT_TICKS) {
        onLinkChanged();
      }
    } else {
      checkLeaders();
    }
  }

  private boolean hasConnectedLink(Predicate<NodeLink> condition) {
    for (NodeLink link : connectedLinks) {
      if (condition.test(link)) {
        return true;
      }
    }
    return false;
  }

  private void onClose() {
    connectedLinks = List.of();
    leader = null;
    streamLinks().forEach(NodeLink::close);
  }

  private void onLinkChanged() {
    context.checkLoopThread();
    if (context.isClosed()) {
      onClose();
      return;
    }
    if (clusterId == null) {
      selectCluster();
    }
    if (clusterId != null) {
      addRevokedNames();
      followSuccessor();
      checkLeaders();
      acceptVerifiedLeaders();
    }
    Topology topology = findNewestTopology();
    if (topology != null) {
      discoverMembers(topology);
    }
    connectedLinks = streamConnectedLinks().toList();
    hasReplicas |= topology != null && topology.members().stream().anyMatch(Member::isReplica);
    if (hasReplicas) {
      replicaSelector.updateDistances(allLinks, connectedLinks);
    }
    isLeaderConfirmed = hasConnectedLink(NodeLink::confirmsLeader);
    leader = topology != null && isLeaderConfirmed ? findLeader(topology) : null;
    if (leader != null) {
      leaderlessTicks = 0;
      memberEndpoints =
          leader.getTopology().members().stream()
              .filter(member -> !member.isReplica())
              .map(Member::endpoint)
              .toList();
      var _ = tryRecordRevision(leader, 0); // An idle client keeps up with the epochs.
    }
    publishProblem();
    changeHandlers.forEach(Runnable::run);
  }

  private void addRevokedNames() {
    for (NodeLink link : streamClusterLinks().toList()) {
      if (!isRevoked(link.getConnection())) {
        revocations.addNames(link.pollRevokedNames(), context.getNanoTime());
      }
    }
  }

  private void confirmRevocations(RpcConnection connection, long sentNanos) {
    if (revocations.confirmNames(connection.getRevokedNames(), sentNanos, context.getNanoTime())) {
      context.getLoop().execute(this::onLinkChanged);
    }
  }

  /** A client that only writes makes no other quorum read. */
  private void checkForReinstatement(RpcConnection connection) {
    long sentNanos = context.getNanoTime();
    Futures.handleReply(
        connection.call(new DelayProbe(), DelayProbe.class, MAX_FAILOVER_NANOS),
        _ -> {
          if (isCurrent(connection)) {
            confirmRevocations(connection, sentNanos);
          }
        },
        _ -> {});
  }

  private boolean isRevoked(RpcConnection connection) {
    return !connection.isLoopback() && revocations.isRevoked(connection.getIdentity());
  }

  private Stream<NodeLink> streamRevokedLinks() {
    return streamClusterLinks().filter(link -> isRevoked(link.getConnection()));
  }

  private void selectCluster() {
    Map<Endpoint, Welcome> answers = getAnswers();
    if (answers.isEmpty()) {
      return;
    }
    Optional<UUID> selectedId = selector.selectByMajority(answers);
    boolean hasTriedEndpoints =
        selectionTicks >= SELECTION_TIMEOUT_TICKS
            || configuredLinks.stream().noneMatch(NodeLink::isFirstDialPending);
    if (selectedId.isEmpty() && hasTriedEndpoints) {
      selector.listOtherMembers(answers).forEach(this::dialMember);
      selectedId = selector.selectCluster(answers);
    }
    selectedId.ifPresent(this::bindCluster);
  }

  /** Returns whether a node of the client's cluster may be only paused or partitioned. */
  private boolean hasUnresponsiveNode() {
    return streamLinks().anyMatch(link -> link.hasUnresponsiveNode(clusterId));
  }

  private void followSuccessor() {
    if (leader != null) {
      return;
    }
    for (RpcConnection connection : streamConnections().filter(this::isSuccessor).toList()) {
      UUID successorId = connection.getWelcome().clusterId();
      if (verifier.findVerifiedTopology(connection) != null
          && getClusterState(successorId).tryRecordRevision(connection.getHistory(), 0)) {
        LOGGER.info("Following cluster {}, which was recovered from {}", successorId, clusterId);
        bindCluster(successorId);
        return;
      }
    }
  }

  private void bindCluster(UUID selectedId) {
    clusterState = getClusterState(selectedId);
    clusterId = selectedId;
    acceptedTerm = 0;
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
  }

  private ClusterState getClusterState(UUID id) {
    return context.getConfig().processHistory().getClusterState(id);
  }

  /** Another cluster is checked only for want of a leader, since it may be a successor. */
  private void checkLeaders() {
    for (NodeLink link : allLinks) {
      if (link.getClusterId() == null) {
        continue;
      }
      RpcConnection connection = link.getConnection();
      Topology topology = connection.getTopology();
      boolean isOwnCluster = isOwnCluster(connection);
      boolean needsCheck =
          isOwnCluster
              ? topology.term() > acceptedTerm
                  || topology.leaderId() == connection.getWelcome().nodeId()
              : leader == null;
      if (needsCheck && !isRevoked(connection)) {
        verifier.checkLeader(connection, isOwnCluster);
      }
    }
  }

  private void acceptVerifiedLeaders() {
    for (RpcConnection connection : streamConnections().toList()) {
      Topology verified = verifier.findVerifiedTopology(connection);
      if (verified != null && verified.term() > acceptedTerm && tryRecordRevision(connection, 0)) {
        acceptedTerm = verified.term();
        acceptedLeaderId = verified.leaderId();
      }
    }
  }

  /** A second leader of the accepted term is in a copy of the cluster. */
  private boolean isAdmitted(RpcConnection connection) {
    Topology topology = connection.getTopology();
    return isOwnCluster(connection)
        && !isRevoked(connection)
        && (topology.leaderId() == 0
            ? topology.term() >= acceptedTerm
            : topology.term() == acceptedTerm && topology.leaderId() == acceptedLeaderId)
        && verifier.findMismatch(connection) == null
        && clusterState.findConflict(connection.getHistory()) == null;
  }

  private boolean isOwnCluster(RpcConnection connection) {
    return connection.getWelcome().clusterId().equals(clusterId);
  }

  private boolean isSuccessor(RpcConnection connection) {
    return clusterId != null && connection.getHistory().predecessorIds().contains(clusterId);
  }

  private Map<Endpoint, Welcome> getAnswers() {
    Map<Endpoint, Welcome> answers = new LinkedHashMap<>();
    streamLinks().forEach(link -> answers.compute(link.getEndpoint(), (_, _) -> link.getAnswer()));
    return answers;
  }

  /**
   * Prefers a topology with a leader, then a higher term, then the leader's own report. A node that
   * is catching up may name a leader without listing its endpoint.
   */
  private @Nullable Topology findNewestTopology() {
    return streamConnectedLinks()
        .filter(link -> !link.getTopology().members().isEmpty())
        .max(
            Comparator.<NodeLink, Boolean>comparing(link -> link.getTopology().leaderId() != 0)
                .thenComparingLong(link -> link.getTopology().term())
                .thenComparing(link -> link.getTopology().leaderId() == link.getNodeId())
                .thenComparing(link -> listsLeader(link.getTopology())))
        .map(NodeLink::getTopology)
        .orElse(null);
  }

  private static boolean listsLeader(Topology topology) {
    return topology.members().stream().anyMatch(member -> member.id() == topology.leaderId());
  }

  private @Nullable RpcConnection findLeader(Topology newest) {
    for (NodeLink link : connectedLinks) {
      Topology own = link.getTopology();
      boolean hasSteppedDown = own.term() >= newest.term() && own.leaderId() != link.getNodeId();
      if (link.getNodeId() == newest.leaderId()
          && !hasSteppedDown
          && verifier.hasResult(link.getConnection())) {
        return link.getConnection();
      }
    }
    return null;
  }

  /**
   * Dials the advertised endpoint of each member that no configured endpoint leads to. Only the
   * leader's own topology removes links, because a node that is catching up lists former members.
   */
  private void discoverMembers(Topology topology) {
    streamClusterLinks()
        .forEach(
            source ->
                configuredLinks.forEach(link -> link.recordAdvertisement(source.getTopology())));
    List<Endpoint> endpoints =
        topology.members().stream()
            .filter(member -> !isConfigured(member))
            .map(this::selectEndpoint)
            .toList();
    boolean isFromLeader =
        streamConnectedLinks()
            .anyMatch(link -> link.isLeader() && link.getTopology().equals(topology));
    for (NodeLink link : List.copyOf(discoveredLinks.values())) {
      if (isFromLeader && !endpoints.contains(link.getEndpoint())) {
        discoveredLinks.remove(link.getEndpoint());
        updateAllLinks();
        link.close();
      }
    }
    endpoints.forEach(this::dialMember);
  }

  private void dialMember(Endpoint endpoint) {
    addDiscoveredLink(endpoint).dialIfDue();
  }

  private NodeLink addDiscoveredLink(Endpoint endpoint) {
    NodeLink link = discoveredLinks.computeIfAbsent(endpoint, this::createLink);
    updateAllLinks();
    return link;
  }

  private void updateAllLinks() {
    allLinks = Stream.concat(configuredLinks.stream(), discoveredLinks.values().stream()).toList();
  }

  /** Nodes may spell one member's endpoint differently, so a working link is kept. */
  private Endpoint selectEndpoint(Member member) {
    return streamConnectedLinks()
        .filter(link -> link.getNodeId() == member.id())
        .map(NodeLink::getEndpoint)
        .findFirst()
        .orElse(member.endpoint());
  }

  private boolean isConfigured(Member member) {
    return configuredLinks.stream()
        .anyMatch(
            link ->
                link.getEndpoint().equals(member.endpoint())
                    || (link.getNodeId() == member.id()
                        && !isIgnored(link)
                        && !hasMoved(member, link)));
  }

  /** Returns whether {@code link} is down, and its node is known to have another endpoint. */
  private boolean hasMoved(Member member, NodeLink link) {
    return link.getClusterId() == null
        && (link.wasAdvertised()
            || discoveredLinks.containsKey(member.endpoint())
            || link.getTopology().members().stream()
                .anyMatch(
                    former ->
                        former.id() == member.id()
                            && !former.endpoint().equals(member.endpoint())));
  }

  private NodeLink createLink(Endpoint endpoint) {
    return new NodeLink(
        context,
        endpoint,
        this::onLinkChanged,
        (source, message) -> pushHandlers.forEach(handler -> handler.accept(source, message)));
  }

  private Stream<NodeLink> streamLinks() {
    return allLinks.stream();
  }

  private Stream<RpcConnection> streamConnections() {
    return streamLinks()
        .filter(link -> link.getClusterId() != null)
        .map(NodeLink::getConnection)
        .filter(connection -> !isRevoked(connection));
  }

  private boolean isIgnored(NodeLink link) {
    return link.getClusterId() != null && !isAdmitted(link.getConnection());
  }

  private Stream<NodeLink> streamConnectedLinks() {
    return streamClusterLinks().filter(link -> !isIgnored(link));
  }

  private Stream<NodeLink> streamClusterLinks() {
    return streamLinks().filter(link -> clusterId != null && clusterId.equals(link.getClusterId()));
  }

  private Stream<RpcException> streamDialFailures() {
    return configuredLinks.stream().flatMap(link -> Stream.ofNullable(link.getLastFailure()));
  }
}
