package io.revmirror.etcd.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class Http2TransportTest {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void closesConnectionsBeyondTheLimit() throws IOException {
    try (Http2Transport transport = new Http2Transport(1, _ -> {})) {
      Server server =
          transport
              .configureServer(NettyServerBuilder.forAddress(new InetSocketAddress(HOST, 0)))
              .build()
              .start();
      try {
        try (Socket first = new Socket(HOST, server.getPort())) {
          assertThat(receivesSettings(first)).isTrue();
          assertThat(isAccepted(server)).isFalse();
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> isAccepted(server));
      } finally {
        server.shutdownNow();
      }
    }
  }

  private static boolean isAccepted(Server server) throws IOException {
    try (Socket socket = new Socket(HOST, server.getPort())) {
      return receivesSettings(socket);
    }
  }

  private static boolean receivesSettings(Socket socket) throws IOException {
    return socket.getInputStream().read() >= 0;
  }
}
