package io.revmirror.client.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.revmirror.client.Mirror;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorMetricsTest {
  @Test
  void reportsAMirrorWhoseNodeIsSilent() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket silentNode = new ServerSocket(0, 1, loopback);
        Mirror mirror =
            Mirror.builder()
                .endpoints(
                    List.of(new Endpoint(loopback.getHostAddress(), silentNode.getLocalPort())))
                .commitTimeout(Duration.ofMillis(1))
                .start()) {
      SimpleMeterRegistry registry = new SimpleMeterRegistry();
      new MirrorMetrics(mirror).bindTo(registry);
      assertThatThrownBy(() -> mirror.delete(new byte[] {1}))
          .isInstanceOf(UnavailableException.class);

      assertThat(registry.get("revmirror.mirror.ready").gauge().value()).isZero();
      assertThat(registry.get("revmirror.mirror.staleness").timeGauge().value()).isPositive();
      assertThat(registry.get("revmirror.mirror.failures").functionCounter().count()).isEqualTo(1);
      assertThat(registry.get("revmirror.mirror.stale.reads").functionCounter().count()).isZero();
    }
  }
}
