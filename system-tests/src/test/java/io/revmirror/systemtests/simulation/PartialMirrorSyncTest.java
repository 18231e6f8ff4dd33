package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.MirrorState;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a partial mirror loads, follows and shares its keyspaces, in simulated time. */
class PartialMirrorSyncTest extends RecoveryFixture {
  private static final Path CACHE_DIRECTORY = Path.of("/cache");
  private static final int PEER_PORT = 7450;

  /** A commit takes about 6 ms here, and probes are 100 ms apart. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(30);

  private final Machine machine = new Machine("partial", fleet.scheduler, fleet.network);
  private StoreClient writer;
  private long snapshotRevision;

  PartialMirrorSyncTest() throws IOException {
    super(3);
  }

  /** The snapshot has three chunks: the keyspaces {@code a/} and {@code b/}, and the other rows. */
  @BeforeEach
  void createKeyspaces() {
    writer = connectClient();
    List.of("a/1", "b/1", "c/1").forEach(key -> putRow(key, "first"));
    runTask(() -> writer.createKeyspace("a/"));
    snapshotRevision = runTask(() -> writer.createKeyspace("b/")).revision();
    waitForResult(admin.compact(TIMEOUT));
  }

  @Test
  void cacheServesOnlyTheScopeThatHasWrittenIt() {
    List<String> previous = null;
    for (List<String> keyspaces :
        List.<List<String>>of(
            List.of("a/"),
            List.of("a/"),
            List.of("a/", "b/"),
            List.of("b/", "a/"),
            List.of("b/"),
            List.of(),
            List.of(),
            List.of("a/"))) {
      machine.killProcess();
      Mirror mirror = connectMirror(machine, keyspaces);
      boolean isSameScope = previous != null && Set.copyOf(previous).equals(Set.copyOf(keyspaces));

      assertThat(mirror.getStatistics().snapshotBytes() == 0)
          .as("%s", keyspaces)
          .isEqualTo(isSameScope);
      String value = "after " + keyspaces;
      List.of("a/1", "b/1").forEach(key -> putRow(key, value));
      for (String prefix : keyspaces.isEmpty() ? List.of("a/", "b/") : keyspaces) {
        assertThat(
                runOnMirror(() -> mirror.readFresh(view -> view.get(ROWS, prefix + "1")).value()))
            .contains(value);
      }
      fleet.runInterval(2);
      assertThat(mirror.getStatistics().digestMismatchCount()).isZero();
      previous = keyspaces;
    }
  }

  @Test
  void idleKeyspaceCostsNoBytesOfOtherCommits() {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    long initialBytes = mirror.getStatistics().streamBytes();

    long revision = 0;
    for (int count = 0; count < 200; count++) {
      revision = putRow("b/1", "x".repeat(1000));
    }
    fleet.runInterval(3);

    assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
    assertThat(mirror.getStatistics().revision()).isEqualTo(revision);
    assertThat(mirror.getStatistics().streamBytes() - initialBytes).isLessThan(2000);
  }

  @Test
  void busyKeyspaceWakesAMirrorOftenOnlyWhileItCommits() {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    Runnable otherWrite = () -> putRow("a/1", "value");

    // Twenty intervals a second, and the replies to ten probes.
    assertThat(countDeliveriesInOneSecond(mirror, otherWrite)).isBetween(18, 30);

    List.of("a/2", "a/3").forEach(key -> runOnMirror(() -> mirror.put(ROWS, key, "value")));
    assertThat(countDeliveriesInOneSecond(mirror, otherWrite)).isGreaterThan(100);
    assertThat(countDeliveriesInOneSecond(mirror, otherWrite)).isBetween(18, 30);
  }

  @Test
  void rareChangeIsNotCoalesced() {
    Mirror mirror = connectMirror(machine, List.of("a/"));

    for (int count = 0; count < 20; count++) {
      fleet.scheduler.runFor(MILLISECONDS.toNanos(61));
      long revision = putRow("a/1", "value");
      fleet.scheduler.runFor(MILLISECONDS.toNanos(8));
      assertThat(mirror.getStatistics().revision()).isEqualTo(revision);
    }
  }

  @Test
  void callsThatNeedARevisionOfOtherKeysDoNotWaitForAProbe() {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    runOnMirror(() -> mirror.put(ROWS, "a/1", "opens the session"));

    for (int count = 0; count < 10; count++) {
      assertPrompt("write", () -> mirror.put(ROWS, "c/1", "value"));
      assertPrompt("delete", () -> mirror.delete(ROWS, "c/1"));
      putRow("c/2", "value");
      assertPrompt(
          "guard", () -> mirror.write(transaction -> transaction.requireAbsent(ROWS, "c/1")));
      long revision = putRow("c/2", "value");
      assertPrompt("readAtLeast", () -> mirror.readAtLeast(revision, View::getRevision));
      putRow("c/2", "value");
      assertPrompt("readFresh", () -> mirror.readFresh(View::getRevision));
    }
  }

  /** The two nodes end their batches without commits at different revisions. */
  @Test
  void hedgingCoversASlowSourceWithoutAReload() {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    for (int count = 0; count < 300; count++) {
      runOnMirror(() -> mirror.put(ROWS, "a/1", "value"));
    }
    Machine source = fleet.getNodeMachine(mirror.getStatistics().sourceNodeId());

    for (int count = 0; count < 20; count++) {
      fleet.network.addFixedDelay(
          List.of(machine), List.of(source), MILLISECONDS.toNanos(60), MILLISECONDS.toNanos(40));
      long revision = putRow("c/1", "value");
      assertPrompt("readAtLeast", () -> mirror.readAtLeast(revision, View::getRevision));
      putRow("c/1", "value");
      putRow("a/1", "value");
      fleet.scheduler.runForMillis(300);
    }

    assertThat(mirror.getStatistics().reloadCount()).isZero();
  }

  @Test
  void followsARecoveryWithItsCopyAndItsCache() throws IOException {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    putRow("a/1", "before");
    fleet.runInterval(2);

    rebootOnly(List.of(1, 2));
    recoverWithout(List.of(3));
    fleet.runInterval(3);
    putRow("a/2", "after");

    Function<View, List<String>> reader =
        view -> view.find(ROWS.selectPrefix("a/")).stream().map(Row::value).toList();
    assertThat(runOnMirror(() -> mirror.readFresh(reader).value()))
        .containsExactly("before", "after");
    assertThat(mirror.getStatistics().reloadCount()).isZero();
    fleet.runInterval(2);
    machine.killProcess();
    Mirror restarted = connectMirror(machine, List.of("a/"));
    assertThat(runOnMirror(() -> restarted.read(reader).value()))
        .containsExactly("before", "after");
    assertThat(restarted.getStatistics().snapshotBytes()).isZero();
  }

  @Test
  void reloadsInsteadOfReplayingAnIndexThatRestartedNodesDoNotKnow() throws IOException {
    IndexSpec spec = IndexSpec.of("dropped", "a/", IndexField.ofKeySegment(0, FieldType.STRING));
    runTask(() -> writer.createIndex(spec));
    connectMirror(machine, List.of("a/"));
    fleet.runInterval(2);
    machine.killProcess();
    putRow("a/2", "indexed");
    runTask(() -> writer.dropIndex(spec.name()));
    // This writes a checkpoint, and deletes no log.
    runTask(() -> writer.createKeyspace("d/"));
    fleet.runInterval(5);
    rebootOnly(List.of(1, 2, 3));
    fleet.runInterval(3);

    Mirror mirror = connectMirror(machine, List.of("a/"));

    assertThat(runOnMirror(() -> mirror.readFresh(view -> view.get(ROWS, "a/2")).value()))
        .contains("indexed");
    assertThat(mirror.getStatistics().snapshotBytes()).isPositive();
    assertThat(mirror.getStatistics().digestMismatchCount()).isZero();
  }

  @Test
  void keyspaceThatOneBatchDropsAndCreatesBecomesReady() {
    Mirror mirror = connectMirror(machine, List.of("a/"));
    int leaderId =
        nodeIds.stream().filter(id -> fleet.getNode(id).isLeader()).findFirst().orElseThrow();
    // The leader decides the requests together once it resumes, behind the batch of the first.
    fleet.getNodeMachine(leaderId).getProcess().pauseFor(MILLISECONDS.toNanos(100));
    for (Runnable request :
        List.<Runnable>of(
            () -> writer.put(ROWS, "c/1", "second"),
            () -> writer.dropKeyspace("a/"),
            () -> writer.createKeyspace("a/"))) {
      ApplicationThread.start(process, request);
      fleet.scheduler.runForMillis(10);
    }
    fleet.runInterval(1);

    assertThat(runTask(() -> writer.waitForKeyspace("a/", Duration.ofSeconds(5))).isReady())
        .isTrue();
    putRow("a/1", "second");
    assertThat(runOnMirror(() -> mirror.readFresh(view -> view.get(ROWS, "a/1")).value()))
        .contains("second");
  }

  @Test
  void peerSendsOnlyChunksThatItHoldsAndTheRequesterMayRead() {
    Machine fullMachine = new Machine("full", fleet.scheduler, fleet.network);
    connectMirror(machine, List.of("b/"));
    connectMirror(fullMachine, List.of());

    String refusal = "SNAPSHOT_UNAVAILABLE";
    assertThat(requestChunks(machine, List.of())).containsExactly(refusal, "chunk", refusal);
    assertThat(requestChunks(machine, List.of("a/"))).containsOnly(refusal);
    assertThat(requestChunks(fullMachine, List.of())).containsOnly("chunk");
    assertThat(requestChunks(fullMachine, List.of("b/", "c/")))
        .containsExactly(refusal, "chunk", refusal);
    assertThat(requestChunks(fullMachine, List.of("b/1"))).containsOnly(refusal);
  }

  /** Returns the answer to a request for each chunk, from an identity with {@code keyPrefixes}. */
  private List<String> requestChunks(Machine peer, List<String> keyPrefixes) {
    Machine requester =
        new Machine(
            "requester" + fleet.network.getMachines().size(), fleet.scheduler, fleet.network);
    requester.setIdentity(new Identity(requester.getHost(), Role.READER, keyPrefixes));
    SimulatedProcess requesterProcess = requester.startProcess();
    UUID clusterId = new UUID(1, 1);
    RpcConnection connection =
        waitForResult(
            RpcConnection.connect(
                requesterProcess.getNetwork(),
                requesterProcess.createEventLoop("requester"),
                new Endpoint(peer.getHost(), PEER_PORT),
                new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, clusterId, 0, ""),
                TIMEOUT.toNanos(),
                RpcListener.NONE));
    List<String> answers = new ArrayList<>();
    for (int chunkId : readChunkIds()) {
      ChunkRequest request = new ChunkRequest(snapshotRevision, chunkId, 0, true, 0, false);
      answers.add(
          waitForResult(
              connection
                  .call(request, ChunkReply.class, TIMEOUT.toNanos())
                  .handle(
                      (reply, failure) ->
                          reply != null
                              ? "chunk"
                              : ((RpcException) Futures.unwrapFailure(failure)).getCode().name())));
    }
    return answers;
  }

  private List<Integer> readChunkIds() {
    SimulatedProcess process =
        new Machine("reader" + fleet.network.getMachines().size(), fleet.scheduler, fleet.network)
            .startProcess();
    RpcConnection connection =
        waitForResult(
            RpcConnection.connect(
                process.getNetwork(),
                process.createEventLoop("reader"),
                fleet.getEndpoints().getFirst(),
                Hello.forClient(null, ""),
                TIMEOUT.toNanos(),
                RpcListener.NONE));
    ManifestRequest request = new ManifestRequest(snapshotRevision, 0, Scope.ALL);
    ManifestReply reply =
        waitForResult(connection.call(request, ManifestReply.class, TIMEOUT.toNanos()));
    return SnapshotManifest.decode(reply.bytes()).keyspaceTable().chunkIds();
  }

  private Mirror connectMirror(Machine host, List<String> keyspaces) {
    MirrorBuilder builder =
        fleet
            .configureBuilder(Mirror.builder(), host.startProcess())
            .cacheDirectory(CACHE_DIRECTORY)
            .peerListenAddress(host.getHost() + ":" + PEER_PORT);
    Mirror mirror = (keyspaces.isEmpty() ? builder : builder.keyspaces(keyspaces)).start();
    assertThat(
            fleet.scheduler.runUntil(
                () -> mirror.getStatistics().state() == MirrorState.READY, SECONDS.toNanos(30)))
        .isTrue();
    return mirror;
  }

  private long putRow(String key, String value) {
    return runTask(() -> writer.put(ROWS, key, value).revision());
  }

  /** Repeats {@code write}, and counts the repetitions in which the revision has advanced. */
  private int countDeliveriesInOneSecond(Mirror mirror, Runnable write) {
    long endNanos = fleet.scheduler.getNowNanos() + SECONDS.toNanos(1);
    int deliveryCount = 0;
    while (fleet.scheduler.getNowNanos() < endNanos) {
      long previousRevision = mirror.getStatistics().revision();
      write.run();
      deliveryCount += mirror.getStatistics().revision() > previousRevision ? 1 : 0;
    }
    return deliveryCount;
  }

  private void assertPrompt(String callName, Supplier<?> call) {
    long startNanos = fleet.scheduler.getNowNanos();
    runOnMirror(call);
    assertThat(fleet.scheduler.getNowNanos() - startNanos).as(callName).isLessThan(MAX_WAIT_NANOS);
  }

  private <T> T runOnMirror(Supplier<T> task) {
    return waitForResult(
        CompletableFuture.supplyAsync(
            task, action -> ApplicationThread.start(machine.getProcess(), action)));
  }
}
