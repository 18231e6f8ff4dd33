package io.revmirror.protocol.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.wire.Frame;
import io.revmirror.protocol.wire.FrameCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection on a Netty channel.
 *
 * <p>Senders touch only the {@link OutboundQueue}. The other state belongs to the current event
 * loop. During {@link #moveTo} neither loop may flush or call the handler: received frames are
 * deferred, and {@link #finishMove} then does whatever was skipped. {@link #updateChannel} derives
 * its work from state alone, so skipping or repeating a call of it is safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures of channel futures.
final class NettyConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final long HELLO_TIMEOUT_SECONDS = 30;
  private static final long PARTIAL_MESSAGE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final long BUDGET_POLL_NANOS = MILLISECONDS.toNanos(2);
  private static final long BUDGET_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** By default the kernel keeps the connection of a machine that lost power for two hours. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private final Endpoint remoteEndpoint;
  private final FrameAssembler assembler;
  private final OutboundQueue outbound = new OutboundQueue();
  private final BacklogLimiter.Backlog backlog;
  private final Function<Connection, ConnectionHandler> handlerFactory;
  private final Runnable updateTask = this::updateChannel;
  private final Queue<Frame> deferredFrames = new ArrayDeque<>();

  /** Input whose frame waits for the budget of the listener, and any input after it. */
  private final Queue<ByteBuf> waitingInput = new ArrayDeque<>();

  private final AtomicReference<@Nullable Throwable> closeCause = new AtomicReference<>();
  private volatile NettyEventLoop loop;
  private volatile @Nullable Identity identity;
  private volatile boolean moving;
  private volatile boolean closing;
  private volatile boolean readEnabled = true;
  private volatile boolean receivedFrame;
  private volatile boolean hasPartialFrame;
  private volatile long partialReadNanos;
  private long partialNotificationNanos;
  private long budgetDeadlineNanos;
  private @Nullable ConnectionHandler handler;
  private Cancellable dial = () -> {};

  /** Null while an outbound connection dials. */
  @SuppressWarnings("NullAway.Init")
  private volatile SocketChannel channel;

  private NettyConnection(
      Endpoint remoteEndpoint,
      NettyEventLoop loop,
      int maxFirstBodyBytes,
      @Nullable Semaphore budget,
      BacklogLimiter backlogs,
      Function<Connection, ConnectionHandler> handlerFactory) {

    this.remoteEndpoint = remoteEndpoint;
    this.loop = loop;
    this.assembler = new FrameAssembler(maxFirstBodyBytes, budget);
    this.handlerFactory = handlerFactory;

    this.backlog =
        backlogs.createBacklog(
            outbound, () -> closeWithCause(new IOException("the client does not read")));
  }

  static NettyConnection createOutbound(
      Endpoint server, NettyEventLoop loop, ConnectionHandler handler) {

    NettyConnection connection =
        new NettyConnection(
            server,
            loop,
            FrameCodec.MAX_BODY_BYTES,
            /* budget= */ null,
            new BacklogLimiter(Long.MAX_VALUE),
            opened -> handler);
    connection.handler = handler;
    return connection;
  }

  static NettyConnection createInbound(
      SocketChannel channel,
      NettyEventLoop loop,
      Semaphore budget,
      BacklogLimiter backlogs,
      Function<Connection, ConnectionHandler> handlerFactory) {
    InetSocketAddress client = channel.remoteAddress();
    return new NettyConnection(
        new Endpoint(client.getHostString(), client.getPort()),
        loop,
        FrameCodec.MAX_HELLO_BODY_BYTES,
        budget,
        backlogs,
        handlerFactory);
  }

  /** Sets the dial that a close cancels. Returns false if the connection is already closed. */
  boolean tryBeginDial(Cancellable startedDial) {
    dial = startedDial;
    return !closing;
  }

  /** Configures a connected channel that has not fired {@code channelActive} yet. */
  void attachChannel(SocketChannel connected) {
    channel = connected;
    channel.config().setTcpNoDelay(true).setKeepAlive(true);
    channel.config().setOption(NettyTransport.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    channel.pipeline().addLast(new InboundHandler());
    channel.closeFuture().addListener(closed -> close());
  }

  /** Registers an inbound channel with the event loop. */
  void acceptChannel(SocketChannel accepted) {
    attachChannel(accepted);
    loop.getExecutor()
        .register(channel)
        .addListener(
            result -> {
              closeIfFailed(result);
              if (result.isSuccess()) {
                startHelloTimer();
              }
            });
  }

  private void startHelloTimer() {
    scheduleWhileOpen(
        SECONDS.toNanos(HELLO_TIMEOUT_SECONDS),
        () -> {
          if (!receivedFrame) {
            closeWithCause(new IOException("no Hello within " + HELLO_TIMEOUT_SECONDS + " s"));
          }
        });
  }

  @Override
  public void send(long requestId, Message message) {
    queueFrame(requestId, message, false);
  }

  @Override
  public void sendLazily(long requestId, Message message) {
    queueFrame(requestId, message, true);
  }

  private void queueFrame(long requestId, Message message, boolean isLazy) {
    switch (outbound.appendFrame(requestId, message, isLazy)) {
      case SCHEDULE_LAZY_FLUSH -> loop.schedule(MAX_LAZY_DELAY_NANOS, updateTask);
      case SCHEDULE_FLUSH -> loop.execute(updateTask);
      case CLOSE_CONNECTION ->
          closeWithCause(
              new IOException(
                  "unsent frames exceed the limit of "
                      + OutboundQueue.MAX_UNSENT_BYTES
                      + " bytes"));
      case NOTHING -> {}
    }
    backlog.updateSize();
  }

  @Override
  public boolean isWritable() {
    return outbound.isWritable();
  }

  @Override
  public boolean hasUnsentBytes() {
    return outbound.getUnsentBytes() > 0;
  }

  @Override
  public boolean isReceivingMessage(long maxIdleNanos) {
    return hasPartialFrame && System.nanoTime() - partialReadNanos <= maxIdleNanos;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (readEnabled != enabled) {
      readEnabled = enabled;
      loop.execute(updateTask);
    }
  }

  @Override
  public void moveTo(EventLoop newLoop, ConnectionHandler newHandler) {
    NettyEventLoop target = (NettyEventLoop) newLoop;
    moving = true;
    loop = target;
    handler = newHandler;
    // Clients that exhaust the budget of the listener must not be able to break a peer link.
    assembler.removeBudget();

    backlog.stopCounting();
    channel
        .deregister()
        .addListener(
            deregistered ->
                target
                    .getExecutor()
                    .register(channel)
                    .addListener(
                        registered -> {
                          closeIfFailed(registered);
                          target.execute(() -> finishMove(newHandler));
                        }));
  }

  @Override
  public void setWireVersion(WireVersion version) {
    outbound.setWireVersion(version);
  }

  @Override
  public WireVersion getWireVersion() {
    return outbound.getWireVersion();
  }

  @Override
  public Identity getIdentity() {
    return requireNonNull(identity, "the connection has not opened");
  }

  @Override
  public Endpoint getRemoteEndpoint() {
    return remoteEndpoint;
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public void close() {
    outbound.close();
    closing = true;
    loop.execute(updateTask);
  }

  void closeWithCause(Throwable cause) {
    RuntimeThreadGroup.recordFailure(cause);
    if (!closing && closeCause.compareAndSet(null, cause)) {
      logFailure(cause);
    }
    close();
  }

  void closeIfFailed(Future<?> result) {
    if (!result.isSuccess()) {
      closeWithCause(result.cause());
    }
  }

  private void scheduleWhileOpen(long delayNanos, Runnable task) {
    Cancellable timer = loop.schedule(delayNanos, task);
    channel.closeFuture().addListener(_ -> timer.cancel());
  }

  /** Applies what other threads have requested: queued frames, the read flag and a close. */
  private void updateChannel() {
    // A move sets moving before loop, so they are read in the opposite order.
    if (!loop.isInEventLoop()) {
      loop.execute(updateTask);
      return;
    }
    if (moving) {
      return;
    }
    boolean shouldClose = closing;
    if (identity != null) {
      flushFrames();
    }
    if (shouldClose) {
      finishClose();
    } else if (channel != null && channel.config().isAutoRead() != canRead()) {
      channel.config().setAutoRead(canRead());
    }
  }

  private boolean canRead() {
    return readEnabled && waitingInput.isEmpty();
  }

  /** Returns false if the next frame of {@code input} must wait for the budget. */
  private boolean tryReadFrames(ByteBuf input) throws IOException {
    Frame frame;
    while (!closing && (frame = assembler.readFrame(input, getWireVersion())) != null) {
      if (!receivedFrame) {
        receivedFrame = true;
      }
      if (hasPartialFrame) {
        hasPartialFrame = false;
      }
      if (moving) {
        deferredFrames.add(frame);
      } else {
        deliverFrame(frame);
      }
    }
    return !assembler.isWaitingForBudget();
  }

  private void readWaitingInput() {
    if (moving || !loop.isInEventLoop()) {
      loop.schedule(BUDGET_POLL_NANOS, this::readWaitingInput);
      return;
    }
    try {
      while (!closing && !waitingInput.isEmpty() && tryReadFrames(waitingInput.element())) {
        waitingInput.remove().release();
      }
      if (closing || waitingInput.isEmpty()) {
        updateChannel();
      } else if (System.nanoTime() - budgetDeadlineNanos < 0) {
        loop.schedule(BUDGET_POLL_NANOS, this::readWaitingInput);
      } else {
        closeWithCause(new IOException("the budget for incomplete frames has stayed exhausted"));
      }
    } catch (IOException | RuntimeException | Error e) {
      closeWithCause(e);
    }
  }

  private void flushFrames() {
    List<ByteBuf> buffers = outbound.drainBuffers();
    for (ByteBuf buffer : buffers) {
      int byteCount = buffer.readableBytes();
      channel
          .write(buffer)
          .addListener(
              result -> {
                closeIfFailed(result);
                if (outbound.recordSentBytes(byteCount)) {
                  loop.execute(this::notifyWritable);
                }
                backlog.updateSize();
              });
    }
    if (!buffers.isEmpty()) {
      channel.flush();
    }
  }

  private void notifyWritable() {
    if (moving || !loop.isInEventLoop()) {
      loop.execute(this::notifyWritable);
    } else {
      callHandler(current -> current.onWritable(this));
    }
  }

  private void finishMove(ConnectionHandler newHandler) {
    moving = false;
    try {
      newHandler.onOpen(this);
    } catch (RuntimeException | Error e) {
      closeWithCause(e);
    }
    while (!deferredFrames.isEmpty() && loop.isInEventLoop() && !moving) {
      deliverFrame(deferredFrames.remove());
    }
    loop.execute(updateTask);
  }

  private void finishClose() {
    outbound.discardBuffers();
    backlog.stopCounting();
    assembler.discardFrame();
    waitingInput.forEach(ByteBuf::release);
    waitingInput.clear();
    dial.cancel();
    if (channel != null) {
      channel.close();
    }
    ConnectionHandler lastHandler = handler;
    handler = null;
    if (lastHandler != null) {
      lastHandler.onClose(this, closeCause.get());
    }
  }

  private void recordPartialRead(long nowNanos) {
    partialReadNanos = nowNanos;
    if (!hasPartialFrame) {
      hasPartialFrame = true;
      partialNotificationNanos = nowNanos;
    } else if (!moving && nowNanos - partialNotificationNanos >= PARTIAL_MESSAGE_INTERVAL_NANOS) {
      partialNotificationNanos = nowNanos;
      callHandler(current -> current.onPartialMessage(this));
    }
  }

  private void deliverFrame(Frame frame) {
    callHandler(current -> current.onMessage(this, frame.requestId(), frame.message()));
  }

  private void callHandler(Consumer<ConnectionHandler> callback) {
    try {
      if (handler != null && !closing) {
        callback.accept(handler);
      }
    } catch (RuntimeException | Error e) {
      closeWithCause(e);
    }
  }

  private void logFailure(Throwable cause) {
    if (cause instanceof MalformedDataException
        || (cause instanceof SSLException && channel.parent() != null)) {
      LOGGER.warn("closing the connection with {}: {}", remoteEndpoint, abbreviateMessage(cause));
    } else if (cause instanceof IOException || identity == null) {
      LOGGER.debug("the connection with {} failed", remoteEndpoint, cause);
    } else {
      LOGGER.error("the handler of the connection with {} failed", remoteEndpoint, cause);
    }
  }

  /** The JDK cannot decrypt the alert of a client that closes before it has read ServerHello. */
  private static boolean isCancellation(Throwable failure) {
    return failure.getCause() instanceof GeneralSecurityException cause
        && String.valueOf(cause.getMessage()).endsWith("user_canceled");
  }

  private static IOException createCancellation() {
    return new IOException("the other side has closed during the TLS handshake");
  }

  /** Netty appends a hex dump of the input to some messages. */
  private static String abbreviateMessage(Throwable cause) {
    return "%.200s".formatted(cause.getMessage());
  }

  private final class InboundHandler extends SimpleChannelInboundHandler<ByteBuf> {
    InboundHandler() {
      super(ByteBuf.class);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (context.pipeline().get(SslHandler.class) == null) {
        openConnection(Identity.LOOPBACK);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws SSLException {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        if (handshake.isSuccess()) {
          SSLEngine engine = context.pipeline().get(SslHandler.class).engine();
          SSLSession session = engine.getSession();
          if (engine.isInboundDone()) {
            // Netty reports success also if the other side's close_notify ends the handshake.
            closeWithCause(createCancellation());
            return;
          }
          Identity remoteIdentity = CertificateIdentity.fromSession(session);
          // Node certificates tend to expire together, which must not stop the cluster at once.
          if (!remoteIdentity.hasRole(Role.NODE)) {
            closeAtExpiry(CertificateIdentity.getExpiryMillis(session));
          }
          openConnection(remoteIdentity);
        } else {
          closeWithCause(
              isCancellation(handshake.cause()) ? createCancellation() : handshake.cause());
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
      long nowNanos = System.nanoTime();
      backlog.recordInput(nowNanos);
      if (!waitingInput.isEmpty()) {
        waitingInput.add(input.retain());
      } else if (!tryReadFrames(input) && !closing) {
        waitingInput.add(input.retain());
        budgetDeadlineNanos = nowNanos + BUDGET_TIMEOUT_NANOS;
        loop.schedule(BUDGET_POLL_NANOS, NettyConnection.this::readWaitingInput);
      }
      if (assembler.hasPartialBody()) {
        recordPartialRead(nowNanos);
      }
      if (moving || !canRead()) {
        // Ends the current read loop. updateChannel resumes reading.
        channel.config().setAutoRead(false);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      closeWithCause(
          error instanceof DecoderException && error.getCause() != null ? error.getCause() : error);
    }

    private void closeAtExpiry(long expiryMillis) {
      scheduleWhileOpen(
          MILLISECONDS.toNanos(expiryMillis - System.currentTimeMillis()),
          () -> closeWithCause(new SSLException("the remote certificate has expired")));
    }

    private void openConnection(Identity remoteIdentity) {
      if (closing || identity != null) {
        return;
      }
      identity = remoteIdentity;
      handler = handlerFactory.apply(NettyConnection.this);
      callHandler(current -> current.onOpen(NettyConnection.this));
      loop.execute(updateTask);
    }
  }
}
