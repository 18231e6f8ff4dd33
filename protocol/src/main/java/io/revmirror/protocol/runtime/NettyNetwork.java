package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** TCP over Netty, with mutual TLS or else restricted to loopback addresses. */
final class NettyNetwork implements Network {
  private static final int MAX_CONNECTION_COUNT = 16_384;

  private final @Nullable TlsContexts tls;

  private final Executor resolver;
  private final int maxConnectionCount;

  /** {@code resolver} runs name resolution, which blocks. */
  NettyNetwork(@Nullable TlsContexts tls, Executor resolver) {
    this(tls, resolver, MAX_CONNECTION_COUNT);
  }

  NettyNetwork(@Nullable TlsContexts tls, Executor resolver, int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
    this.resolver = resolver;
    this.tls = tls;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return openConnection(endpoint, true, loop, handler);
  }

  @Override
  public Connection connectToMirror(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return openConnection(endpoint, false, loop, handler);
  }

  private Connection openConnection(
      Endpoint endpoint, boolean verifyHost, EventLoop loop, ConnectionHandler handler) {
    NettyEventLoop nettyLoop = (NettyEventLoop) loop;
    NettyConnection connection = NettyConnection.createOutbound(endpoint, nettyLoop, handler);
    AddressDialer dialer =
        new AddressDialer(
            nettyLoop,
            connection,
            channel -> {
              if (tls != null) {
                channel.pipeline().addLast(tls.createClientHandler(channel, endpoint, verifyHost));
              }
              connection.attachChannel(channel);
            });
    resolver.execute(
        () -> {
          try {
            List<InetSocketAddress> addresses =
                HostAddresses.resolveAddresses(endpoint, tls != null);
            loop.execute(() -> dialer.dialAddresses(addresses));
          } catch (UnknownHostException | IllegalArgumentException e) {
            connection.closeWithCause(e);
          }
        });
    return connection;
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      List<EventLoop> loops,
      Function<Connection, ConnectionHandler> handlerFactory) {
    return CallerThreadLocals.callWithCleanup(() -> openListener(endpoint, loops, handlerFactory));
  }

  private Listener openListener(
      Endpoint endpoint,
      List<EventLoop> loops,
      Function<Connection, ConnectionHandler> handlerFactory) {
    Semaphore budget = new Semaphore(MemoryLimits.OF_PROCESS.getIncompleteFrameBytes());
    BacklogLimiter backlogs = new BacklogLimiter(MemoryLimits.OF_PROCESS.getBacklogBytes());
    try {
      return new NettyListener(
          endpoint.host(),
          HostAddresses.resolveListenAddress(endpoint, tls != null),
          loops,
          maxConnectionCount,
          (channel, loop, refusingHandler) -> {
            if (tls != null) {
              channel.pipeline().addLast(tls.createServerHandler(channel));
            }
            NettyConnection connection =
                NettyConnection.createInbound(
                    channel,
                    loop,
                    budget,
                    backlogs,
                    refusingHandler == null ? handlerFactory : _ -> refusingHandler);
            connection.acceptChannel(channel);
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + endpoint + ": " + e.getMessage(), e);
    }
  }
}
