package io.revmirror.protocol.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.AppliedRevision;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcException.Delivery;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.wire.FrameTooLargeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An outbound connection that has completed the {@link Hello} handshake. It never reconnects or
 * resends.
 *
 * <p>Public methods are thread-safe. The table of outstanding calls belongs to the event loop, and
 * futures complete on it. A call that times out leaves the connection open, and its late reply is
 * discarded.
 */
public final class RpcConnection {
  /** What restarts the timeout of a call. */
  private enum Progress {
    NONE,
    UPLOAD,
    DOWNLOAD
  }

  private record CallTimeout(long nanos, Progress progress, long maxUploadNanos) {}

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final RpcListener listener;
  private final Connection connection;
  private final Map<Long, PendingCall<?>> pendingCalls = new LinkedHashMap<>();
  private long lastRequestId = Connection.PUSH_REQUEST_ID;
  private long maxAnsweredRequestId;
  private long uploadProgressCount;
  private long receivedMessageCount;
  private volatile @Nullable Welcome welcome;
  private volatile @Nullable Topology topology;
  private volatile ClusterHistory history = ClusterHistory.EMPTY;
  private volatile List<String> revokedNames = List.of();
  private volatile long appliedRevision;
  private volatile boolean closed;

  private RpcConnection(
      Network network, EventLoop loop, Endpoint endpoint, Hello.Kind kind, RpcListener listener) {
    this.endpoint = endpoint;
    this.loop = loop;
    this.listener = listener;
    this.connection =
        kind == Hello.Kind.MIRROR
            ? network.connectToMirror(endpoint, loop, new ReplyHandler())
            : network.connect(endpoint, loop, new ReplyHandler());
  }

  /**
   * Like {@link #connectWithoutFallback}, but connects again with each earlier protocol version
   * while the other side refuses the version, as a node does until it has been upgraded.
   */
  public static CompletableFuture<RpcConnection> connect(
      Network network,
      EventLoop loop,
      Endpoint endpoint,
      Hello hello,
      long timeoutNanos,
      RpcListener listener) {
    WireVersion version = hello.findWireVersion();
    return connectWithoutFallback(network, loop, endpoint, hello, timeoutNanos, listener)
        .exceptionallyCompose(
            error ->
                version != null
                        && version.hasPrevious()
                        && error.getCause() instanceof RpcException failure
                        && failure.getCode() == ErrorCode.UNSUPPORTED_VERSION
                    ? connect(
                        network,
                        loop,
                        endpoint,
                        hello.withWireVersion(version.getPrevious()),
                        timeoutNanos,
                        listener)
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * Connects and sends {@code hello}. The future completes on {@code loop} before any push is
   * delivered, or fails with an {@link RpcException}, in which case {@code listener} is not called.
   */
  public static CompletableFuture<RpcConnection> connectWithoutFallback(
      Network network,
      EventLoop loop,
      Endpoint endpoint,
      Hello hello,
      long timeoutNanos,
      RpcListener listener) {
    return CompletableFuture.completedFuture(endpoint)
        .thenComposeAsync(
            target ->
                new RpcConnection(network, loop, target, hello.kind(), listener)
                    .performHandshake(hello, timeoutNanos),
            loop);
  }

  /**
   * Sends {@code request} to a node in place of a {@link Hello}, on a connection of its own. The
   * result is that of {@link #call(Message, long)}.
   */
  public static CompletableFuture<Message> callWithoutHandshake(
      Network network, EventLoop loop, Endpoint endpoint, Message request, long timeoutNanos) {
    return CompletableFuture.supplyAsync(
            () -> new RpcConnection(network, loop, endpoint, Hello.Kind.CLIENT, RpcListener.NONE),
            loop)
        .thenCompose(
            rpc ->
                rpc.call(request, timeoutNanos)
                    .thenApply(
                        reply -> {
                          rpc.requireNodeRole();
                          return reply;
                        })
                    .whenComplete((_, _) -> rpc.close()));
  }

  /**
   * Sends a request. The future yields the reply, which may be a {@code Failure}, or fails with an
   * {@link RpcException} if there is none.
   */
  public CompletableFuture<Message> call(Message request, long timeoutNanos) {
    return call(request, Message.class, timeoutNanos);
  }

  /** Sends a request. Any outcome but a {@code replyType} reply is an {@link RpcException}. */
  public <T extends Message> CompletableFuture<T> call(
      Message request, Class<T> replyType, long timeoutNanos) {
    return submitCall(request, replyType, new CallTimeout(timeoutNanos, Progress.NONE, 0));
  }

  /**
   * Like {@link #call(Message, Class, long)}, but the timeout restarts if earlier requests were
   * answered or the other side reported upload progress during it, and no later request was
   * answered. The request is then still queued or in transit, and not lost.
   *
   * @param maxUploadNanos the time after which upload progress counts only while an earlier
   *     unanswered call is within its own {@code maxUploadNanos}
   */
  public <T extends Message> CompletableFuture<T> callWithIdleTimeout(
      Message request, Class<T> replyType, long timeoutNanos, long maxUploadNanos) {
    return submitCall(
        request, replyType, new CallTimeout(timeoutNanos, Progress.UPLOAD, maxUploadNanos));
  }

  /**
   * Like {@link #call(Message, long)}, but the timeout restarts while bytes of a message arrive.
   */
  public CompletableFuture<Message> callForLargeReply(Message request, long timeoutNanos) {
    return submitCall(request, Message.class, new CallTimeout(timeoutNanos, Progress.DOWNLOAD, 0));
  }

  private <T extends Message> CompletableFuture<T> submitCall(
      Message request, Class<T> replyType, CallTimeout timeout) {
    CompletableFuture<T> future = new CompletableFuture<>();
    if (loop.isInEventLoop()) {
      startCall(request, replyType, timeout, future);
    } else if (closed) {
      future.completeExceptionally(createClosedError(Delivery.NOT_SENT, null));
    } else {
      loop.execute(() -> startCall(request, replyType, timeout, future));
    }
    return future;
  }

  /** Sends a message that has no reply. */
  public void push(Message message) {
    connection.send(Connection.PUSH_REQUEST_ID, message);
  }

  public Welcome getWelcome() {
    return requireNonNull(welcome);
  }

  /** Returns the latest topology that the other side has sent on this connection. */
  public Topology getTopology() {
    return requireNonNull(topology);
  }

  /** Returns a history that covers every revision that this connection has delivered. */
  public ClusterHistory getHistory() {
    return history;
  }

  /**
   * Returns the latest {@link RevokedIdentities} that the other side has sent on this connection.
   */
  public List<String> getRevokedNames() {
    return revokedNames;
  }

  /** Returns the highest {@link AppliedRevision} of this connection, or 0 before the first. */
  public long getAppliedRevision() {
    return appliedRevision;
  }

  /** Returns the identity of the other side. */
  public Identity getIdentity() {
    return connection.getIdentity();
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns whether the connection is plain TCP, which is possible on loopback only. */
  public boolean isLoopback() {
    return connection.getIdentity().equals(Identity.LOOPBACK);
  }

  /** See {@link Connection#getWireVersion()}. */
  public WireVersion getWireVersion() {
    return connection.getWireVersion();
  }

  /** Returns the id of the next call that starts. Call it on the loop. */
  public long getNextRequestId() {
    return lastRequestId + 1;
  }

  /** Returns whether a later call than {@code requestId} was answered. Call it on the loop. */
  public boolean hasReplyAfter(long requestId) {
    return maxAnsweredRequestId > requestId;
  }

  /** Returns the number of pushes and replies so far, late ones included. Call it on the loop. */
  public long getReceivedMessageCount() {
    return receivedMessageCount;
  }

  public boolean isOpen() {
    return !closed;
  }

  /** See {@link Connection#isWritable()}. */
  public boolean isWritable() {
    return connection.isWritable();
  }

  /** See {@link Connection#isReceivingMessage(long)}. */
  public boolean isReceivingMessage(long maxIdleNanos) {
    return connection.isReceivingMessage(maxIdleNanos);
  }

  /** See {@link Connection#setReadEnabled(boolean)}. */
  public void setReadEnabled(boolean enabled) {
    connection.setReadEnabled(enabled);
  }

  /** Closes the connection. Outstanding calls then fail as possibly sent. */
  public void close() {
    closed = true;
    connection.close();
  }

  private CompletableFuture<RpcConnection> performHandshake(Hello hello, long timeoutNanos) {
    connection.setWireVersion(requireNonNullElse(hello.findWireVersion(), WireVersion.CURRENT));
    return call(hello, Welcome.class, timeoutNanos)
        .thenApply(reply -> acceptWelcome(hello, reply))
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                close();
              }
            });
  }

  private void requireNodeRole() {
    Identity identity = connection.getIdentity();
    if (!identity.hasRole(Role.NODE)) {
      throw new RpcException(
          ErrorCode.UNAUTHENTICATED,
          Delivery.NOT_SENT,
          "the certificate of " + endpoint + " has role " + identity.role() + ", expected NODE");
    }
  }

  private RpcConnection acceptWelcome(Hello hello, Welcome reply) {
    if (hello.kind() != Hello.Kind.MIRROR) {
      requireNodeRole();
    }
    topology = reply.topology();
    history = reply.history();
    welcome = reply;
    return this;
  }

  private <T extends Message> void startCall(
      Message request, Class<T> replyType, CallTimeout timeout, CompletableFuture<T> future) {
    if (closed) {
      future.completeExceptionally(createClosedError(Delivery.NOT_SENT, null));
      return;
    }
    long requestId = ++lastRequestId;
    try {
      connection.send(requestId, request);
    } catch (IllegalArgumentException e) {
      ErrorCode code =
          e instanceof FrameTooLargeException
              ? ErrorCode.LIMIT_EXCEEDED
              : ErrorCode.INVALID_REQUEST;
      future.completeExceptionally(
          new RpcException(code, Delivery.NOT_SENT, String.valueOf(e.getMessage())));
      return;
    }
    Cancellable timer = startTimer(requestId, timeout);
    pendingCalls.put(
        requestId, new PendingCall<>(replyType, future, timer, timeout.maxUploadNanos()));
  }

  private Cancellable startTimer(long requestId, CallTimeout timeout) {
    long initialAnsweredId = maxAnsweredRequestId;
    long initialProgressCount = uploadProgressCount;
    return loop.schedule(
        timeout.nanos(),
        () -> {
          CallTimeout next =
              new CallTimeout(
                  timeout.nanos(), timeout.progress(), timeout.maxUploadNanos() - timeout.nanos());
          boolean hasProgressed =
              switch (timeout.progress()) {
                case NONE -> false;
                case UPLOAD ->
                    hasReplyAfter(initialAnsweredId)
                        || (uploadProgressCount > initialProgressCount
                            && (next.maxUploadNanos() > 0 || hasUnexpiredUploadBefore(requestId)));
                case DOWNLOAD -> connection.isReceivingMessage(timeout.nanos());
              };
          if (hasProgressed && !hasReplyAfter(requestId)) {
            pendingCalls.computeIfPresent(
                requestId,
                (_, call) -> call.withTimer(startTimer(requestId, next), next.maxUploadNanos()));
          } else {
            expireCall(requestId, timeout.nanos());
          }
        });
  }

  /** Such a call may be the one in transit, and its own timer enforces its limit. */
  private boolean hasUnexpiredUploadBefore(long requestId) {
    return pendingCalls.entrySet().stream()
        .takeWhile(entry -> entry.getKey() < requestId)
        .anyMatch(entry -> entry.getValue().maxUploadNanos() > 0);
  }

  private void expireCall(long requestId, long timeoutNanos) {
    PendingCall<?> call = pendingCalls.remove(requestId);
    if (call != null) {
      String message =
          "no reply from " + endpoint + " within " + NANOSECONDS.toMillis(timeoutNanos) + " ms";
      call.failWith(new RpcException(ErrorCode.TIMEOUT, Delivery.POSSIBLY_SENT, message));
    }
  }

  private RpcException createClosedError(Delivery delivery, @Nullable Throwable cause) {
    boolean isTlsFailure = welcome == null && cause instanceof SSLException;
    return new RpcException(
        isTlsFailure ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE,
        delivery,
        "connection to " + endpoint + " " + describeClose(cause));
  }

  private String describeClose(@Nullable Throwable cause) {
    if (cause != null) {
      return "failed: " + cause.getMessage();
    }
    return welcome == null
        ? "closed before the handshake; check that both sides or neither use TLS, and that the"
            + " other side trusts this certificate"
        : "is closed";
  }

  private final class ReplyHandler implements ConnectionHandler {
    @Override
    public void onMessage(Connection source, long requestId, Message message) {
      receivedMessageCount++;
      if (requestId != Connection.PUSH_REQUEST_ID) {
        maxAnsweredRequestId = Math.max(maxAnsweredRequestId, requestId);
        PendingCall<?> call = pendingCalls.remove(requestId);
        if (call != null) {
          call.completeWith(message);
        }
      } else if (message instanceof Success) {
        uploadProgressCount++;
      } else if (message instanceof AppliedRevision(long revision)) {
        appliedRevision = Math.max(getAppliedRevision(), revision);
      } else if (welcome != null) {
        if (message instanceof Topology pushed) {
          topology = pushed;
        } else if (message instanceof RevokedIdentities pushed) {
          revokedNames = pushed.names();
        } else if (message instanceof ClusterHistory pushed) {
          history = pushed;
        }
        listener.onPush(RpcConnection.this, message);
      }
    }

    @Override
    public void onWritable(Connection source) {
      if (welcome != null) {
        listener.onWritable(RpcConnection.this);
      }
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      closed = true;
      try {
        if (welcome != null) {
          listener.onClose(RpcConnection.this);
        }
      } finally {
        RpcException error = createClosedError(Delivery.POSSIBLY_SENT, cause);
        pendingCalls.values().forEach(call -> call.failWith(error));
        pendingCalls.clear();
      }
    }
  }
}
