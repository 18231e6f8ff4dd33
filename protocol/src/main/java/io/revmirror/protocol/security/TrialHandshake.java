package io.revmirror.protocol.security;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A handshake in memory with the same credentials on both sides, which runs every check of a dial.
 */
final class TrialHandshake {
  private TrialHandshake() {}

  /** Returns why a node with {@code credentials} at {@code host} is refused, or null. */
  static @Nullable String findFailure(TlsCredentials credentials, String host) {
    EmbeddedChannel client = new EmbeddedChannel();
    EmbeddedChannel server = new EmbeddedChannel();
    try {
      SslHandler listener =
          credentials.createServerContextBuilder().build().newHandler(server.alloc());
      server.pipeline().addLast(listener);
      client
          .pipeline()
          .addLast(
              credentials.createClientContextBuilder().build().newHandler(client.alloc(), host, 1));
      while (forwardRecords(client, server) && forwardRecords(server, client)) {}
      return listener.handshakeFuture().isSuccess() ? null : "the handshake did not complete";
    } catch (SSLException | DecoderException e) {
      return String.valueOf(e.getMessage());
    } finally {
      releaseChannel(client);
      releaseChannel(server);
    }
  }

  private static boolean forwardRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    Object[] records = sender.outboundMessages().toArray();
    sender.outboundMessages().clear();
    receiver.writeInbound(records);
    return records.length > 0;
  }

  private static void releaseChannel(EmbeddedChannel channel) {
    var _ = channel.close();
    channel.releaseOutbound();
  }
}
