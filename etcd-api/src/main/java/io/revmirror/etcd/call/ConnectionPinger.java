package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Pings every connection periodically, so that its {@link WriteGate} can distinguish a stalled
 * network from an idle client.
 */
public final class ConnectionPinger extends ServerTransportFilter {
  private static final AttributeKey<Long> ACCEPT_NANOS_KEY = AttributeKey.valueOf("accept-nanos");
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** Limits all connections together to 2,000 pings a second. */
  private static final long INTERVAL_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(500);

  private final Http2Transport transport;
  private final AtomicInteger connectionCount = new AtomicInteger();

  public ConnectionPinger(Http2Transport transport) {
    this.transport = transport;
  }

  /** Call it before the handshake of {@code channel}. */
  public static void recordAcceptTime(Channel channel) {
    channel.attr(ACCEPT_NANOS_KEY).set(System.nanoTime());
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    Channel channel = transport.findChannel(attributes);
    if (channel != null) {
      ChannelHandlerContext context = channel.pipeline().context(Http2ConnectionHandler.class);
      WriteGate gate = WriteGate.getOrInstall(context, (Http2ConnectionHandler) context.handler());
      // The client's preface may have been delayed together with its first request.
      gate.sendPeriodicPing(channel.attr(ACCEPT_NANOS_KEY).get());
      connectionCount.incrementAndGet();
      schedulePing(channel, gate);
    }
    return attributes;
  }

  private void schedulePing(Channel channel, WriteGate gate) {
    long intervalNanos =
        Math.max(MIN_INTERVAL_NANOS, connectionCount.get() * INTERVAL_NANOS_PER_CONNECTION);
    gate.setPingIntervalNanos(intervalNanos);
    var _ = channel.eventLoop().schedule(() -> sendPing(channel, gate), intervalNanos, NANOSECONDS);
  }

  private void sendPing(Channel channel, WriteGate gate) {
    if (channel.isActive()) {
      gate.sendPeriodicPing(System.nanoTime());
      schedulePing(channel, gate);
    } else {
      connectionCount.decrementAndGet();
    }
  }
}
