package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.ClusterFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.snapshot.ClientPing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every node. A new leader therefore announces itself on a connection that is
 * already open, and a failover costs the client neither polling nor a handshake. Loop-confined.
 *
 * <p>{@link ClusterSelector} fixes the cluster id. Nodes of other clusters are ignored, and so are
 * those that the {@link TermFence} excludes. The client follows a restored cluster, which has a new
 * id, only if a majority of the configured endpoints report that id, and either no node of the old
 * one answers or the {@link RestoreDetector} confirms the replacement.
 */
public final class ClusterConnections {
  /** How long an operation waits for a leader: longer than a failover, yet a prompt refusal. */
  public static final long MAX_FAILOVER_NANOS = SECONDS.toNanos(2);

  private static final long DISCOVERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
  private static final int KEEPALIVE_INTERVAL_TICKS = 10;

  /** How long after the first answer a silent endpoint counts as unreachable. */
  private static final int SELECTION_TIMEOUT_TICKS = 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterConnections.class);

  private final ClientContext context;
  private final ClusterSelector selector;
  private final List<NodeLink> configuredLinks;
  private final Map<Endpoint, NodeLink> discoveredLinks = new LinkedHashMap<>();
  private final List<Runnable> changeHandlers = new ArrayList<>();
  private final List<BiConsumer<RpcConnection, Message>> pushHandlers = new ArrayList<>();

  private List<NodeLink> connectedLinks = List.of();
  private volatile @Nullable UUID clusterId;
  private volatile boolean hasConnectedNode;
  private volatile String problem = "";
  private volatile Set<String> revokedNames = Set.of();
  private long discoveryDeadlineNanos;
  private long tickCount;
  private long selectionTicks;
  private volatile TermFence fence = new TermFence(this::onLinkChanged);
  private @Nullable RpcConnection leader;
  private RestoreDetector restoreDetector = new RestoreDetector();

  /** Counted in ticks, so that a pause of this process is not taken for a loss of quorum. */
  private long leaderlessTicks;

  private volatile ClusterFloor revisionFloor = new ClusterFloor();

  /** The floor of the clusters that this client used before the current one. */
  private volatile long inheritedFloor;

  public ClusterConnections(ClientContext context) {
    this.context = context;
    selector = context.getConfig().selector();
    configuredLinks = selector.endpoints().stream().map(this::createLink).toList();
    context.addComponent(this::onTick, this::onClose);
  }

  /**
   * Binds this instance to the history that {@code previous} has seen. Neither loop may be running.
   */
  public void inheritState(ClusterConnections previous) {
    clusterId = previous.clusterId;
    revisionFloor = previous.revisionFloor;
    inheritedFloor = previous.inheritedFloor;
    revokedNames = previous.revokedNames;
    restoreDetector = previous.restoreDetector;
    fence.inheritState(previous.fence);
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
    previous
        .discoveredLinks
        .keySet()
        .forEach(endpoint -> discoveredLinks.put(endpoint, createLink(endpoint)));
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

  /** Returns why no leader is reachable, or an empty string if one is. Thread-safe. */
  public String getProblem() {
    return problem;
  }

  /** Returns whether a node has reported {@code identity} as revoked. Thread-safe. */
  public boolean isRevoked(Identity identity) {
    return identity.matchesAnyName(revokedNames::contains);
  }

  /** Returns why {@code identity} gets no snapshot chunk, or null. Thread-safe. */
  public @Nullable Failure findPeerRefusal(Identity identity) {
    if (isRevoked(identity)) {
      return RevokedIdentities.createRefusal(identity);
    }
    return hasConnectedNode
        ? null
        : new Failure(
            ErrorCode.UNAVAILABLE,
            "this mirror has no connection to a node, so it misses revocations");
  }

  /** Returns the highest revision of the cluster that this process has seen. Thread-safe. */
  public long getRevisionFloor() {
    return Math.max(revisionFloor.getRevision(), inheritedFloor);
  }

  /** See {@link ClusterFloor#raiseRevision}. Thread-safe. */
  public void raiseRevisionFloor(long revision) {
    revisionFloor.raiseRevision(revision, fence.getCommitTerm());
  }

  /** Records a range that the stream has shown, perhaps before any leader has reported it. */
  public void recordSkippedRange(SkippedRange range) {
    revisionFloor.addSkippedRange(range.afterRevision(), range.beforeRevision());
  }

  /**
   * Throws if a vouch is known to have lost {@code revision}, or the revision of a late reply.
   * Thread-safe.
   */
  public void requireNotLost(long revision) {
    // A client follows a restore whatever commits it had seen in the former cluster.
    requireKept(revision == inheritedFloor ? 0 : revision);
  }

  private void requireKept(long revision) {
    ClusterFloor floor = revisionFloor;
    long lostRevision = floor.isLost(revision) ? revision : floor.getLateLostRevision();
    if (lostRevision != 0) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          SkippedRange.describeLoss(lostRevision, floor.isLost(lostRevision)));
    }
  }

  /** Like {@link #requireNotLost}, for a caller's revision, whose term is unknown. Thread-safe. */
  public void requireUnambiguous(long revision) {
    requireKept(revision);
    if (revisionFloor.isOmitted(revision)) {
      throw Failures.fromCode(ErrorCode.HISTORY_MISMATCH, SkippedRange.describeOmission(revision));
    }
    if (revisionFloor.isAmbiguous(revision)) {
      throw Failures.fromCode(ErrorCode.HISTORY_MISMATCH, SkippedRange.describeAmbiguity(revision));
    }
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
    return connection.getWelcome().clusterId().equals(clusterId)
        && fence.isAdmitted(connection.getTopology(), connection.getWelcome().clusterId())
        && streamLinks().anyMatch(link -> link.getEndpoint().equals(connection.getEndpoint()));
  }

  /**
   * Returns a test of whether the reply to a call that starts now comes from the current history. A
   * backlog on {@code connection} can delay a valid reply until a newer leader is accepted.
   */
  public BooleanSupplier createReplyCheck(RpcConnection connection) {
    Topology admittedTopology = isCurrent(connection) ? connection.getTopology() : null;
    TermFence admittingFence = fence;
    long vouchCount = getVouchCount();
    return () ->
        (connection.getTopology().equals(admittedTopology)
                && fence.equals(admittingFence)
                && getVouchCount() == vouchCount)
            || isCurrent(connection);
  }

  /** Returns whether {@code topology} follows a vouch that may have lost a seen commit. */
  public boolean followsUnacceptedVouch(Topology topology) {
    context.checkLoopThread();
    return fence.followsVouch(topology);
  }

  /** Records the revision of a probe's answer, which every later leader must have. */
  public void recordProbe(long revision) {
    context.checkLoopThread();
    fence.recordProbe(revision);
  }

  /** Returns a number that rises when this client accepts the first leader after a vouch. */
  public long getVouchCount() {
    return fence.getAcceptedTerm() / Topology.TERMS_PER_VOUCH;
  }

  /** Returns whether the only reachable leader lacks commits that this process has seen. */
  public boolean hasLostCommits() {
    return isQuorumLost() && fence.findRegression() != null;
  }

  /** Returns the endpoints of all known nodes, except those that are connected and ignored. */
  public List<Endpoint> getEndpoints() {
    return streamLinks().filter(link -> !isIgnored(link)).map(NodeLink::getEndpoint).toList();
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
            || streamLinks().noneMatch(NodeLink::isFirstDialPending));
  }

  /** Returns whether no leader has been reachable for longer than a failover takes. */
  public boolean isQuorumLost() {
    return leader == null
        && leaderlessTicks * ClientContext.TICK_NANOS > MAX_FAILOVER_NANOS
        && streamLinks().noneMatch(link -> link.hasResumed() && link.isLeader());
  }

  /** Returns the cause if a majority of the configured endpoints reject this client, else null. */
  public @Nullable RevmirrorException findAccessFailure() {
    List<RpcException> denials =
        streamDialFailures().filter(failure -> Failures.isAccessDenied(failure.getCode())).toList();
    return connectedLinks.isEmpty() && 2 * denials.size() > configuredLinks.size()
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
    Map<Endpoint, Welcome> answers = getAnswers();
    List<UUID> reportedIds = selector.listClusterIds(answers);
    if (streamClusterLinks().findAny().isEmpty() && !reportedIds.isEmpty()) {
      return Failures.fromCode(
          answers.keySet().containsAll(selector.endpoints()) && !hasUnresponsiveNode()
              ? ErrorCode.CLUSTER_MISMATCH
              : ErrorCode.NO_QUORUM,
          clusterId == null
              ? selector.describeAmbiguity(answers)
              : "the reachable endpoints are in clusters %s, not %s; the store was replaced, or the endpoints are wrong"
                  .formatted(reportedIds, clusterId));
    }
    List<String> clauses = new ArrayList<>();
    clauses.add(
        "no leader with a majority is among the %d reachable nodes"
            .formatted(streamClusterLinks().count()));
    Optional.ofNullable(fence.findRegression()).ifPresent(clauses::add);
    streamClusterLinks()
        .filter(link -> isIgnored(link) && fence.getAcceptedTerm() > 0)
        .forEach(
            link ->
                clauses.add(
                    "%s in term %d is ignored after term %d"
                        .formatted(
                            link.getEndpoint(),
                            link.getTopology().term(),
                            fence.getAcceptedTerm())));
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
    // A silent node keeps the connection of a client that the others have revoked.
    hasConnectedNode =
        leader != null
            || (!connectedLinks.isEmpty()
                && streamDialFailures()
                    .noneMatch(failure -> Failures.isAccessDenied(failure.getCode())));
    problem = leader == null ? String.valueOf(createNoQuorumFailure().getMessage()) : "";
  }

  private void onTick() {
    boolean wasQuorumLost = isQuorumLost();
    leaderlessTicks = leader == null ? leaderlessTicks + 1 : 0;
    if (isQuorumLost() && !wasQuorumLost && findOtherMajority().isPresent()) {
      onLinkChanged();
    }
    publishProblem();
    streamLinks().toList().forEach(link -> link.checkLiveness(clusterId));
    streamLinks().forEach(NodeLink::dialIfDue);
    if (++tickCount % KEEPALIVE_INTERVAL_TICKS == 0) {
      // A node that lost power has left a half-open connection, which only a write reveals.
      streamLinks()
          .filter(link -> link.getClusterId() != null)
          .filter(link -> leader == null || isIgnored(link))
          .forEach(link -> link.getConnection().push(new ClientPing()));
    }
    if (clusterId == null) {
      selectionTicks = getAnswers().isEmpty() ? 0 : selectionTicks + 1;
      if (selectionTicks == SELECTION_TIMEOUT_TICKS) {
        onLinkChanged();
      }
    } else {
      checkNewLeaders();
    }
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
    selectCluster();
    checkNewLeaders();
    Topology topology = findNewestTopology();
    if (topology != null) {
      discoverMembers(topology);
    }
    connectedLinks = streamConnectedLinks().toList();
    leader = topology == null ? null : findLeader(topology);
    if (topology != null && leader != null) {
      leaderlessTicks = 0;
      restoreDetector.recordLeader(
          leader.getWelcome().clusterId(), topology, getAnswers().values());
    } else if (topology == null && findOtherMajority().isPresent()) {
      // The configured endpoints may be aliases of the advertised ones.
      restoreDetector.getVoterEndpoints().stream()
          .filter(endpoint -> !selector.endpoints().contains(endpoint))
          .forEach(this::dialMember);
    }
    publishProblem();
    updateRevokedNames();
    changeHandlers.forEach(Runnable::run);
  }

  /** Any node can add a name, but only the leader's list shows that one has been reinstated. */
  private void updateRevokedNames() {
    RpcConnection currentLeader = leader;
    boolean isComplete =
        currentLeader != null
            && connectedLinks.stream()
                .anyMatch(
                    link ->
                        link.getNodeId() == currentLeader.getWelcome().nodeId()
                            && link.hasRevokedNames());
    Set<String> names = new HashSet<>(isComplete ? Set.of() : revokedNames);
    connectedLinks.forEach(link -> names.addAll(link.getRevokedNames()));
    revokedNames = names;
  }

  private void selectCluster() {
    UUID currentId = clusterId;
    if (currentId != null && streamClusterLinks().findAny().isPresent()) {
      findOtherMajority()
          .filter(id -> isQuorumLost() && restoreDetector.isReplacedBy(currentId, id, getAnswers()))
          .ifPresent(this::switchCluster);
      return;
    }
    Map<Endpoint, Welcome> answers = getAnswers();
    Optional<UUID> selectedId = selector.selectByMajority(answers);
    boolean hasTriedEndpoints =
        selectionTicks >= SELECTION_TIMEOUT_TICKS
            || configuredLinks.stream().noneMatch(NodeLink::isFirstDialPending);
    if (selectedId.isEmpty() && clusterId == null && hasTriedEndpoints) {
      selector.listOtherMembers(answers).forEach(this::dialMember);
      selectedId = selector.selectCluster(answers);
    }
    selectedId
        .filter(selector.listClusterIds(answers)::contains)
        .filter(id -> !(hasUnresponsiveNode() && restoreDetector.hasCoexisted(id)))
        .ifPresent(this::switchCluster);
  }

  /** Returns whether a node of the client's cluster may be only paused or partitioned. */
  private boolean hasUnresponsiveNode() {
    return streamLinks().anyMatch(link -> link.hasUnresponsiveNode(clusterId));
  }

  /** Returns the cluster of most configured endpoints, unless it is the client's. */
  private Optional<UUID> findOtherMajority() {
    return selector.selectByMajority(getAnswers()).filter(id -> !id.equals(clusterId));
  }

  private void switchCluster(UUID selectedId) {
    if (clusterId != null) {
      LOGGER.warn("Cluster {} has been replaced by cluster {}", clusterId, selectedId);
    }
    clusterId = selectedId;
    inheritedFloor = Math.max(getRevisionFloor(), fence.getProbedRevision());
    revisionFloor = context.getConfig().revisionFloors().apply(selectedId);
    fence = new TermFence(this::onLinkChanged);
    restoreDetector = new RestoreDetector();
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
  }

  private void checkNewLeaders() {
    streamClusterLinks().toList().forEach(link -> fence.checkNewLeader(link, revisionFloor));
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
      if (link.getNodeId() == newest.leaderId() && !hasSteppedDown) {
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
        link.close();
      }
    }
    endpoints.forEach(this::dialMember);
  }

  private void dialMember(Endpoint endpoint) {
    discoveredLinks.computeIfAbsent(endpoint, this::createLink).dialIfDue();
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
    return Stream.concat(configuredLinks.stream(), discoveredLinks.values().stream());
  }

  /** Returns whether {@code link} is connected to another cluster or to a fenced node. */
  private boolean isIgnored(NodeLink link) {
    UUID reportedId = link.getClusterId();
    return reportedId != null
        && !(reportedId.equals(clusterId) && fence.isAdmitted(link.getTopology(), reportedId));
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
