package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressDialerTest {
  /** The TLS handler closes the channel if the peer resets it before the first write. */
  @Test
  void closesTheConnectionIfItsChannelClosesBeforeItIsAttached() throws IOException {
    try (Environment environment = SystemEnvironment.create(null);
        ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NettyEventLoop loop = (NettyEventLoop) environment.createEventLoop("client");
      RecordingHandler handler = new RecordingHandler();
      NettyConnection connection =
          NettyConnection.createOutbound(
              new Endpoint("localhost", server.getLocalPort()), loop, handler);
      AddressDialer dialer =
          new AddressDialer(
              loop,
              connection,
              channel -> {
                var _ = channel.close();
                connection.attachChannel(channel);
              });

      loop.execute(
          () -> dialer.dialAddresses(List.of((InetSocketAddress) server.getLocalSocketAddress())));

      assertThat(RecordingHandler.awaitResult(handler.closed)).isPresent();
      assertThat(handler.opened).isNotDone();
    }
  }
}
