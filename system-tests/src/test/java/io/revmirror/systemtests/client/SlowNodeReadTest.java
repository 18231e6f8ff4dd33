package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.systemtests.ForwardingEnvironment;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of a large row through proxies that limit the bandwidth of single nodes. */
class SlowNodeReadTest {
  private static final String KEY = "large";
  private static final String VALUE = "x".repeat(1_000_000);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** Keeps the gaps between a proxy's writes below the 300 ms that count as silence. */
  private static final Duration TRANSFER_TIME = Duration.ofMillis(3700);

  private static final int MIN_DELAYED_BYTES = 1000;

  @AutoClose private final ProxyNetwork proxies = new ProxyNetwork();
  private final List<Connection> connections = new CopyOnWriteArrayList<>();
  private volatile Predicate<Endpoint> isSlow = _ -> true;

  @Test
  void readLeavesOneSlowNodeAfterAllLinksWereSlow(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 3);
        ProxiedEnvironment environment = new ProxiedEnvironment();
        StoreClient client =
            fixture
                .configureBuilder(StoreClient.builder())
                .readTimeout(READ_TIMEOUT)
                .provider(new DefaultClientProvider(environment))
                .connect()) {
      fixture.connectStoreClient().put(TEXT, KEY, VALUE);
      fixture.cluster.getEndpoints().forEach(this::limitBandwidth);
      assertThatThrownBy(() -> readText(client, KEY)).isInstanceOf(UnavailableException.class);

      // An overloaded machine may delay the other node's reply beyond the timeout.
      await()
          .atMost(TIMEOUT.dividedBy(2))
          .pollInSameThread()
          .ignoreException(UnavailableException.class)
          .untilAsserted(() -> assertReadSucceedsWithOneSlowNode(client));
    }
  }

  private void assertReadSucceedsWithOneSlowNode(StoreClient client) {
    isSlow = _ -> false;
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                connections.stream()
                    .noneMatch(
                        connection -> connection.isReceivingMessage(TRANSFER_TIME.toNanos())));

    // The slow node is whichever the client asks first.
    AtomicReference<Endpoint> slowEndpoint = new AtomicReference<>();
    isSlow =
        endpoint ->
            slowEndpoint.compareAndSet(null, endpoint) || endpoint.equals(slowEndpoint.get());

    assertThat(readText(client, KEY)).contains(VALUE);
  }

  private void limitBandwidth(Endpoint endpoint) {
    proxies.addSlowdown(
        new ProxyNetwork.Slowdown(
            new ProxyNetwork.Partition(Set.of("client"), Set.of(endpoint.toString()), false),
            byteCount ->
                byteCount >= MIN_DELAYED_BYTES && isSlow.test(endpoint)
                    ? TRANSFER_TIME.multipliedBy(byteCount).dividedBy(VALUE.length())
                    : Duration.ZERO));
  }

  private final class ProxiedEnvironment extends ForwardingEnvironment {
    ProxiedEnvironment() {
      super(SystemEnvironment.create(null));
    }

    @Override
    public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
      int port = proxies.addProxy("client", endpoint.toString(), endpoint.port());
      Connection connection = super.connect(new Endpoint(endpoint.host(), port), loop, handler);
      connections.add(connection);
      return connection;
    }
  }
}
