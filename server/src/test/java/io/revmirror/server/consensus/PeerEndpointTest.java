package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerEndpointTest {
  private static final Endpoint CONFIGURED = new Endpoint("proxy", 1);
  private static final Endpoint ANNOUNCED = new Endpoint("host", 1);

  private final PeerEndpoint endpoint = new PeerEndpoint();

  @Test
  void leavesAnEndpointThatHasNeverAnsweredOnlyAfterAMinute() {
    endpoint.setConfigured(CONFIGURED);
    endpoint.recordConnection(ANNOUNCED, /* isDialed= */ false);

    assertThat(dialEachSecond(0, 60)).containsOnly(CONFIGURED);
    assertThat(dialEachSecond(60, 62)).contains(ANNOUNCED);
  }

  @Test
  void staysWithAProxyThatHasAnswered() {
    endpoint.setConfigured(CONFIGURED);
    assertThat(dialEachSecond(0, 1)).containsOnly(CONFIGURED);
    endpoint.recordConnection(ANNOUNCED, /* isDialed= */ true);

    assertThat(dialEachSecond(1, 120)).containsOnly(CONFIGURED);
  }

  private List<Endpoint> dialEachSecond(int fromSecond, int toSecond) {
    return IntStream.range(fromSecond, toSecond)
        .mapToObj(
            second -> endpoint.selectForDial(/* isPeerConnected= */ true, SECONDS.toNanos(second)))
        .toList();
  }
}
