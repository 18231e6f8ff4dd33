package io.revmirror.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private final ConnectionLimiter limiter = new ConnectionLimiter(4);

  @Test
  void silentConnectionsDoNotEvictOneThatHasSentData() {
    EmbeddedChannel probe = addConnection("127.0.0.1", true);
    List<EmbeddedChannel> others =
        Stream.generate(() -> addConnection("127.0.0.1", false)).limit(10).toList();

    assertThat(probe.isOpen()).isTrue();
    assertThat(others).filteredOn(EmbeddedChannel::isOpen).isEqualTo(others.subList(7, 10));
  }

  @Test
  void addressWithTheMostConnectionsLosesItsOwn() {
    EmbeddedChannel probe = addConnection("127.0.0.1", false);
    List<EmbeddedChannel> others =
        Stream.generate(() -> addConnection("127.0.0.2", true)).limit(10).toList();

    assertThat(probe.isOpen()).isTrue();
    assertThat(others).filteredOn(EmbeddedChannel::isOpen).isEqualTo(others.subList(7, 10));
  }

  private EmbeddedChannel addConnection(String address, boolean sendsData) {
    EmbeddedChannel channel = new EmbeddedChannel();
    limiter.addConnection(channel, InetAddress.ofLiteral(address));
    if (sendsData) {
      channel.writeInbound("G");
    }
    return channel;
  }
}
