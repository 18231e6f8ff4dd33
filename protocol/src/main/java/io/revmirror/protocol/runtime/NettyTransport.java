package io.revmirror.protocol.runtime;

import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.channels.spi.SelectorProvider;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.LoggerFactory;

/**
 * Netty's epoll transport on Linux, and NIO elsewhere. Epoll needs fewer system calls for a wake-up
 * and has timers below a millisecond.
 */
final class NettyTransport {
  private static final boolean HAS_EPOLL = Epoll.isAvailable();

  static final ChannelOption<Integer> TCP_KEEPIDLE =
      HAS_EPOLL
          ? EpollChannelOption.TCP_KEEPIDLE
          : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE);

  static {
    if (!HAS_EPOLL && System.getProperty("os.name").equals("Linux")) {
      LoggerFactory.getLogger(NettyTransport.class)
          .warn(
              "Using NIO, which is slower, because epoll did not load. If java.io.tmpdir is noexec or read-only, set it to another directory. Cause: {}",
              String.valueOf(Epoll.unavailabilityCause()));
    }
  }

  private NettyTransport() {}

  static IoHandlerFactory createIoHandlerFactory(SelectStrategy strategy) {
    return HAS_EPOLL
        ? EpollIoHandler.newFactory(0, () -> strategy)
        : NioIoHandler.newFactory(SelectorProvider.provider(), () -> strategy);
  }

  static SocketChannel createChannel() {
    return HAS_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerSocketChannel createServerChannel() {
    return HAS_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }
}
