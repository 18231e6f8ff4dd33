package io.revmirror.server.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedClusterTest {
  @Test
  void stoppedNodeKeepsItsPort(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        Socket other = new Socket();
        Socket client = new Socket()) {
      var address =
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), cluster.getEndpoints().getFirst().port());
      cluster.stopNode(1);

      assertThatThrownBy(() -> other.bind(address)).isInstanceOf(BindException.class);
      assertThatThrownBy(() -> client.connect(address)).isInstanceOf(ConnectException.class);
      cluster.startNode(1);
      assertThat(cluster.waitUntilReady()).isEqualTo(1);
    }
  }
}
