package io.revmirror.cli.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.HostAddresses;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link MonitoringRoutes} on a thread of its own, under the access rules of the main port:
 * mutual TLS, or loopback only. Only the health checks need no client certificate.
 */
public final class MonitoringServer implements AutoCloseable {

  private static final int MAX_CONNECTION_COUNT = 256;

  private final EventLoopGroup loopGroup =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("monitoring", true), NioIoHandler.newFactory());
  private final ConnectionLimiter connections = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final @Nullable SslContext sslContext;

  private final DefaultAdminClient admin;
  private final NodeMetrics metrics;
  private final MonitoringRoutes routes;
  private int port;

  private MonitoringServer(StoreNode node, List<Endpoint> members, Environment environment) {
    TlsReloader tls = environment.getTlsReloader().orElse(null);
    sslContext =
        tls == null
            ? null
            : tls.createServerContext(context -> context.clientAuth(ClientAuth.OPTIONAL));
    admin = new DefaultAdminClient(members, environment);
    metrics = new NodeMetrics(node);
    routes = new MonitoringRoutes(node, metrics, admin);
  }

  /**
   * Binds {@code listenEndpoint}.
   *
   * @param members the nodes that the status page asks until {@code node} knows its members
   * @param environment the node's, whose loaded certificate outlasts invalid files
   */
  public static MonitoringServer start(
      Endpoint listenEndpoint, StoreNode node, List<Endpoint> members, Environment environment)
      throws IOException {
    InetSocketAddress address =
        HostAddresses.resolveListenAddress(
            listenEndpoint, environment.getTlsReloader().isPresent());
    MonitoringServer server = new MonitoringServer(node, members, environment);
    ChannelFuture binding = server.createBootstrap().bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      server.close();
      throw new BindException(
          "cannot listen on " + listenEndpoint + ": " + binding.cause().getMessage());
    }
    server.port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    return server;
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    var _ = loopGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    metrics.close();
    admin.close();
  }

  private ServerBootstrap createBootstrap() {
    return new ServerBootstrap()
        .group(loopGroup)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                connections.addConnection(channel, channel.remoteAddress().getAddress());
                if (sslContext != null) {
                  channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new HttpServerCodec(), new HttpRequestHandler(routes));
              }
            });
  }
}
