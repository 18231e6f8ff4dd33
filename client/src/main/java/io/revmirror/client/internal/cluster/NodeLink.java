package io.revmirror.client.internal.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.stream.StreamDemand;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connection to one endpoint, redialed with back-off while it is down. Loop-confined. */
public final class NodeLink implements RpcListener {
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(400);

  private final ClientContext context;
  private final Endpoint endpoint;
  private final Runnable changeHandler;
  private final Consumer<StreamDemand> demandHandler;
  private final DelayScore delayScore = new DelayScore();

  private @Nullable RpcConnection connection;
  private @Nullable RpcException lastFailure;
  private Topology topology = new Topology(0, 0, List.of());
  private int nodeId;
  private boolean isDialing;
  private boolean isClosed;
  private long backoffNanos;
  private long nextDialNanos;
  private OptionalLong suspectedNanos = OptionalLong.empty();

  NodeLink(
      ClientContext context,
      Endpoint endpoint,
      Runnable changeHandler,
      Consumer<StreamDemand> demandHandler) {
    this.context = context;
    this.endpoint = endpoint;
    this.changeHandler = changeHandler;
    this.demandHandler = demandHandler;
    this.nextDialNanos = context.getNanoTime();
  }

  /** Returns the connection of a link that {@link ClusterConnections} has just returned. */
  public RpcConnection getConnection() {
    context.checkLoopThread();
    return requireNonNull(connection);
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
    if (message instanceof Topology pushed) {
      topology = pushed;
      changeHandler.run();
    } else if (message instanceof StreamDemand demand) {
      demandHandler.accept(demand);
    }
  }

  @Override
  public void onClose(RpcConnection source) {
    connection = null;
    changeHandler.run();
  }

  /** Returns the node's identity with its latest topology, or null while the link is down. */
  @Nullable Welcome getAnswer() {
    UUID clusterId = getClusterId();
    return clusterId == null ? null : new Welcome(clusterId, nodeId, topology);
  }

  /** Returns the cluster of the node, or null while the link is down. */
  @Nullable UUID getClusterId() {
    return connection == null || !connection.isOpen() ? null : connection.getWelcome().clusterId();
  }

  Topology getTopology() {
    return topology;
  }

  boolean isLeader() {
    return topology.leaderId() == nodeId;
  }

  DelayScore getDelayScore() {
    return delayScore;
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

  void dialIfDue() {
    if (connection == null && !isDialing && context.hasPassed(nextDialNanos)) {
      isDialing = true;
      Futures.handleReply(openConnection(null, this), this::onConnected, this::onDialFailed);
    }
  }

  void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }

  private void onConnected(RpcConnection opened) {
    context.checkLoopThread();
    isDialing = false;
    if (isClosed) {
      opened.close();
      return;
    }
    connection = opened;
    nodeId = opened.getWelcome().nodeId();
    topology = opened.getWelcome().topology();
    lastFailure = null;
    backoffNanos = 0;
    changeHandler.run();
  }

  private void onDialFailed(RpcException failure) {
    context.checkLoopThread();
    isDialing = false;
    lastFailure = failure;
    backoffNanos = Math.clamp(2 * backoffNanos, ClientContext.TICK_NANOS, MAX_BACKOFF_NANOS);
    nextDialNanos = context.getNanoTime() + backoffNanos;
    changeHandler.run();
  }
}
