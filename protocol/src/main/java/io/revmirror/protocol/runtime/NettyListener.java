package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts a bounded number of connections and assigns them to event loops in turn. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
final class NettyListener extends ChannelInboundHandlerAdapter implements Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyListener.class);
  private static final int BACKLOG = 1024;

  /** How many connections beyond the limit may be open, only to receive the refusal. */
  private static final int MAX_REFUSED_COUNT = 256;

  private static final long ACCEPT_RETRY_SECONDS = 1;

  interface Acceptor {
    /** {@code refusingHandler} is null unless the connection exceeds the limit. */
    void acceptChannel(
        SocketChannel channel, NettyEventLoop loop, @Nullable ConnectionHandler refusingHandler);
  }

  private final int maxConnectionCount;
  private final AtomicInteger refusedCount = new AtomicInteger();
  private final List<NettyEventLoop> loops;
  private final Acceptor acceptor;
  private final ServerSocketChannel serverChannel;
  private final Endpoint endpoint;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private int nextLoopIndex;

  NettyListener(
      String host,
      InetSocketAddress address,
      List<EventLoop> loops,
      int maxConnectionCount,
      Acceptor acceptor)
      throws IOException {
    this.loops = loops.stream().map(NettyEventLoop.class::cast).toList();
    this.acceptor = acceptor;
    this.maxConnectionCount = maxConnectionCount;
    serverChannel = NettyTransport.createServerChannel();
    serverChannel.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    serverChannel.pipeline().addLast(this);
    // If the caller is the first loop, both steps complete inline and nothing waits.
    this.loops.getFirst().getExecutor().register(serverChannel).syncUninterruptibly();
    Throwable failure = serverChannel.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      serverChannel.close();
      throw new BindException(failure.getMessage());
    }
    endpoint = new Endpoint(host, serverChannel.localAddress().getPort());
  }

  @Override
  public Endpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public void close() {
    loops.getFirst().execute(serverChannel::close);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    SocketChannel channel = (SocketChannel) accepted;
    boolean isRefused = connectionCount.get() >= maxConnectionCount;
    if (isRefused) {
      LOGGER.warn("{} refused a connection: the limit is {}", endpoint, maxConnectionCount);
      if (refusedCount.get() >= MAX_REFUSED_COUNT) {
        channel.unsafe().closeForcibly();
        return;
      }
    }
    AtomicInteger counter = isRefused ? refusedCount : connectionCount;
    counter.incrementAndGet();
    channel.closeFuture().addListener(closed -> counter.decrementAndGet());
    acceptor.acceptChannel(channel, loops.get(nextLoopIndex), isRefused ? this::refuseHello : null);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
  }

  private void refuseHello(Connection connection, long requestId, Message hello) {
    connection.send(
        requestId,
        new Failure(
            ErrorCode.OVERLOADED,
            "%s has reached its limit of %d connections".formatted(endpoint, maxConnectionCount)));
    connection.close();
  }

  /** Pauses accepting, because an error such as "too many open files" would recur at once. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.warn("{} cannot accept a connection: {}", endpoint, cause.toString());
    serverChannel.config().setAutoRead(false);
    context
        .executor()
        .schedule(() -> serverChannel.config().setAutoRead(true), ACCEPT_RETRY_SECONDS, SECONDS);
  }
}
