package io.revmirror.client.internal.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.security.CertificateStatus;
import io.revmirror.protocol.snapshot.ClientPing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one endpoint, redialed with back-off while it is down. After a renewal of the
 * certificate it is replaced without a gap, because the node ends it at the old expiry.
 * Loop-confined.
 *
 * <p>A silent connection is replaced in the same way, and the link is down if that dial fails.
 * Silence does not close it, because a node that was only paused still holds its views.
 *
 * <p>While the endpoint leads to the wrong node, it is dialed again at growing intervals, because
 * its name may have resolved to a former address.
 */
public final class NodeLink implements RpcListener {
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(400);

  /** Applies to a node that the client does not need, which a whole fleet keeps dialing. */
  private static final long MAX_RELAXED_BACKOFF_NANOS = 4 * MAX_BACKOFF_NANOS;

  private static final long MAX_REDIAL_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** How long this link may lack a topology that another connection has delivered. */
  private static final long MAX_TOPOLOGY_LAG_NANOS = MILLISECONDS.toNanos(250);

  /** Longer than most failovers, which thus cause no heartbeat. */
  private static final long DISPUTE_HEARTBEAT_TICKS =
      MILLISECONDS.toNanos(500) / ClientContext.TICK_NANOS;

  private static final long DISPUTE_TIMEOUT_TICKS = 2 * DISPUTE_HEARTBEAT_TICKS;

  /** How long a replaced connection stays open for its views and outstanding calls. */
  private static final long DRAIN_NANOS = MINUTES.toNanos(60);

  private static final int MAX_DRAINING_CONNECTIONS = 4;

  /** At the highest rate these span more than a second, and so reveal a stall in each second. */
  private static final int ROUND_TRIP_COUNT = 16;

  /** Outlasts the permits that the node has issued, whose holder a barrier may have to reach. */
  private static final long PARKING_DELAY_TICKS = SECONDS.toNanos(5) / ClientContext.TICK_NANOS;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLink.class);

  private final ClientContext context;
  private final Endpoint endpoint;
  private final Runnable changeHandler;
  private final BiConsumer<RpcConnection, Message> pushHandler;

  private final LinkDistance distance;
  private boolean isDistant;
  private boolean isReplica;
  private boolean mayHoldViews;
  private long unneededTicks;
  private @Nullable RpcConnection connection;
  private @Nullable ReceiveTimer receiveTimer;

  /** Whether the connection is silent and a dial to replace it has failed. */
  private boolean isUnresponsive;

  private @Nullable RpcException lastFailure;
  private Topology topology = new Topology(0, 0, List.of());
  private List<String> unreadRevokedNames = List.of();
  private final List<RpcConnection> drainingConnections = new ArrayList<>();

  /** Identifies the certificate of this process with which the connection was dialed. */
  private Optional<CertificateStatus> dialedCertificate = Optional.empty();

  private RecentLatencies roundTrips = new RecentLatencies(ROUND_TRIP_COUNT);
  private boolean isSlow;

  /** For how long the node has named a leader and sent nothing, while another node names none. */
  private long disputedTicks;

  private int nodeId;
  private boolean wasAdvertised;
  private boolean isDialing;
  private long connectedNanos;

  /** Whether the endpoint led to another cluster or member than it should. */
  private boolean isMisdirected;

  /** Whether the node's topology has this endpoint for another member. */
  private boolean isListedForOtherNode;

  private boolean isClosed;
  private boolean hasLoggedDenial;
  private long backoffNanos;
  private long nextDialNanos;

  /** The part of the back-off after a failed dial that {@link #shortenBackoff} removes. */
  private long extraBackoffNanos;

  private OptionalLong suspectedNanos = OptionalLong.empty();
  private OptionalLong topologyDeadlineNanos = OptionalLong.empty();

  NodeLink(
      ClientContext context,
      Endpoint endpoint,
      Runnable changeHandler,
      BiConsumer<RpcConnection, Message> pushHandler) {
    this.context = context;
    this.endpoint = endpoint;
    this.changeHandler = changeHandler;
    this.pushHandler = pushHandler;
    this.nextDialNanos = context.getNanoTime();
    this.distance = new LinkDistance(context, changeHandler);
  }

  /** Returns the connection of a link that {@link ClusterConnections} has just returned. */
  public RpcConnection getConnection() {
    context.checkLoopThread();
    return requireNonNull(connection);
  }

  /** See {@link RpcConnection#isReceivingMessage(long)}. */
  public boolean isReceivingMessage(long maxIdleNanos) {
    return connection != null && connection.isReceivingMessage(maxIdleNanos);
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the id from the last handshake, or 0 before the first. */
  public int getNodeId() {
    return nodeId;
  }

  /** Records that the node was silent, lagging or failing, so that other nodes are preferred. */
  public void markSuspected() {
    context.checkLoopThread();
    suspectedNanos = OptionalLong.of(context.getNanoTime());
  }

  /** Records that a view was requested on the connection, so that the link is never parked. */
  public void markViewSource() {
    mayHoldViews = true;
  }

  /** Takes a slot for the subscription on {@code stream}, or learns that the replica is full. */
  public void claimStreamSlot(RpcConnection stream) {
    if (isReplica) {
      distance.claimSlot(stream);
    }
  }

  /**
   * Takes the topology of a further connection to the endpoint. If it is newer and this link's
   * connection delivers none in time, that may be half-open, and is replaced.
   */
  public void expectTopology(Topology expected) {
    context.checkLoopThread();
    boolean isNewer =
        expected.term() == topology.term()
            ? expected.leaderId() != 0 && topology.leaderId() == 0
            : expected.term() > topology.term();
    if (isNewer && topologyDeadlineNanos.isEmpty()) {
      topologyDeadlineNanos = OptionalLong.of(context.getNanoTime() + MAX_TOPOLOGY_LAG_NANOS);
    }
  }

  /** Opens a further connection to the endpoint. */
  public CompletableFuture<RpcConnection> openConnection(
      @Nullable UUID clusterId, RpcListener listener) {
    Hello hello = Hello.forClient(clusterId, context.getConfig().clientName());
    return RpcConnection.connectWithoutFallback(
        context.getEnvironment().getNetwork(),
        context.getLoop(),
        endpoint,
        hello,
        HANDSHAKE_TIMEOUT_NANOS,
        listener);
  }

  @Override
  public void onPush(RpcConnection source, Message message) {
    if (!source.equals(connection)) {
      return;
    }
    if (message instanceof ClientPing) {
      source.push(message);
    } else if (message instanceof RevokedIdentities revoked) {
      unreadRevokedNames = revoked.names();
      changeHandler.run();
    } else if (message instanceof ClusterHistory) {
      changeHandler.run();
    } else if (message instanceof Topology pushed) {
      setTopology(pushed);
      // A leader is not probed, and may lose its role because it has become slow.
      roundTrips = isLeader() ? new RecentLatencies(ROUND_TRIP_COUNT) : roundTrips;
      changeHandler.run();
    } else {
      pushHandler.accept(source, message);
    }
  }

  @Override
  public void onClose(RpcConnection source) {
    drainingConnections.remove(source);
    if (source.equals(connection)) {
      connection = null;
      receiveTimer = null;
      isUnresponsive = false;
      nextDialNanos = isMisdirected ? context.getNanoTime() : nextDialNanos;
      isMisdirected = false;
      changeHandler.run();
    }
  }

  /** Returns the node's identity with its latest topology, or null while the link is down. */
  @Nullable Welcome getAnswer() {
    UUID clusterId = getClusterId();
    return clusterId == null ? null : new Welcome(clusterId, nodeId, topology);
  }

  /** Returns the cluster of the node, or null while the link is down. */
  @Nullable UUID getClusterId() {
    return connection == null || !connection.isOpen() || isUnresponsive
        ? null
        : connection.getWelcome().clusterId();
  }

  /**
   * Returns whether the link is down, but still has a connection to a node of {@code clusterId}.
   */
  boolean hasUnresponsiveNode(@Nullable UUID clusterId) {
    return isUnresponsive && requireNonNull(connection).getWelcome().clusterId().equals(clusterId);
  }

  Topology getTopology() {
    return topology;
  }

  /** Records whether {@code reported}, from any node, lists this endpoint for this link's node. */
  void recordAdvertisement(Topology reported) {
    Member member = reported.findMember(nodeId);
    wasAdvertised |= member != null && member.endpoint().equals(endpoint);
  }

  /** Returns whether a node has ever listed this endpoint, so that it is no proxy of the client. */
  boolean wasAdvertised() {
    return wasAdvertised;
  }

  boolean isLeader() {
    return topology.leaderId() == nodeId;
  }

  /** Returns the revoked names that the node has pushed, once for each push. */
  List<String> pollRevokedNames() {
    List<String> names = unreadRevokedNames;
    unreadRevokedNames = List.of();
    return names;
  }

  RecentLatencies getRoundTrips() {
    return roundTrips;
  }

  boolean isSlow() {
    return isSlow;
  }

  void setSlow(boolean isSlow) {
    this.isSlow = isSlow;
  }

  boolean isReplica() {
    return isReplica;
  }

  LinkDistance getDistance() {
    return distance;
  }

  /** Returns whether another working node is much nearer. Always false without replicas. */
  boolean isDistant() {
    return isDistant;
  }

  void setDistant(boolean isDistant) {
    this.isDistant = isDistant;
  }

  /** Returns whether the link is down on purpose. */
  boolean isParked() {
    return unneededTicks > PARKING_DELAY_TICKS;
  }

  void markNeeded() {
    unneededTicks = 0;
    dialIfDue();
  }

  /** Counts a tick in which the client does not need the node. */
  void parkIfIdle() {
    if (!mayHoldViews && unneededTicks++ == PARKING_DELAY_TICKS) {
      roundTrips = new RecentLatencies(ROUND_TRIP_COUNT);
      isSlow = false;
      lastFailure = null;
      if (connection != null) {
        connection.close();
      }
    }
  }

  OptionalLong getSuspectedNanos() {
    return suspectedNanos;
  }

  /** Returns why the last dial failed, or null if it succeeded or none has ended. */
  @Nullable RpcException getLastFailure() {
    return lastFailure;
  }

  boolean isFirstDialPending() {
    return nodeId == 0 && lastFailure == null;
  }

  /**
   * Counts one tick, and sends a heartbeat on an idle connection. Any reply shows that it works.
   *
   * @param expectedClusterId null while the client is not bound
   * @param isLeaderDisputed whether any connected node reports that it has no leader
   */
  void checkLiveness(@Nullable UUID expectedClusterId, boolean isLeaderDisputed) {
    if (receiveTimer == null) {
      return;
    }
    isMisdirected =
        isListedForOtherNode || !getConnection().getWelcome().clusterId().equals(expectedClusterId);
    receiveTimer.countTick();
    disputedTicks =
        isLeaderDisputed && topology.leaderId() != 0 && receiveTimer.isIdle()
            ? disputedTicks + 1
            : 0;
    if (receiveTimer.isHeartbeatDue() || disputedTicks == DISPUTE_HEARTBEAT_TICKS) {
      var _ = getConnection().call(new DelayProbe(), HANDSHAKE_TIMEOUT_NANOS);
    }
    if (hasResumed()) {
      markResponsive();
    }
  }

  /**
   * Returns whether the node names a leader, unless it has left the heartbeat unanswered that
   * followed another node's report of none. A paused node never withdraws its report.
   */
  boolean confirmsLeader() {
    return topology.leaderId() != 0
        && (disputedTicks < DISPUTE_TIMEOUT_TICKS
            || receiveTimer == null
            || !receiveTimer.isIdle());
  }

  /** Returns whether the link is down only until the next {@link #checkLiveness}. */
  boolean hasResumed() {
    return isUnresponsive && !isSilent();
  }

  /** Limits the current back-off to that of a node which the client may need. */
  void shortenBackoff() {
    extraBackoffNanos = 0;
  }

  void dialIfDue() {
    if (needsNewConnection()
        && !isDialing
        && context.hasPassed(nextDialNanos + extraBackoffNanos)) {
      isDialing = true;
      extraBackoffNanos = 0;
      Optional<CertificateStatus> certificate = getCertificate();
      Futures.handleReply(
          openConnection(null, this),
          opened -> onConnected(opened, certificate),
          this::onDialFailed);
    }
  }

  void close() {
    isClosed = true;
    drainingConnections.forEach(RpcConnection::close);
    if (connection != null) {
      connection.close();
    }
  }

  private boolean needsNewConnection() {
    return !isParked() && (isMisdirected || isConnectionUnusable());
  }

  private boolean isConnectionUnusable() {
    return connection == null
        || isSilent()
        || (topologyDeadlineNanos.isPresent()
            && context.hasPassed(topologyDeadlineNanos.getAsLong()))
        || !getCertificate().equals(dialedCertificate);
  }

  private boolean isSilent() {
    return receiveTimer != null && receiveTimer.isSilent();
  }

  /** Returns whether the node has accepted a newer certificate of this process than {@code old}. */
  public boolean hasReplacedCertificate(Optional<CertificateStatus> old) {
    return !dialedCertificate.equals(old) && dialedCertificate.equals(getCertificate());
  }

  /** Returns the certificate with which this process dials now. */
  public Optional<CertificateStatus> getCertificate() {
    return context.getEnvironment().getCertificateStatus().map(CertificateStatus::withoutWarning);
  }

  private void onConnected(RpcConnection opened, Optional<CertificateStatus> certificate) {
    context.checkLoopThread();
    isDialing = false;
    if (isClosed || !needsNewConnection()) {
      opened.close();
      return;
    }
    if (!isConnectionUnusable() && isSameNode(opened)) {
      opened.close();
      postponeRedial();
      return;
    }
    if (receiveTimer != null && receiveTimer.tryStartGracePeriod()) {
      // A node that resumes from a pause answers a handshake before the earlier heartbeat.
      opened.close();
      nextDialNanos = context.getNanoTime() + MAX_BACKOFF_NANOS;
      return;
    }
    if (connection != null) {
      drainingConnections.add(connection);
      context.getLoop().schedule(DRAIN_NANOS, connection::close);
      if (drainingConnections.size() > MAX_DRAINING_CONNECTIONS) {
        drainingConnections.removeFirst().close();
      }
    }
    connection = opened;
    connectedNanos = context.getNanoTime();
    isMisdirected = false;
    receiveTimer = new ReceiveTimer(opened);
    dialedCertificate = certificate;
    unreadRevokedNames = List.of();
    nodeId = opened.getWelcome().nodeId();
    setTopology(opened.getWelcome().topology());
    markResponsive();
  }

  private boolean isSameNode(RpcConnection opened) {
    return opened.getWelcome().nodeId() == nodeId
        && opened.getWelcome().clusterId().equals(getClusterId());
  }

  /** A name usually gets its new address soon, but a wrong endpoint stays wrong. */
  private void postponeRedial() {
    long nowNanos = context.getNanoTime();
    nextDialNanos =
        nowNanos
            + Math.clamp(
                (nowNanos - connectedNanos) / 4, MAX_BACKOFF_NANOS, MAX_REDIAL_INTERVAL_NANOS);
  }

  private void setTopology(Topology reported) {
    topology = reported;
    isReplica = reported.isReplica(nodeId);
    isListedForOtherNode =
        reported.members().stream()
            .anyMatch(member -> member.endpoint().equals(endpoint) && member.id() != nodeId);
    disputedTicks = 0;
    topologyDeadlineNanos = OptionalLong.empty();
  }

  private void markResponsive() {
    isUnresponsive = false;
    lastFailure = null;
    backoffNanos = 0;
    extraBackoffNanos = 0;
    hasLoggedDenial = false;
    changeHandler.run();
  }

  private void onDialFailed(RpcException failure) {
    context.checkLoopThread();
    isDialing = false;
    if (!isConnectionUnusable()) {
      if (isMisdirected) {
        postponeRedial();
      }
      return;
    }
    isUnresponsive |= isSilent();
    if (Failures.isAccessDenied(failure.getCode()) && !hasLoggedDenial) {
      hasLoggedDenial = true;
      LOGGER.warn("Cannot connect to {}: {}", endpoint, failure.getMessage());
    }
    lastFailure = failure;
    backoffNanos =
        Math.clamp(2 * backoffNanos, ClientContext.TICK_NANOS, MAX_RELAXED_BACKOFF_NANOS);
    nextDialNanos = context.getNanoTime() + Math.min(backoffNanos, MAX_BACKOFF_NANOS);
    extraBackoffNanos = Math.max(0, backoffNanos - MAX_BACKOFF_NANOS);
    changeHandler.run();
  }
}
