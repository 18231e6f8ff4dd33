package io.revmirror.protocol.runtime;

import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** TCP over Netty, with mutual TLS or else restricted to loopback addresses. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures of channel futures.
final class NettyNetwork implements Network {
  private static final long MAX_TOTAL_BACKLOG_BYTES = 512 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final long LISTENER_BUDGET_BYTES = 256 << 20;

  private final @Nullable TlsContexts tls;

  NettyNetwork(@Nullable TlsContexts tls) {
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
    SocketChannel channel = NettyTransport.createChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    if (tls != null) {
      channel.pipeline().addLast(tls.createClientHandler(channel, endpoint, verifyHost));
    }
    NettyConnection connection =
        NettyConnection.createOutbound(channel, endpoint, (NettyEventLoop) loop, handler);
    // Name resolution blocks, so it must not run on the event loop.
    connection.register(() -> Thread.startVirtualThread(() -> connectChannel(channel, connection)));
    return connection;
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      List<EventLoop> loops,
      Function<Connection, ConnectionHandler> handlerFactory) {
    FrameBudget budget = new FrameBudget(LISTENER_BUDGET_BYTES);
    BacklogLimiter backlogs = new BacklogLimiter(MAX_TOTAL_BACKLOG_BYTES);
    try {
      return new NettyListener(
          endpoint.host(),
          resolveAddress(endpoint),
          loops,
          (channel, loop) -> {
            if (tls != null) {
              channel.pipeline().addLast(tls.createServerHandler(channel));
            }
            NettyConnection connection =
                NettyConnection.createInbound(channel, loop, budget, backlogs, handlerFactory);
            connection.register(connection::startHelloTimer);
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + endpoint + ": " + e.getMessage(), e);
    }
  }

  private void connectChannel(Channel channel, NettyConnection connection) {
    try {
      channel
          .connect(resolveAddress(connection.getRemoteEndpoint()))
          .addListener(connection::closeIfFailed);
    } catch (UnknownHostException | IllegalArgumentException e) {
      connection.closeWithCause(e);
    }
  }

  private InetSocketAddress resolveAddress(Endpoint endpoint) throws UnknownHostException {
    InetAddress address = InetAddress.getAllByName(endpoint.host())[0];
    if (tls == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          endpoint + " is not a loopback address, so it requires TLS");
    }
    return new InetSocketAddress(address, endpoint.port());
  }
}
