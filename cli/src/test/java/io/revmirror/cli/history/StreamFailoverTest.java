package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.history.BatchStream;
import io.revmirror.client.internal.history.StreamEndpoints;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves a watch or a continuous backup between nodes. */
class StreamFailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void watchAndBackupFollowTheReplacementOfAllEndpoints() throws IOException {
    Path backupDirectory = directory.resolve("backup");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        ContinuousBackup backup =
            ContinuousBackup.start(
                cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)) {
      List<Endpoint> oldEndpoints = cluster.getEndpoints();
      CommandRun watch = CommandRun.start(oldEndpoints, "watch", "--limit=2");
      await().atMost(TIMEOUT).until(() -> watch.errorOutput().toString().contains("watching"));
      Endpoint endpoint = cluster.startNode(2).getEndpoint();
      CommandRun.start(oldEndpoints, "member", "add", 2, endpoint).waitForOutput();
      long firstRevision = putRow(oldEndpoints, "a");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  backup.getSavedRevision() >= firstRevision
                      && !watch.output().toString().isEmpty());
      CommandRun.start(List.of(endpoint), "member", "remove", 1).waitForOutput();
      cluster.stopNode(1);

      long revision = putRow(List.of(endpoint), "b");

      assertThat(watch.waitForOutput())
          .isEqualTo("%d\tput\ta\tx\n%d\tput\tb\tx\n".formatted(firstRevision, revision));
      await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() >= revision);
      assertThat(backup.listGaps()).isEmpty();

      // The loss of the directory requires a snapshot and another stream from the new member.
      Files.move(backupDirectory, directory.resolve("moved"));
      await().atMost(TIMEOUT).until(() -> !backup.listGaps().isEmpty());
      long lastRevision = putRow(List.of(endpoint), "c");
      await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() >= lastRevision);
    }
  }

  @Test
  void errorBeforeASuccessfulSubscriptionDoesNotEndTheStream() {
    AtomicInteger subscriptionCount = new AtomicInteger();
    AtomicBoolean hasRefusedProbe = new AtomicBoolean();
    UUID clusterId = UUID.randomUUID();
    // The first subscription is refused, the second fails later, and the third lasts.
    ConnectionHandler handler =
        (connection, requestId, message) ->
            connection.send(
                requestId,
                switch (message) {
                  case Hello _ -> new Welcome(clusterId, 1, new Topology(1, 1, List.of()));
                  case DelayProbe _ -> new DelayProbe(1);
                  case Subscribe _ ->
                      subscriptionCount.incrementAndGet() == 1
                          ? new Failure(ErrorCode.COMPACTED, "revision 1 is not retained")
                          : new Subscribed();
                  default ->
                      subscriptionCount.get() == 2 && !hasRefusedProbe.getAndSet(true)
                          ? new Failure(ErrorCode.NOT_READY, "the node is stopping")
                          : new ProbeReply(1, 0, 0);
                });
    try (Environment environment = SystemEnvironment.create(null);
        BatchStream stream = new BatchStream(environment, 1, _ -> {}, _ -> true)) {
      List<Endpoint> endpoints =
          List.of(startMockNode(environment, handler), startMockNode(environment, handler));
      CompletableFuture<?> completion = stream.start(new ClusterSelector(endpoints, null));

      await().atMost(TIMEOUT).until(() -> completion.isDone() || subscriptionCount.get() >= 3);

      assertThat(completion).isNotDone();
    }
  }

  @Test
  void timeInTheConsumerIsNotAnOutage() throws IOException {
    AtomicLong offsetNanos = new AtomicLong();
    AtomicLong receivedRevision = new AtomicLong();
    CompletableFuture<Boolean> consumerResult = new CompletableFuture<>();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        Environment environment = createEnvironment(offsetNanos);
        BatchStream stream =
            new BatchStream(
                environment,
                1,
                _ -> {},
                batch -> {
                  receivedRevision.set(batch.getRevision());
                  return batch.getRevision() == 1 || consumerResult.join();
                })) {
      long firstRevision = putRow(cluster.getEndpoints(), "a");
      CompletableFuture<?> completion =
          stream.start(new ClusterSelector(cluster.getEndpoints(), null));
      try {
        await().atMost(TIMEOUT).until(() -> receivedRevision.get() == firstRevision);
        cluster.stopNode(1);
        offsetNanos.set(Duration.ofHours(1).toNanos());
        cluster.startNode(1);
        cluster.waitUntilReady();
      } finally {
        consumerResult.complete(true);
      }
      long revision = putRow(cluster.getEndpoints(), "b");

      await()
          .atMost(TIMEOUT)
          .until(() -> completion.isDone() || receivedRevision.get() == revision);

      assertThat(completion).isNotDone();
    }
  }

  @Test
  void topologyOfARemovedNodeDoesNotHideARevocation() {
    assertFinalError(
        true,
        List.of(
            ErrorCode.NO_QUORUM,
            ErrorCode.NOT_READY,
            ErrorCode.UNAUTHENTICATED,
            ErrorCode.UNAUTHENTICATED),
        ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void clusterMismatchOfAFormerEndpointIsNotPermanent() {
    assertFinalError(
        true, List.of(ErrorCode.CLUSTER_MISMATCH, ErrorCode.NO_QUORUM), ErrorCode.NO_QUORUM);
  }

  @Test
  void revocationIsPermanentIfOnlyAProxyIsReachable() {
    assertFinalError(
        false, List.of(ErrorCode.UNAUTHENTICATED, ErrorCode.NOT_READY), ErrorCode.UNAUTHENTICATED);
  }

  /**
   * Runs two streams on shared endpoints, as a backup does. In the second, mock node i answers
   * probes with {@code codes.get(i)}. Node 0 is the configured endpoint, and the others are the
   * members.
   *
   * @param isReplaced whether node 0 is a removed node that still lists itself, or else a proxy
   */
  private static void assertFinalError(
      boolean isReplaced, List<ErrorCode> codes, ErrorCode expectedCode) {
    UUID clusterId = UUID.randomUUID();
    List<Member> nodes = new CopyOnWriteArrayList<>();
    AtomicInteger probeCount = new AtomicInteger();
    AtomicBoolean isFailing = new AtomicBoolean();
    try (Environment environment = SystemEnvironment.create(null)) {
      for (ErrorCode code : codes) {
        int nodeId = nodes.size() + 1;
        boolean isRemoved = isReplaced && nodes.isEmpty();
        ConnectionHandler handler =
            (connection, requestId, message) ->
                connection.send(
                    requestId,
                    switch (message) {
                      case Hello _ ->
                          new Welcome(
                              clusterId,
                              nodeId,
                              new Topology(1, 2, nodes.stream().skip(isRemoved ? 0 : 1).toList()));
                      case Subscribe _ -> new Subscribed();
                      default -> {
                        if (isRemoved || isFailing.get()) {
                          yield new Failure(code, code.name());
                        }
                        probeCount.incrementAndGet();
                        yield new ProbeReply(1, 0, 0);
                      }
                    });
        nodes.add(new Member(nodeId, startMockNode(environment, handler), true));
      }
      StreamEndpoints endpoints =
          new StreamEndpoints(new ClusterSelector(List.of(nodes.getFirst().endpoint()), clusterId));
      try (BatchStream stream = new BatchStream(environment, 0, _ -> {}, _ -> true)) {
        CompletableFuture<?> completion = stream.start(endpoints);
        // The stream records the members between its second and third probe.
        await().atMost(TIMEOUT).until(() -> completion.isDone() || probeCount.get() >= 3);
        assertThat(completion).isNotDone();
      }
      isFailing.set(true);
      try (BatchStream stream = new BatchStream(environment, 1, _ -> {}, _ -> true)) {
        stream.requireHistoryHash(0);

        assertThat(stream.start(endpoints))
            .failsWithin(TIMEOUT)
            .withThrowableThat()
            .withMessageContaining(expectedCode.name());
      }
    }
  }

  private static long putRow(List<Endpoint> endpoints, String key) {
    return CommandRun.startWithJson(endpoints, "put", key, "x")
        .waitForJson(0)
        .get("revision")
        .asLong();
  }

  private static Endpoint startMockNode(Environment environment, ConnectionHandler handler) {
    List<EventLoop> loops = List.of(environment.createEventLoop("mock-node"));
    return environment
        .getNetwork()
        .listen(new Endpoint("127.0.0.1", 0), loops, _ -> handler)
        .getEndpoint();
  }

  /** Returns an environment whose {@code nanoTime} is ahead by {@code offsetNanos}. */
  private static Environment createEnvironment(AtomicLong offsetNanos) {
    Environment delegate = SystemEnvironment.create(null);
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("nanoTime")
                    ? delegate.nanoTime() + offsetNanos.get()
                    : method.invoke(delegate, arguments));
  }
}
