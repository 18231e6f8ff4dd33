package io.revmirror.etcd.call;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.revmirror.etcd.api.LockGrpc;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Owns the sockets of a gRPC server, and makes the {@link Http2Call} of each call current. Register
 * it as the last interceptor, which runs first, on a server with a direct executor.
 */
public final class Http2Transport implements ServerInterceptor, AutoCloseable {
  /**
   * The limit for each kind of call; see {@link #tryAdmitCall}. Not advertised in the HTTP/2
   * settings. A client would queue further calls, and then send each with the timeout that it had
   * before that wait, so a write could be applied after its deadline.
   */
  static final int MAX_CALLS_PER_CONNECTION = 1024;

  private static final int MAX_THREAD_COUNT = 8;

  private static final org.slf4j.Logger LOGGER = LoggerFactory.getLogger(Http2Transport.class);

  /** The reference keeps the logger, and with it the filter, from being collected. */
  private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerHandler");

  private static final Logger DEFRAMER_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerStream");

  static {
    // The client gets this status, for a message that is too large or has an invalid prefix.
    DEFRAMER_LOGGER.setFilter(entry -> !(entry.getThrown() instanceof StatusRuntimeException));
    // gRPC would log a stack trace for each unsent frame of a stream that either side cancels.
    GRPC_LOGGER.setFilter(
        entry ->
            !(entry.getThrown() instanceof Http2Exception e
                && e.error() == Http2Error.STREAM_CLOSED));
  }

  private static final AttributeKey<LongCallCounts> LONG_CALL_COUNTS =
      AttributeKey.valueOf(Http2Transport.class, "longCallCounts");

  private record LongCallCounts(AtomicInteger streams, AtomicInteger locks) {}

  private record Addresses(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final Map<Addresses, Channel> channelsByAddresses = new ConcurrentHashMap<>();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
          new DefaultThreadFactory("etcd-transport", true),
          NioIoHandler.newFactory());

  private final int maxConnectionCount;
  private final Consumer<Channel> channelListener;

  /** {@code channelListener} receives each accepted channel before its handshake. */
  public Http2Transport(int maxConnectionCount, Consumer<Channel> channelListener) {
    this.maxConnectionCount = maxConnectionCount;
    this.channelListener = channelListener;
  }

  public NettyServerBuilder configureServer(NettyServerBuilder builder) {
    return builder
        .bossEventLoopGroup(loops)
        .workerEventLoopGroup(loops)
        .channelFactory(this::createServerChannel);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
    Channel channel = findChannel(call.getAttributes());
    if (channel == null) {
      return CallerInterceptor.refuseCall(
          call, Status.UNAVAILABLE.withDescription("the connection has closed"));
    }
    if (!tryAdmitCall(channel, call.getMethodDescriptor())) {
      return CallerInterceptor.refuseCall(call, EtcdErrors.TOO_MANY_REQUESTS);
    }
    return Contexts.interceptCall(
        Context.current().withValue(Http2Call.CONTEXT_KEY, new Http2Call(call, channel)),
        call,
        headers,
        handler);
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully();
  }

  /**
   * Streams, {@code Lock} calls and short calls each have their own limit. The first two may last
   * until the client makes another call, such as {@code Unlock}, so they must leave room for it.
   */
  private static boolean tryAdmitCall(Channel channel, MethodDescriptor<?, ?> method) {
    LongCallCounts counts = channel.attr(LONG_CALL_COUNTS).get();
    int activeCount =
        channel.pipeline().get(Http2ConnectionHandler.class).connection().numActiveStreams();
    if (activeCount - counts.streams().get() - counts.locks().get() > MAX_CALLS_PER_CONNECTION) {
      return false;
    }
    boolean isLock =
        method.getFullMethodName().equals(LockGrpc.getLockMethod().getFullMethodName());
    if (!isLock && method.getType().serverSendsOneMessage()) {
      return true;
    }
    AtomicInteger count = isLock ? counts.locks() : counts.streams();
    if (count.get() >= MAX_CALLS_PER_CONNECTION) {
      return false;
    }
    count.incrementAndGet();
    // gRPC cancels the context of a call however it ends.
    Context.current().addListener(_ -> count.decrementAndGet(), Runnable::run);
    return true;
  }

  /** Returns null if the connection with these transport attributes has closed. */
  @Nullable Channel findChannel(Attributes attributes) {
    return channelsByAddresses.get(
        new Addresses(
            attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
  }

  private ServerChannel createServerChannel() {
    ServerChannel listener = new NioServerSocketChannel();
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                if (channelsByAddresses.size() < maxConnectionCount) {
                  registerChannel(channel);
                  context.fireChannelRead(accepted);
                } else {
                  LOGGER.warn(
                      "The etcd port refused a connection: the limit is {}", maxConnectionCount);
                  channel.unsafe().closeForcibly(); // It has no event loop yet.
                }
              }
            });
    return listener;
  }

  private void registerChannel(Channel channel) {
    Addresses addresses = new Addresses(channel.localAddress(), channel.remoteAddress());
    channel
        .attr(LONG_CALL_COUNTS)
        .set(new LongCallCounts(new AtomicInteger(), new AtomicInteger()));
    channelsByAddresses.put(addresses, channel);
    channelListener.accept(channel);
    var _ = channel.closeFuture().addListener(_ -> channelsByAddresses.remove(addresses, channel));
  }
}
