package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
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
 * <p>{@link NodeLinks} has the connections, and {@link ClusterBinding} decides which of them count.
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
  private final ClusterBinding binding;
  private final NodeLinks links;
  private final ConnectionFailures failures;
  private final List<Runnable> changeHandlers = new ArrayList<>();
  private final List<BiConsumer<RpcConnection, Message>> pushHandlers = new ArrayList<>();

  private List<NodeLink> connectedLinks = List.of();

  /** As the last leader listed them, without replicas. */
  private List<Endpoint> memberEndpoints = List.of();

  private boolean hasReplicas;

  private volatile String problem = "";
  private volatile @Nullable String historyMismatch;
  private long discoveryDeadlineNanos;
  private long tickCount;
  private long selectionTicks;
  private @Nullable RpcConnection leader;
  private boolean isLeaderConfirmed;

  /** Counted in ticks, so that a pause of this process is not taken for a loss of quorum. */
  private long leaderlessTicks;

  public ClusterConnections(ClientContext context) {
    this.context = context;
    selector = context.getConfig().selector();
    verifier = new LeaderVerifier(context.getConfig().processHistory(), this::onLinkChanged);
    replicaSelector = new ReplicaSelector(context);
    binding = new ClusterBinding(context.getConfig().processHistory(), verifier);
    links = new NodeLinks(selector.endpoints(), binding, this::createLink);
    failures = new ConnectionFailures(context, binding, links, verifier);
    context.addComponent(this::onTick, this::onClose);
  }

  /**
   * Binds this instance to the history that {@code previous} has seen. Neither loop may be running.
   */
  public void inheritState(ClusterConnections previous) {
    binding.inheritState(previous.binding);
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
    links.inheritDiscoveredLinks(previous.links);
  }

  /**
   * Takes the cluster id and the discovered members of {@code parent}, if it has selected a
   * cluster. Its loop may be running, but not the loop of this instance.
   */
  public void inheritBinding(ClusterConnections parent) {
    UUID parentClusterId = parent.getClusterId();
    if (parentClusterId != null) {
      bindCluster(parentClusterId);
      links.inheritDiscoveredLinks(parent.links);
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
    return binding.getClusterId();
  }

  /** Returns the ids of the connected cluster and of those from which it was recovered. */
  public Set<UUID> listContinuedClusterIds() {
    return Stream.concat(
            Stream.ofNullable(getClusterId()),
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
    return binding.getRevocations().findPeerRefusal(identity, context.getNanoTime());
  }

  /** Returns the highest revision that this process has read or committed. Thread-safe. */
  public long getMinReadRevision() {
    return binding.getClusterState().getMinReadRevision();
  }

  /** {@code revision} must have passed {@link #tryRecordRevision}. Thread-safe. */
  public void raiseMinReadRevision(long revision) {
    binding.getClusterState().raiseMinReadRevision(revision);
  }

  /** Returns the highest revision that a node has sent to this process. Thread-safe. */
  public long getSeenRevision() {
    return binding.getClusterState().getSeenRevision();
  }

  /** Returns a history that covers every revision that this process has seen. Thread-safe. */
  public ClusterHistory getHistory() {
    return binding.getClusterState().getHistory();
  }

  /**
   * Records that {@code connection} has just delivered the committed {@code revision}. The caller
   * must discard the message unless this returns true (P12).
   */
  public boolean tryRecordRevision(RpcConnection connection, long revision) {
    return binding.tryRecordRevision(connection, revision);
  }

  /**
   * Records the revision that {@code failure} reflects, if {@code connection} has just answered
   * with it. Returns that revision, or 0 if there is none or it belongs to another history.
   */
  public long recordFailureRevision(RpcConnection connection, RpcException failure) {
    long revision = connection.getAppliedRevision();
    return failure.getDelivery() == RpcException.Delivery.ANSWERED
            && failure.getCode().reflectsStoreState()
            && tryRecordRevision(connection, revision)
        ? revision
        : 0;
  }

  /** Returns the exception for the application, whose later reads include what it reflects (P5). */
  public RevmirrorException exposeFailure(RpcConnection connection, RpcException failure) {
    raiseMinReadRevision(recordFailureRevision(connection, failure));
    return Failures.fromRpc(failure);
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

  /** Throws if a renumbering at {@code viewRevision} has yet to reach this row. Thread-safe. */
  public void requireOrderedRevisions(long createRevision, long modRevision, long viewRevision) {
    List<SkippedRange> ranges = getHistory().skippedRanges();
    if (SkippedRange.isPartlyRenumbered(modRevision, viewRevision, ranges)
        || SkippedRange.isPartlyRenumbered(createRevision, viewRevision, ranges)) {
      throw Failures.fromCode(
          ErrorCode.NOT_READY,
          "at revision %d, a recovery has yet to renumber the row with modRevision %d"
              .formatted(viewRevision, modRevision));
    }
  }

  /**
   * Returns the failure of all operations while the only reachable leader contradicts or lacks what
   * this process has seen, else null. Thread-safe.
   */
  public @Nullable RevmirrorException findHistoryMismatch() {
    String mismatch = historyMismatch;
    if (mismatch == null) {
      return null;
    }
    boolean isCached = !binding.getClusterState().getCachedPositions().isEmpty();
    return Failures.fromCode(
        ErrorCode.HISTORY_MISMATCH,
        "%s; start the current disks, or %s to accept the loss"
            .formatted(
                mismatch,
                isCached
                    ? "stop the process and delete its cache directory"
                    : "restart the process"));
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
    return binding.isAdmitted(connection)
        && links
            .streamLinks()
            .anyMatch(link -> link.getEndpoint().equals(connection.getEndpoint()));
  }

  /**
   * Returns the {@link #tryRecordRevision} of a quorum read that starts now, which also requires
   * the revisions seen so far. A backlog on {@code connection} can delay a valid reply until a
   * newer leader is accepted. A valid reply also confirms the revoked identities.
   */
  public LongPredicate createReadCheck(RpcConnection connection) {
    Topology admittedTopology = isCurrent(connection) ? connection.getTopology() : null;
    long requiredRevision = binding.getClusterState().getRequiredRevision();
    long sentNanos = context.getNanoTime();
    return revision -> {
      boolean isValid =
          revision >= requiredRevision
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
    return links
        .streamLinks()
        .filter(link -> !links.isIgnored(link))
        .map(NodeLink::getEndpoint)
        .toList();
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
    links.getAllLinks().forEach(NodeLink::shortenBackoff);
    replicaSelector.suspendParking(links.getDiscoveredLinks());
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
            || (links.streamLinks().noneMatch(NodeLink::isFirstDialPending)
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
        && links.streamLinks().noneMatch(link -> link.hasResumed() && link.isLeader());
  }

  /**
   * Returns the cause if a majority of the configured endpoints reject this client, else null.
   * Without a leader, so do the members: the configured endpoints may be those of removed nodes.
   */
  public @Nullable RevmirrorException findAccessFailure() {
    RevmirrorException failure =
        connectedLinks.isEmpty() ? failures.findDenialByConfiguredNodes() : null;
    return failure != null || leader != null
        ? failure
        : failures.findDenialByMembers(memberEndpoints);
  }

  /** Returns the failure of an operation for which no leader was found. */
  public RevmirrorException createNoQuorumFailure() {
    RevmirrorException accessFailure = findAccessFailure();
    if (accessFailure != null) {
      return accessFailure;
    }
    RevmirrorException mismatch = findHistoryMismatch();
    return mismatch != null ? mismatch : failures.createMissingLeaderFailure();
  }

  private void publishProblem() {
    historyMismatch =
        isQuorumLost()
            ? links
                .streamConnections()
                .filter(
                    connection ->
                        binding.isOwnCluster(connection) || binding.isSuccessor(connection))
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
    if (leader != null && !binding.isAdmitted(leader)) {
      onLinkChanged();
    }
    publishProblem();
    boolean isDisputed = hasConnectedLink(link -> link.getTopology().leaderId() == 0);
    for (NodeLink link : links.getAllLinks()) {
      link.checkLiveness(getClusterId(), isDisputed);
    }
    if (isLeaderConfirmed != hasConnectedLink(NodeLink::confirmsLeader)) {
      onLinkChanged();
    }
    if (hasReplicas) {
      replicaSelector.updateDistances(links.getAllLinks(), connectedLinks);
      if (2 * leaderlessTicks * ClientContext.TICK_NANOS > MAX_FAILOVER_NANOS) {
        links.getDiscoveredLinks().forEach(NodeLink::markNeeded);
      }
      replicaSelector.parkUnneededLinks(
          links.getDiscoveredLinks().stream().filter(NodeLink::isReplica).toList(), connectedLinks);
    }
    boolean hasSpareNodes = leader != null && connectedLinks.size() >= MIN_RELAXED_LINK_COUNT;
    for (NodeLink link : links.getAllLinks()) {
      if (!hasSpareNodes) {
        link.shortenBackoff();
      }
      link.dialIfDue();
    }
    if (++tickCount % KEEPALIVE_INTERVAL_TICKS == 0) {
      // A node that lost power has left a half-open connection, which only a write reveals.
      links
          .streamLinks()
          .filter(link -> link.getClusterId() != null)
          .filter(link -> leader == null || links.isIgnored(link))
          .forEach(link -> link.getConnection().push(new ClientPing()));
      if (links.streamRevokedLinks().findAny().isPresent()) {
        connectedLinks.forEach(link -> checkForReinstatement(link.getConnection()));
      }
    }
    if (getClusterId() == null) {
      selectionTicks = links.getAnswers().isEmpty() ? 0 : selectionTicks + 1;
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
    links.streamLinks().forEach(NodeLink::close);
  }

  private void onLinkChanged() {
    context.checkLoopThread();
    if (context.isClosed()) {
      onClose();
      return;
    }
    if (getClusterId() == null) {
      selectCluster();
    }
    if (getClusterId() != null) {
      addRevokedNames();
      followSuccessor();
      checkLeaders();
      links.streamConnections().toList().forEach(binding::acceptVerifiedLeader);
    }
    Topology topology = findNewestTopology();
    if (topology != null) {
      links.discoverMembers(topology);
    }
    connectedLinks = links.streamConnectedLinks().toList();
    hasReplicas |= topology != null && topology.members().stream().anyMatch(Member::isReplica);
    if (hasReplicas) {
      replicaSelector.updateDistances(links.getAllLinks(), connectedLinks);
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
    for (NodeLink link : links.streamClusterLinks().toList()) {
      if (!binding.isRevoked(link.getConnection())) {
        binding.getRevocations().addNames(link.pollRevokedNames(), context.getNanoTime());
      }
    }
  }

  private void confirmRevocations(RpcConnection connection, long sentNanos) {
    if (binding
        .getRevocations()
        .confirmNames(connection.getRevokedNames(), sentNanos, context.getNanoTime())) {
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

  private void selectCluster() {
    Map<Endpoint, Welcome> answers = links.getAnswers();
    if (answers.isEmpty()) {
      return;
    }
    Optional<UUID> selectedId = selector.selectByMajority(answers);
    boolean hasTriedEndpoints =
        selectionTicks >= SELECTION_TIMEOUT_TICKS
            || links.getConfiguredLinks().stream().noneMatch(NodeLink::isFirstDialPending);
    if (selectedId.isEmpty() && hasTriedEndpoints) {
      selector.listOtherMembers(answers).forEach(links::dialMember);
      selectedId = selector.selectCluster(answers);
    }
    selectedId.ifPresent(this::bindCluster);
  }

  private void followSuccessor() {
    if (leader != null) {
      return;
    }
    for (RpcConnection connection :
        links.streamConnections().filter(binding::isSuccessor).toList()) {
      if (binding.tryRecordSuccessor(connection)) {
        UUID successorId = connection.getWelcome().clusterId();
        LOGGER.info(
            "Following cluster {}, which was recovered from {}", successorId, getClusterId());
        bindCluster(successorId);
        return;
      }
    }
  }

  private void bindCluster(UUID selectedId) {
    binding.bindCluster(selectedId);
    discoveryDeadlineNanos = context.getNanoTime() + DISCOVERY_TIMEOUT_NANOS;
  }

  /** Another cluster is checked only for want of a leader, since it may be a successor. */
  private void checkLeaders() {
    for (NodeLink link : links.getAllLinks()) {
      if (link.getClusterId() == null) {
        continue;
      }
      RpcConnection connection = link.getConnection();
      Topology topology = connection.getTopology();
      boolean isOwnCluster = binding.isOwnCluster(connection);
      boolean needsCheck =
          isOwnCluster
              ? topology.term() > binding.getAcceptedTerm()
                  || topology.leaderId() == connection.getWelcome().nodeId()
              : leader == null;
      if (needsCheck && !binding.isRevoked(connection)) {
        verifier.checkLeader(connection, isOwnCluster);
      }
    }
  }

  /**
   * Prefers a topology with a leader, then a higher term, then the leader's own report. A node that
   * is catching up may name a leader without listing its endpoint.
   */
  private @Nullable Topology findNewestTopology() {
    return links
        .streamConnectedLinks()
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

  private NodeLink createLink(Endpoint endpoint) {
    return new NodeLink(
        context,
        endpoint,
        this::onLinkChanged,
        (source, message) -> pushHandlers.forEach(handler -> handler.accept(source, message)));
  }
}
