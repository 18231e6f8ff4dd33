package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.service.StoreService;
import io.revmirror.systemtests.ForwardingEnvironment;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Messages whose transfer takes longer than any timeout for a silent node. */
class SlowTransferTest {
  private static final String KEY = "large";
  private static final String VALUE = "x".repeat(1_000_000);
  private static final Duration TRANSFER_TIME = Duration.ofSeconds(6);

  private final Map<Integer, NodeConfig> configsById = new HashMap<>();
  @TempDir Path directory;
  @AutoClose private final ProxyNetwork proxies = new ProxyNetwork();
  @AutoClose private final SlowLinkEnvironment environment = new SlowLinkEnvironment();

  @Test
  void mirrorReceivesALargeCommit() throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 3)) {
      Mirror mirror =
          fixture.connectMirror(
              builder -> builder.provider(new DefaultClientProvider(environment)));
      long revision = fixture.connectStoreClient().put(TEXT, KEY, VALUE).revision();

      await()
          .atMost(TIMEOUT)
          .ignoreException(UnavailableException.class)
          .until(() -> mirror.read(View::getRevision).value() >= revision);
    }
  }

  @Test
  void mirrorLeavesEverySlowFollowerForAFastLeader() throws IOException {
    try (PartialReplyEnvironment partialReplies = new PartialReplyEnvironment();
        ClientFixture fixture = new ClientFixture(directory, 5)) {
      Mirror mirror =
          fixture.connectMirror(
              builder -> builder.provider(new DefaultClientProvider(partialReplies)));
      int leaderId = fixture.cluster.waitUntilReady();
      partialReplies.fastEndpoint = fixture.cluster.getEndpoints().get(leaderId - 1);
      long revision = fixture.connectStoreClient().put(TEXT, KEY, "value").revision();

      // A transfer timeout for three of the followers would take 60 s.
      await()
          .atMost(Duration.ofSeconds(50))
          .ignoreException(UnavailableException.class)
          .until(() -> mirror.read(View::getRevision).value() >= revision);
    }
  }

  @Test
  void changeStreamReceivesALargeCommit() throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      long revision = fixture.connectStoreClient().put(TEXT, KEY, VALUE).revision();
      try (ChangeStream stream =
          new ChangeStream(
              environment, new ClusterSelector(fixture.cluster.getEndpoints(), null))) {
        assertThat(
                stream
                    .follow(
                        revision - 1, OptionalLong.empty(), batch -> batch.getRevision() < revision)
                    .getCompletion())
            .succeedsWithin(TIMEOUT);
      }
    }
  }

  @Test
  void clientUploadsALargeCommit() throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1);
        StoreClient client =
            fixture
                .configureBuilder(StoreClient.builder())
                .provider(new DefaultClientProvider(environment))
                .connect()) {
      client.put(TEXT, KEY, VALUE);

      assertThat(readText(fixture.connectStoreClient(), KEY)).contains(VALUE);
    }
  }

  @Test
  void commitThatTimesOutBehindAnUploadNeitherRestartsItNorTakesEffect() throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1);
        StoreClient client =
            fixture
                .configureBuilder(StoreClient.builder())
                .provider(new DefaultClientProvider(environment))
                .connect()) {
      AtomicInteger attemptCount = new AtomicInteger();
      CompletableFuture<?> largeCommit =
          client.transactAsync(
              transaction -> {
                transaction.put(TEXT, KEY, VALUE);
                return attemptCount.incrementAndGet();
              });
      await().atMost(TIMEOUT).until(() -> environment.transferredBytes.get() > VALUE.length() / 20);

      assertThatThrownBy(
              () ->
                  client.write(
                      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(500)),
                      transaction -> transaction.put(TEXT, "small", "value")))
          .isInstanceOf(RevmirrorException.class);
      assertThat(largeCommit).isNotDone();

      assertThat(largeCommit).succeedsWithin(TIMEOUT);
      assertThat(attemptCount).hasValue(1);
      client.put(TEXT, "later", "value");
      assertThat(readText(client, "small")).isEmpty();
    }
  }

  @Test
  void followerReceivesALargeEntry() throws IOException {
    environment.acceptsConnections = false; // They would bypass the slow link.
    try (EmbeddedCluster cluster = startClusterWithoutNodeOne(3);
        StoreClient client = connectClient(cluster)) {
      cluster.waitUntilReady();
      long revision = client.put(TEXT, KEY, VALUE).revision();
      try (StoreNode follower = startSlowNodeOne()) {
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    follower.isReady()
                        && follower.getService().join().getFeed().getRevision() >= revision);
      }
    }
  }

  @Test
  void largeEntryCausesNoElectionIfTheMajorityNeedsASlowLink() throws IOException {
    try (EmbeddedCluster cluster = startClusterWithoutNodeOne(2);
        StoreNode slowNode = startSlowNodeOne()) {
      await().atMost(TIMEOUT).until(slowNode::isReady);
      try (StoreClient client = connectClient(cluster)) {
        StoreService service = slowNode.getService().join();
        long initialTerm = service.getTopology().term();
        CompletableFuture<?> commit =
            client.transactAsync(
                transaction -> {
                  transaction.put(TEXT, KEY, VALUE);
                  return null;
                });
        await()
            .atMost(TIMEOUT)
            .until(() -> commit.isDone() || service.getTopology().leaderId() == 0);

        ExpectedFailure.assertFails(
            "the leader keeps its role",
            () ->
                assertThat(service.getTopology())
                    .matches(
                        topology -> topology.leaderId() != 0 && topology.term() == initialTerm,
                        "the leader keeps its role"));
      }
    }
  }

  @Test
  void readRequestsNoFurtherCopyWhileRepliesArrive() throws IOException {
    try (PartialReplyEnvironment partialReplies = new PartialReplyEnvironment();
        ClientFixture fixture = new ClientFixture(directory, 3);
        StoreClient client = connectReader(fixture, partialReplies)) {
      assertThatThrownBy(() -> readText(client, KEY)).isInstanceOf(UnavailableException.class);
      assertThat(partialReplies.requestCount.getAndSet(0)).isEqualTo(2);

      assertThatThrownBy(() -> readText(client, KEY)).isInstanceOf(UnavailableException.class);
      assertThat(partialReplies.requestCount).hasValue(1);
    }
  }

  @Test
  void readLeavesOneSlowNodeAfterAllLinksWereSlow() throws IOException {
    try (PartialReplyEnvironment partialReplies = new PartialReplyEnvironment();
        ClientFixture fixture = new ClientFixture(directory, 3);
        StoreClient client = connectReader(fixture, partialReplies)) {
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                assertThatThrownBy(() -> readText(client, KEY))
                    .isInstanceOf(UnavailableException.class);
                return partialReplies.requestCount.getAndSet(0) == 2;
              });
      partialReplies.maxStalledRequestCount = 1;

      Throwable failure = catchThrowable(() -> readText(client, KEY));

      ExpectedFailure.assertFails("UnavailableException", () -> assertThat(failure).isNull());
    }
  }

  private static StoreClient connectReader(
      ClientFixture fixture, PartialReplyEnvironment partialReplies) {
    return fixture
        .configureBuilder(StoreClient.builder())
        .readTimeout(Duration.ofSeconds(3))
        .provider(new DefaultClientProvider(partialReplies))
        .connect();
  }

  private EmbeddedCluster startClusterWithoutNodeOne(int nodeCount) throws IOException {
    EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory,
            nodeCount,
            null,
            config -> {
              configsById.put(config.nodeId(), config);
              return config;
            });
    cluster.stopNode(1);
    return cluster;
  }

  /** Raft messages use the connections that the lower id has dialed. */
  private StoreNode startSlowNodeOne() throws IOException {
    return StoreNode.start(configsById.get(1), environment);
  }

  private static StoreClient connectClient(EmbeddedCluster cluster) {
    return StoreClient.builder().endpoints(cluster.getEndpoints()).commitTimeout(TIMEOUT).connect();
  }

  /** Limits the bandwidth of each outbound connection, in both directions. */
  private final class SlowLinkEnvironment extends ForwardingEnvironment {
    final AtomicLong transferredBytes = new AtomicLong();
    volatile boolean acceptsConnections = true;

    SlowLinkEnvironment() {
      super(SystemEnvironment.create(null));
      proxies.addSlowdown(
          new ProxyNetwork.Slowdown(
              new ProxyNetwork.Partition(Set.of("client"), Set.of("server"), false),
              byteCount -> {
                transferredBytes.addAndGet(byteCount);
                return TRANSFER_TIME.multipliedBy(byteCount).dividedBy(VALUE.length());
              }));
    }

    @Override
    public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
      int port = proxies.addProxy("client", "server", endpoint.port());
      return super.connect(new Endpoint(endpoint.host(), port), loop, handler);
    }

    @Override
    public Listener listen(
        Endpoint endpoint, List<EventLoop> loops, Function<Connection, ConnectionHandler> factory) {
      return super.listen(
          acceptsConnections ? endpoint : new Endpoint(endpoint.host(), 0), loops, factory);
    }
  }

  /** Makes the reply to each {@link GetRequest} appear to arrive without end. */
  private static final class PartialReplyEnvironment extends ForwardingEnvironment {
    final AtomicInteger requestCount = new AtomicInteger();
    volatile int maxStalledRequestCount = Integer.MAX_VALUE;

    /** Once it is set, the batches of every other node arrive without end too. */
    volatile Endpoint fastEndpoint;

    PartialReplyEnvironment() {
      super(SystemEnvironment.create(null));
    }

    @Override
    public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
      ConnectionHandler filter =
          (ConnectionHandler)
              Proxy.newProxyInstance(
                  ConnectionHandler.class.getClassLoader(),
                  new Class<?>[] {ConnectionHandler.class},
                  (_, method, arguments) ->
                      method.getName().equals("onMessage")
                              && arguments[2] instanceof BatchFrame
                              && fastEndpoint != null
                              && !endpoint.equals(fastEndpoint)
                          ? null
                          : method.invoke(handler, arguments));
      Connection connection = super.connect(endpoint, loop, filter);
      return (Connection)
          Proxy.newProxyInstance(
              Connection.class.getClassLoader(),
              new Class<?>[] {Connection.class},
              (_, method, arguments) -> {
                if (method.getName().equals("isReceivingMessage")) {
                  return true;
                }
                return method.getName().equals("send")
                        && arguments[1] instanceof GetRequest
                        && requestCount.incrementAndGet() <= maxStalledRequestCount
                    ? null
                    : method.invoke(connection, arguments);
              });
    }
  }
}
