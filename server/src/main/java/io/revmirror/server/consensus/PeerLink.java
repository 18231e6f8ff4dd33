package io.revmirror.server.consensus;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.cluster.PeerState;
import io.revmirror.protocol.delay.PingTimer;
import io.revmirror.server.placement.DelayWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one peer. Both sides dial, because either may not know the other's endpoint.
 * Both prefer the connection that the lower id dialed, so that replies carry the TCP
 * acknowledgements.
 *
 * <p>All established connections lead to one process. Otherwise a former host that runs beside the
 * current one would take the link from it at each dial.
 */
final class PeerLink {
  private static final int MIN_REDIAL_TICKS = 2;
  private static final int MAX_REDIAL_TICKS = 25;
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

  private final NodeContext context;
  private final int peerId;
  private final PeerConnection.Listener listener;
  private final DelayWindow roundTrips;

  /** Accepted connections whose first {@code PeerState} has not arrived. */
  private final List<PeerConnection> pendingConnections = new ArrayList<>();

  private final PeerEndpoint endpoint = new PeerEndpoint();
  private @Nullable PeerConnection dialed;
  private @Nullable PeerConnection accepted;
  private WireVersion dialVersion = WireVersion.CURRENT;
  private boolean isConnectionRefused;
  private long rejectedProcessId;
  private int backoffTicks;
  private int ticksUntilDial;
  private String loggedDialFailure = "";

  PeerLink(NodeContext context, int peerId, PeerConnection.Listener listener) {
    this.context = context;
    this.peerId = peerId;
    this.listener = listener;
    roundTrips = new DelayWindow(peerId);
  }

  @Nullable Endpoint getEndpoint() {
    return endpoint.getCurrent();
  }

  @Nullable Endpoint getAnnouncedEndpoint() {
    return endpoint.getAnnounced();
  }

  /** Sets the endpoint to dial, or null to stop dialing. */
  void setEndpoint(@Nullable Endpoint endpoint) {
    this.endpoint.setConfigured(endpoint);
  }

  /** See {@link PeerEndpoint#markConfiguredAsOwn}. */
  void markEndpointAsOwn() {
    endpoint.markConfiguredAsOwn();
  }

  void addPendingConnection(PeerConnection connection) {
    pendingConnections.add(connection);
  }

  /**
   * Lets the process that sent {@code state} use {@code connection}, unless another process is
   * active on this link. One that {@code hasLoggedIncarnation} replaces even an active one.
   */
  boolean tryEstablish(PeerConnection connection, PeerState state, boolean hasLoggedIncarnation) {
    long processId = state.processId();
    List<PeerConnection> conflicts =
        getConnections().filter(other -> other.hasOtherProcess(processId)).toList();
    if (!hasLoggedIncarnation && conflicts.stream().anyMatch(PeerConnection::isActive)) {
      if (rejectedProcessId != processId) {
        rejectedProcessId = processId;
        LOGGER.warn(
            "Node {} ignores a second process with node id {} while the first is connected",
            context.getNodeId(),
            peerId);
      }
      return false;
    }
    conflicts.forEach(PeerConnection::close);
    if (pendingConnections.remove(connection)) {
      if (accepted != null) {
        accepted.close();
      }
      accepted = connection;
    }
    endpoint.recordConnection(state.endpoint(), connection.equals(dialed));
    isConnectionRefused = false;
    return true;
  }

  /** Returns whether the peer is not connected, and its host refused the last dial. */
  boolean isConnectionRefused() {
    return isConnectionRefused && accepted == null;
  }

  Optional<String> describeDialFailure() {
    return selectConnection() != null || loggedDialFailure.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "cannot connect to node " + peerId + " at " + getEndpoint() + ": " + loggedDialFailure);
  }

  Stream<PeerConnection> getConnections() {
    return Stream.concat(
        Stream.of(dialed, accepted).filter(Objects::nonNull), pendingConnections.stream());
  }

  /** Returns the connection to send on, or null if none is established. */
  @Nullable PeerConnection selectConnection() {
    boolean prefersDialed = accepted == null || context.getNodeId() < peerId;
    return prefersDialed && dialed != null && dialed.isEstablished() ? dialed : accepted;
  }

  /** Returns whether {@code connection} was the last established one. */
  boolean removeConnection(PeerConnection connection) {
    pendingConnections.remove(connection);
    if (connection.equals(accepted)) {
      accepted = null;
    } else if (connection.equals(dialed)) {
      dialed = null;
      WireVersion version = connection.getWireVersion();
      dialVersion =
          connection.isVersionRefused() && version.hasPrevious()
              ? version.getPrevious()
              : WireVersion.CURRENT;
      isConnectionRefused = connection.isConnectionRefused();
      backoffTicks =
          Math.clamp(
              connection.wasStable() ? 0 : 2L * backoffTicks, MIN_REDIAL_TICKS, MAX_REDIAL_TICKS);
      ticksUntilDial = backoffTicks;
      logDialFailure(connection.isEstablished() ? "" : connection.getCloseCause());
    }
    return connection.isEstablished() && selectConnection() == null;
  }

  boolean isUnused() {
    return getEndpoint() == null && getConnections().findAny().isEmpty();
  }

  /** Returns whether the peer is connected, and runs the current protocol version. */
  boolean usesCurrentVersion() {
    PeerConnection connection = selectConnection();
    return connection != null && connection.getWireVersion() == WireVersion.CURRENT;
  }

  /** Samples the round trip and returns its statistics. Call it once in each tick. */
  PeerPing.Delay sampleDelay() {
    if (dialed != null && accepted != null && dialed.isPingLost(accepted)) {
      roundTrips.recordLoss();
    }
    return roundTrips.addSample(getRoundTripNanos());
  }

  long getRoundTripNanos() {
    return dialed == null ? PingTimer.MAX_NANOS : dialed.getRoundTripNanos();
  }

  void sendPing(PeerPing ping) {
    if (dialed != null) {
      dialed.sendPing(ping);
    }
  }

  void tick(WireVersion minPeerVersion) {
    pendingConnections.forEach(PeerConnection::tick);
    if (accepted != null && !accepted.getWireVersion().isAtLeast(minPeerVersion)) {
      accepted.close();
    } else if (accepted != null) {
      accepted.tick();
    }
    // The peer may have been upgraded between its refusal and the next dial.
    WireVersion minVersion =
        accepted != null && accepted.getWireVersion().isAtLeast(minPeerVersion)
            ? accepted.getWireVersion()
            : minPeerVersion;
    if (dialed != null && !dialed.getWireVersion().isAtLeast(minVersion)) {
      dialed.close();
    } else if (dialed != null) {
      dialed.tick();
    } else if (getEndpoint() != null && --ticksUntilDial <= 0) {
      dialed =
          PeerConnection.dial(
              context,
              peerId,
              endpoint.selectForDial(accepted != null, context.getNanoTime()),
              dialVersion.isAtLeast(minVersion) ? dialVersion : minVersion,
              listener);
    }
  }

  void close() {
    getConnections().forEach(PeerConnection::close);
  }

  private void logDialFailure(String failure) {
    if (!failure.isEmpty() && !failure.equals(loggedDialFailure)) {
      LOGGER.info(
          "Node {} cannot connect to node {} at {}: {}",
          context.getNodeId(),
          peerId,
          getEndpoint(),
          failure);
    }
    loggedDialFailure = failure;
  }
}
