package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Connects to whichever address of a host accepts first. The next address is tried as soon as an
 * attempt fails or has taken 250 ms, so one that drops packets costs no timeout. Loop-confined.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures of channel futures.
final class AddressDialer {
  private static final long ATTEMPT_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final NettyEventLoop loop;
  private final NettyConnection connection;
  private final Consumer<SocketChannel> onConnected;
  private final Queue<InetSocketAddress> untriedAddresses = new ArrayDeque<>();
  private final List<SocketChannel> pendingChannels = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  AddressDialer(
      NettyEventLoop loop, NettyConnection connection, Consumer<SocketChannel> onConnected) {
    this.loop = loop;
    this.connection = connection;
    this.onConnected = onConnected;
  }

  void dialAddresses(List<InetSocketAddress> addresses) {
    untriedAddresses.addAll(addresses);
    if (connection.tryBeginDial(this::cancelAttempts)) {
      dialNextAddress();
    }
  }

  private void dialNextAddress() {
    InetSocketAddress address = untriedAddresses.poll();
    if (address == null) {
      return;
    }
    SocketChannel channel;
    try {
      channel = NettyTransport.createChannel();
    } catch (RuntimeException e) {
      connection.closeWithCause(e);
      return;
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    pendingChannels.add(channel);
    if (!untriedAddresses.isEmpty()) {
      loop.schedule(ATTEMPT_DELAY_NANOS, this::dialNextAddress);
    }
    // On the loop, registration completes inline. The listener runs before channelActive fires.
    loop.getExecutor().register(channel);
    ChannelPromise attempt = channel.newPromise();
    attempt.addListener(result -> onAttemptEnded(channel, result.cause()));
    channel.connect(address, attempt);
  }

  private void onAttemptEnded(SocketChannel channel, @Nullable Throwable failure) {
    if (!pendingChannels.remove(channel)) {
      return;
    }
    if (failure == null) {
      cancelAttempts();
      try {
        onConnected.accept(channel);
      } catch (RuntimeException e) {
        // A reset during the first TLS write closes the channel before it is configured.
        channel.close();
        connection.closeWithCause(e);
      }
      return;
    }
    channel.close();
    failures.add(failure);
    if (pendingChannels.isEmpty() && untriedAddresses.isEmpty()) {
      connection.closeWithCause(combineFailures());
    } else {
      dialNextAddress();
    }
  }

  /** Callers take a {@link ConnectException} to mean that the host is up and nothing listens. */
  private Throwable combineFailures() {
    String message = failures.stream().map(Throwable::getMessage).collect(Collectors.joining(", "));
    return failures.stream().anyMatch(ConnectException.class::isInstance)
        ? new ConnectException(message)
        : new IOException(message);
  }

  private void cancelAttempts() {
    untriedAddresses.clear();
    while (!pendingChannels.isEmpty()) {
      pendingChannels.removeLast().close();
    }
  }
}
