package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.StoreNode;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A process has seen a revocation, and the store returns without it (P12). */
class OneHistoryTest {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Path CACHE = Path.of("/cache");
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @AutoClose private final SimulatedFleet fleet;
  private final Machine machine;
  private final SimulatedProcess process;
  private final Machine cachedMachine;
  private List<SimulatedDisk.Image> oldDisks;

  OneHistoryTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2));
    machine = new Machine("app", fleet.scheduler, fleet.network);
    process = machine.startProcess();
    cachedMachine = new Machine("cached", fleet.scheduler, fleet.network);
    putValue(connectClient(), "grant", "granted");
    oldDisks = stopNodes();
    startNodes(oldDisks);
  }

  /** The fork passes the term and the revision while the application is cut off. */
  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "5, true"})
  void everyKindOfObserverRefusesAFork(int forkCommitCount, boolean isCompacted)
      throws IOException {
    Client writer = connectClient();
    putValue(writer, "grant", "revoked");
    Client reader = connectClient();
    Client mirror = startMirror();
    assertThat(List.of(reader, mirror)).map(this::readGrant).containsOnly(Optional.of("revoked"));

    stopNodes();
    fleet.network.blockLinks(List.of(machine), listNodeMachines(), SECONDS.toNanos(30));
    startNodes(oldDisks);
    SimulatedProcess operator =
        new Machine("operator", fleet.scheduler, fleet.network).startProcess();
    StoreClient forkWriter =
        runTask(() -> fleet.configureBuilder(StoreClient.builder(), operator).connect());
    AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), operator);
    for (int count = 0; count < forkCommitCount; count++) {
      fleet.scheduler.runUntilDone(
          admin.transferLeadership(fleet.getFollowerIds().getFirst(), TIMEOUT));
      putValue(forkWriter, "other", "value" + count);
    }
    if (isCompacted) {
      fleet.scheduler.runUntilDone(admin.compact(TIMEOUT));
      startNodes(stopNodes());
    }
    fleet.runInterval(40);

    List.of(writer, reader, mirror)
        .forEach(client -> assertRefused(client, ErrorCode.HISTORY_MISMATCH));
    assertThat(readGrant(forkWriter)).contains("granted");
  }

  @Test
  void newClientOfTheSameProcessRefusesAFork() throws IOException {
    RevisionFloor floor = new RevisionFloor();
    runTask(
        () -> {
          try (StoreClient writer =
              fleet
                  .configureBuilder(StoreClient.builder(), process)
                  .revisionFloor(floor)
                  .connect()) {
            return writer.put(ROWS, "grant", "revoked");
          }
        });
    startFork();

    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).revisionFloor(floor).start();
    fleet.runInterval(3);

    assertRefused(mirror, ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void clientsResumeWhenTheCurrentDisksReturn() throws IOException {
    List<Client> clients = List.of(connectClient(), startMirror());
    clients.forEach(client -> putValue(client, "grant", "revoked"));
    List<SimulatedDisk.Image> currentDisks = stopNodes();
    startFork();
    clients.forEach(client -> assertRefused(client, ErrorCode.HISTORY_MISMATCH));

    stopNodes();
    startNodes(currentDisks);

    assertThat(clients).map(this::readGrant).containsOnly(Optional.of("revoked"));
  }

  /** What has happened to a cache directory between two starts. */
  enum CacheState {
    INTACT,
    OF_A_PARTIAL_MIRROR,
    OF_OTHER_KEYSPACES,
    WITHOUT_LOG,
    WITHOUT_SNAPSHOT,
    WITH_A_DAMAGED_POSITION,
    OF_AN_EARLIER_RELEASE,
    OF_A_PARTIAL_MIRROR_OF_AN_EARLIER_RELEASE
  }

  /** The fork ends below, at, or above the revision of the cached copy. */
  static Stream<Arguments> listRestarts() {
    return Stream.of(CacheState.values())
        .flatMap(state -> Stream.of(3, 2, 1).map(count -> Arguments.of(state, count)));
  }

  @ParameterizedTest
  @MethodSource("listRestarts")
  void restartedProcessRefusesAForkUntilItsCacheIsDeleted(CacheState state, int lostCommitCount)
      throws IOException {
    boolean isPartial = state.name().startsWith("OF_A_PARTIAL_MIRROR");
    Client admin = connectClient();
    runTask(() -> admin.createKeyspace("grant"));
    oldDisks = stopNodes();
    startNodes(oldDisks);
    Mirror _ = restartCachedMirror(isPartial || state == CacheState.OF_OTHER_KEYSPACES);
    for (int count = 0; count < lostCommitCount; count++) {
      putValue(connectClient(), "grant", "revoked");
    }
    fleet.runInterval(3);
    cachedMachine.killProcess();
    switch (state) {
      case INTACT, OF_A_PARTIAL_MIRROR, OF_OTHER_KEYSPACES -> {}
      case WITHOUT_LOG -> deleteCacheFiles(".log");
      case WITHOUT_SNAPSHOT -> deleteCacheFiles(".snapshot");
      case WITH_A_DAMAGED_POSITION ->
          cachedMachine
              .getDisk()
              .corruptByte(CACHE.resolve("mirror.position-" + lostCommitCount % 2), 9);
      case OF_AN_EARLIER_RELEASE, OF_A_PARTIAL_MIRROR_OF_AN_EARLIER_RELEASE ->
          deleteCacheFiles(".position");
    }
    startFork();

    for (int startCount = 0; startCount < 2; startCount++) {
      Mirror restarted = restartCachedMirror(isPartial);
      assertRefused(restarted, ErrorCode.HISTORY_MISMATCH);
      assertThat(runTask(() -> catchThrowable(() -> restarted.read(_ -> 0))))
          .hasMessageContainingAll("/cache", "delete its cache directory");
      runTask(restarted::closeAsync);
      fleet.runInterval(1);
    }

    deleteCacheFiles("");
    assertThat(readGrant(restartCachedMirror(isPartial))).contains("granted");
  }

  @Test
  void restartedProcessRefusesACompactedForkAndResumesWithTheCurrentDisks() throws IOException {
    Mirror _ = restartCachedMirror(false);
    putValue(connectClient(), "grant", "revoked");
    fleet.runInterval(2);
    cachedMachine.losePower();
    List<SimulatedDisk.Image> currentDisks = stopNodes();
    startFork();
    fleet.scheduler.runUntilDone(
        new DefaultAdminClient(fleet.getEndpoints(), process).compact(TIMEOUT));

    Mirror restarted = restartCachedMirror(false);
    assertRefused(restarted, ErrorCode.HISTORY_MISMATCH);

    stopNodes();
    startNodes(currentDisks);
    assertThat(readGrant(restarted)).contains("revoked");
  }

  @Test
  void closeRecordsTheLastCommit() throws IOException {
    Mirror mirror = restartCachedMirror(false);
    putValue(mirror, "grant", "revoked");
    fleet.scheduler.runUntilDone(runTask(mirror::closeAsync));
    deleteCacheFiles(".log");
    startFork();

    assertRefused(restartCachedMirror(false), ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void restartedProcessUsesAClusterWithAnotherId() throws IOException {
    putValue(restartCachedMirror(false), "grant", "revoked");
    stopNodes();
    startOtherCluster();
    putValue(connectClient(), "grant", "granted");

    assertThat(readGrant(restartCachedMirror(false))).contains("granted");
  }

  @Test
  void clientsIgnoreAnotherClusterAtTheirAddressesUntilTheirOwnReturns() throws IOException {
    List<Client> clients = List.of(connectClient(), startMirror());
    clients.forEach(client -> putValue(client, "grant", "revoked"));
    List<SimulatedDisk.Image> currentDisks = stopNodes();
    startOtherCluster();
    Client stranger = connectClient();
    for (int count = 0; count < 5; count++) {
      putValue(stranger, "grant", "granted");
    }

    clients.forEach(client -> assertRefused(client, ErrorCode.CLUSTER_MISMATCH));
    assertThat(readGrant(stranger)).contains("granted");

    stopNodes();
    startNodes(currentDisks);
    assertThat(clients).map(this::readGrant).containsOnly(Optional.of("revoked"));
  }

  @Test
  void clientsThatMissElectionsAndACompactionContinue() throws IOException {
    List<Client> clients = List.of(connectClient(), startMirror());
    clients.forEach(client -> putValue(client, "grant", "revoked"));

    fleet.network.blockLinks(List.of(machine), listNodeMachines(), SECONDS.toNanos(30));
    SimulatedProcess operator =
        new Machine("operator", fleet.scheduler, fleet.network).startProcess();
    StoreClient writer =
        runTask(() -> fleet.configureBuilder(StoreClient.builder(), operator).connect());
    for (int count = 0; count < 3; count++) {
      putValue(writer, "grant", "value" + count);
      fleet.scheduler.runUntilDone(
          new DefaultAdminClient(fleet.getEndpoints(), operator).compact(TIMEOUT));
      startNodes(stopNodes());
    }
    fleet.runInterval(40);

    assertThat(clients).map(this::readGrant).containsOnly(Optional.of("value2"));
  }

  private void startOtherCluster() throws IOException {
    for (int nodeId : NODE_IDS) {
      fleet.getNodeMachine(nodeId).getDisk().wipeFiles();
      StoreNode.format(
          fleet.createConfig(nodeId), fleet.getNodeMachine(nodeId).getDisk(), new UUID(2, 2));
      fleet.startNode(nodeId);
    }
    fleet.runInterval(5);
  }

  private Mirror restartCachedMirror(boolean isPartial) {
    cachedMachine.killProcess();
    MirrorBuilder builder =
        fleet
            .configureBuilder(Mirror.builder(), cachedMachine.startProcess())
            .cacheDirectory(CACHE);
    Mirror mirror = (isPartial ? builder.keyspaces("grant") : builder).start();
    fleet.runInterval(4);
    return mirror;
  }

  private void deleteCacheFiles(String namePart) throws IOException {
    for (String name : cachedMachine.getDisk().listNames(CACHE)) {
      if (name.contains(namePart)) {
        cachedMachine.getDisk().delete(CACHE.resolve(name));
      }
    }
  }

  private void startFork() throws IOException {
    stopNodes();
    startNodes(oldDisks);
    Client writer = connectClient();
    putValue(writer, "other", "first");
    putValue(writer, "other", "second");
    fleet.runInterval(3);
  }

  private List<Machine> listNodeMachines() {
    return NODE_IDS.stream().map(fleet::getNodeMachine).toList();
  }

  /** Returns the disks. */
  private List<SimulatedDisk.Image> stopNodes() {
    fleet.runInterval(1);
    listNodeMachines().forEach(Machine::losePower);
    return listNodeMachines().stream().map(node -> node.getDisk().copyImage()).toList();
  }

  private void startNodes(List<SimulatedDisk.Image> disks) throws IOException {
    for (int nodeId : NODE_IDS) {
      fleet.getNodeMachine(nodeId).getDisk().restoreImage(disks.get(nodeId - 1));
      fleet.startNode(nodeId);
    }
    fleet.runInterval(5);
  }

  private void assertRefused(Client client, ErrorCode expectedCode) {
    List<ThrowingCallable> operations =
        List.of(
            () -> client.readFresh(view -> view.get(ROWS, "grant")),
            () -> client.put(ROWS, "grant", "refused"),
            () -> client.waitForPropagation(1));
    for (ThrowingCallable operation : operations) {
      assertThat(findErrorCode(operation)).isEqualTo(expectedCode);
    }
    boolean isStale = client instanceof Mirror && expectedCode == ErrorCode.CLUSTER_MISMATCH;
    assertThat(findErrorCode(() -> client.read(view -> view.get(ROWS, "grant"))))
        .isEqualTo(isStale ? ErrorCode.STALE : expectedCode);
  }

  private ErrorCode findErrorCode(ThrowingCallable operation) {
    Throwable failure = runTask(() -> catchThrowable(operation));
    assertThat(failure).as("the refusal").isInstanceOf(RevmirrorException.class);
    return ((RevmirrorException) failure).getCode();
  }

  private Client startMirror() {
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(1);
    return mirror;
  }

  private Client connectClient() {
    return runTask(() -> fleet.configureBuilder(StoreClient.builder(), process).connect());
  }

  private void putValue(Client client, String key, String value) {
    runTask(() -> client.put(ROWS, key, value));
  }

  private Optional<String> readGrant(Client client) {
    return runTask(() -> client.readFresh(view -> view.get(ROWS, "grant")).value());
  }

  private <T> T runTask(Supplier<T> task) {
    return fleet.scheduler.runUntilDone(
        CompletableFuture.supplyAsync(task, action -> ApplicationThread.start(process, action)));
  }
}
