package io.revmirror.server.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.cluster.PeerPong;
import io.revmirror.protocol.cluster.PeerState;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.delay.PingTimer;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a peer, on the core loop.
 *
 * <p>Both sides send heartbeats and close a silent connection. Otherwise TCP's retransmission
 * back-off would keep the link down long after a partition has healed. Silence is counted in ticks,
 * so a pause of this process closes nothing.
 *
 * <p>The dialing side measures the round trip, with one ping outstanding. Of a link's two
 * connections, one carries the Raft messages, so its pings wait in the same queues. The other is
 * otherwise silent, so a lost packet costs it a retransmission timeout, which makes loss
 * measurable. Heartbeats accompany a ping or pong if they can, to preserve that silence.
 */
final class PeerConnection implements ConnectionHandler {
  private static final long HEARTBEAT_TICKS = MILLISECONDS.toNanos(250) / RaftDriver.TICK_NANOS;
  private static final long ACTIVITY_TIMEOUT_TICKS = 3 * HEARTBEAT_TICKS;

  /** Half of the least retransmission timeout of Linux. */
  private static final long PING_TIMEOUT_TICKS = MILLISECONDS.toNanos(100) / RaftDriver.TICK_NANOS;

  private static final long SILENCE_TIMEOUT_TICKS = SECONDS.toNanos(3) / RaftDriver.TICK_NANOS;

  /** Receives the events of all peer connections. */
  interface Listener {
    void onAccepted(PeerConnection connection);

    /** Returns whether the process that sent {@code firstState} may act as its node id. */
    boolean tryEstablish(PeerConnection connection, PeerState firstState);

    boolean isRevoked(PeerConnection connection);

    void onMessage(int peerId, Message message);

    void onClosed(PeerConnection connection);

    void sendHeartbeat(PeerConnection connection);

    /** Returns the loop that should read and write the sockets. Thread-safe. */
    EventLoop getSocketLoop();
  }

  private final NodeContext context;
  private final int peerId;
  private final Listener listener;
  private final PeerSocket socket;
  private final PingTimer pingTimer = new PingTimer();
  private @Nullable Connection connection;
  private boolean isWelcomed;
  private boolean isEstablished;
  private long processId;
  private boolean isVersionRefused;
  private boolean isClusterRefused;
  private boolean isConnectionRefused;
  private long ageTicks;
  private long silentTicks;
  private long ticksSinceHeartbeat;
  private long pingSentTick;
  private String closeCause = "the handshake did not complete";

  private PeerConnection(NodeContext context, int peerId, Listener listener, boolean isWelcomed) {
    this.context = context;
    this.peerId = peerId;
    this.listener = listener;
    this.isWelcomed = isWelcomed;
    socket = new PeerSocket(context.coreLoop().getUnguardedLoop(), listener::getSocketLoop, this);
  }

  static PeerConnection dial(
      NodeContext context, int peerId, Endpoint endpoint, WireVersion version, Listener listener) {
    PeerConnection handler = new PeerConnection(context, peerId, listener, false);
    handler.connection =
        context
            .environment()
            .getNetwork()
            .connect(endpoint, context.coreLoop().getUnguardedLoop(), handler.socket);
    handler.connection.setWireVersion(version);
    return handler;
  }

  /** Takes over a connection whose {@link Hello} has been accepted. */
  static void accept(NodeContext context, int peerId, Connection connection, Listener listener) {
    connection.moveTo(
        context.coreLoop().getUnguardedLoop(),
        new PeerConnection(context, peerId, listener, true).socket);
  }

  int getPeerId() {
    return peerId;
  }

  /** Returns whether the first {@link PeerState} was accepted. It stays true after a close. */
  boolean isEstablished() {
    return isEstablished;
  }

  /** Returns whether the connection is established with a process other than {@code otherId}. */
  boolean hasOtherProcess(long otherId) {
    return isEstablished && processId != otherId;
  }

  boolean isActive() {
    return silentTicks < ACTIVITY_TIMEOUT_TICKS;
  }

  /** Returns whether the peer's host answered that nothing listens on the port. */
  boolean isConnectionRefused() {
    return isConnectionRefused;
  }

  WireVersion getWireVersion() {
    return requireNonNull(connection).getWireVersion();
  }

  Identity getIdentity() {
    return requireNonNull(connection).getIdentity();
  }

  /** Returns whether the peer belongs to another cluster. */
  boolean isClusterRefused() {
    return isClusterRefused;
  }

  boolean isVersionRefused() {
    return isVersionRefused;
  }

  /** Returns whether both sides accepted the connection: it has outlived a heartbeat interval. */
  boolean wasStable() {
    return ageTicks >= HEARTBEAT_TICKS;
  }

  String getCloseCause() {
    return closeCause;
  }

  void sendMessage(Message message) {
    requireNonNull(connection).send(Connection.PUSH_REQUEST_ID, message);
  }

  void tick() {
    // Heartbeats queue behind a large entry, whose transfer would restart on a new connection.
    if (isEstablished && requireNonNull(connection).isReceivingMessage(RaftDriver.TICK_NANOS)) {
      silentTicks = 0;
    }
    if (++silentTicks > SILENCE_TIMEOUT_TICKS) {
      close();
    } else if (isEstablished) {
      ageTicks++;
      ticksSinceHeartbeat++;
      sendHeartbeatAfter(2 * HEARTBEAT_TICKS);
    }
  }

  /** Sends {@code ping}, unless one is outstanding. */
  void sendPing(PeerPing ping) {
    if (isEstablished && pingTimer.tryStartPing(context.getNanoTime())) {
      pingSentTick = ageTicks;
      sendMessage(ping);
      sendHeartbeatAfter(HEARTBEAT_TICKS);
    }
  }

  long getRoundTripNanos() {
    return pingTimer.getRoundTripNanos(context.getNanoTime());
  }

  /**
   * Returns true in one tick for each ping that is overdue while messages still arrive on {@code
   * sibling}, the link's other connection. A pause of the peer would stop both.
   */
  boolean isPingLost(PeerConnection sibling) {
    return pingTimer.isOutstanding()
        && ageTicks - pingSentTick == PING_TIMEOUT_TICKS
        && 2 * pingTimer.getLastRoundTripNanos() < PING_TIMEOUT_TICKS * RaftDriver.TICK_NANOS
        && 2 * sibling.silentTicks <= PING_TIMEOUT_TICKS;
  }

  private void sendHeartbeatAfter(long intervalTicks) {
    if (ticksSinceHeartbeat >= intervalTicks) {
      ticksSinceHeartbeat = 0;
      listener.sendHeartbeat(this);
    }
  }

  void close() {
    socket.close(requireNonNull(connection));
  }

  @Override
  public void onOpen(Connection opened) {
    if (isWelcomed) {
      connection = opened;
      listener.sendHeartbeat(this);
      listener.onAccepted(this);
    } else if (opened.getIdentity().hasRole(Role.NODE)) {
      Hello hello = Hello.forPeer(context.clusterId(), context.getNodeId());
      opened.send(1, hello.withWireVersion(opened.getWireVersion()));
    } else {
      closeCause = "its certificate has role " + opened.getIdentity().role() + ", expected NODE";
      opened.close();
    }
  }

  @Override
  public void onMessage(Connection source, long requestId, Message message) {
    silentTicks = 0;
    if (isEstablished && message instanceof PeerPong) {
      pingTimer.recordAnswer(context.getNanoTime());
    } else if (isEstablished) {
      if (message instanceof PeerPing) {
        sendMessage(new PeerPong());
        sendHeartbeatAfter(HEARTBEAT_TICKS);
      }
      listener.onMessage(peerId, message);
    } else if (isWelcomed
        && message instanceof PeerState state
        && listener.tryEstablish(this, state)) {
      isEstablished = true;
      processId = state.processId();
      listener.onMessage(peerId, state);
    } else if (message instanceof Welcome welcome && welcome.nodeId() == peerId) {
      isWelcomed = true;
      listener.sendHeartbeat(this);
    } else {
      isVersionRefused =
          message instanceof Failure refusal && refusal.code() == ErrorCode.UNSUPPORTED_VERSION;
      isClusterRefused =
          message instanceof Failure refusal && refusal.code() == ErrorCode.CLUSTER_MISMATCH;
      closeCause =
          switch (message) {
            case Welcome welcome -> "that endpoint belongs to node " + welcome.nodeId();
            case PeerState _ ->
                listener.isRevoked(this)
                    ? RevokedIdentities.createRefusal(getIdentity()).message()
                    : "another process is connected as that node";
            case Failure failure -> failure.code() + ": " + failure.message();
            default -> closeCause;
          };
      close();
    }
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    if (cause != null) {
      closeCause = String.valueOf(cause.getMessage());
    }
    // The silence timeout precedes the connect timeout, which is a ConnectException too.
    isConnectionRefused = cause instanceof ConnectException;
    listener.onClosed(this);
  }
}
