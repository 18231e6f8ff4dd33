package io.revmirror.cli.monitoring;

import static java.util.Comparator.comparingInt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the number of connections by closing an old one, because refusing the new one would let
 * any client fail the liveness probe. Confined to the event loop of the connections.
 */
final class ConnectionLimiter {
  private final int maxConnectionCount;

  /** Oldest first. */
  private final List<Connection> connections = new ArrayList<>();

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Must be called before any other handler is added to {@code channel}. */
  void addConnection(Channel channel, InetAddress remoteAddress) {
    if (connections.size() >= maxConnectionCount) {
      evictConnection();
    }
    Connection connection = new Connection(channel, remoteAddress);
    connections.add(connection);
    channel.pipeline().addLast(connection);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  /**
   * Closes a connection of the address that has the most: the oldest that has sent nothing, or else
   * the oldest. By age alone, a client that reconnects at once would evict a probe during its TLS
   * handshake.
   */
  private void evictConnection() {
    Map<InetAddress, Integer> countsByAddress = new HashMap<>();
    connections.forEach(connection -> countsByAddress.merge(connection.address, 1, Integer::sum));
    Connection evicted =
        connections.stream()
            .sorted(
                comparingInt((Connection other) -> -countsByAddress.getOrDefault(other.address, 0))
                    .thenComparing(other -> other.hasReceivedData))
            .findFirst()
            .orElseThrow();
    connections.remove(evicted);
    // Bypasses the TLS handler, which would wait until its close_notify is flushed.
    var _ = evicted.channel.pipeline().firstContext().close();
  }

  private static final class Connection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final InetAddress address;
    private boolean hasReceivedData;

    Connection(Channel channel, InetAddress address) {
      this.channel = channel;
      this.address = address;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      hasReceivedData = true;
      context.fireChannelRead(message);
    }
  }
}
