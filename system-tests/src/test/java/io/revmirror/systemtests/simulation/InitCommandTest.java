package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.FoundingProposal;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.storage.FoundingFile;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code init} on empty nodes and on damaged clusters, under faults and in simulated time. */
class InitCommandTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Path DATA_DIRECTORY = Path.of("/data");

  private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
  private final Map<Integer, Machine> machines = new TreeMap<>();
  private Scheduler scheduler;
  private SimulatedNetwork network;
  private SimulationLog log;
  private int operatorCount;

  @AfterEach
  void closeLog() {
    log.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void emptyNodesWaitForInitAndARepetitionKeepsTheCluster(int nodeCount) throws IOException {
    startEmptyNodes(1, nodeCount);
    scheduler.runFor(SECONDS.toNanos(5));
    assertThat(readClusterIds()).isEmpty();

    UUID clusterId = runInit();

    assertThat(runInit()).isEqualTo(clusterId);
    assertThat(readClusterIds()).containsExactly(clusterId);
    assertThat(clusterId.version()).isEqualTo(4);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("init.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void concurrentAndKilledCommandsAndPowerLossesFoundOneCluster(int seed) throws IOException {
    startEmptyNodes(seed, seed % 2 == 0 ? 3 : 5);
    Set<UUID> clusterIds = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      List<Machine> operators = List.of(createOperator(), createOperator());
      for (Machine operator : operators) {
        Endpoint endpoint = scheduler.drawElement(List.copyOf(endpoints.values()));
        var _ =
            new DefaultAdminClient(List.of(endpoint), operator.startProcess())
                .initCluster(TIMEOUT, _ -> {});
      }
      scheduler.runFor(scheduler.drawNanos(5, 150));
      operators.forEach(Machine::killProcess);
      clusterIds.addAll(readClusterIds());
      for (int nodeId : endpoints.keySet()) {
        if (scheduler.drawBoolean(0.6)) {
          machines.get(nodeId).losePower();
          startNode(nodeId);
        }
      }
    }

    clusterIds.add(runInit());

    assertThat(clusterIds).hasSize(1).isEqualTo(readClusterIds());
  }

  @Test
  void soleNodeSurvivesAPowerLossAtEachDiskOperation() throws IOException {
    startEmptyNodes(1, 1);
    Machine machine = machines.get(1);
    for (int operationCount = 0; ; operationCount++) {
      restartWithEmptyDisks(List.of(1));
      machine.getDisk().failAfterOperations(operationCount);
      Machine operator = createOperator();
      CompletableFuture<UUID> result = createClient(operator).initCluster(TIMEOUT, _ -> {});
      scheduler.runUntil(
          () -> result.isDone() || machine.getDisk().hasFailedOperation(), TIMEOUT.toNanos());
      if (!machine.getDisk().hasFailedOperation()) {
        assertThat(operationCount).isGreaterThan(10);
        return;
      }
      operator.killProcess();
      machine.losePower();
      startNode(1);

      assertThat(Set.of(runInit())).isEqualTo(readClusterIds());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void lossOfMostDisksFoundsNothingAndLeavesTheClusterToRecover(int survivorId) throws IOException {
    startEmptyNodes(1, 5);
    UUID clusterId = runInit();
    machines.get(survivorId).losePower();
    restartWithEmptyDisks(endpoints.keySet().stream().filter(id -> id != survivorId).toList());

    assertThatThrownBy(this::runInit)
        .hasMessageContaining("node " + survivorId + " did not answer");
    assertThat(readClusterIds()).containsExactly(clusterId);

    startNode(survivorId);
    assertThatThrownBy(this::runInit).hasMessageContaining("the cluster has no leader");
    assertThat(readClusterIds()).containsExactly(clusterId);

    AdminClient admin = createClient(createOperator());
    var plan = scheduler.runUntilDone(admin.recover(RecoveryOptions.ofAbsentIds(List.of()))).plan();
    assertThat(plan.sourceId()).isEqualTo(survivorId);
    assertThat(runInit()).isEqualTo(plan.clusterId());
  }

  @Test
  void configuredClusterIdPreventsAnotherClusterAfterTheLossOfAllDisks() throws IOException {
    startEmptyNodes(1, 3);
    UUID clusterId = new UUID(1, 1);
    machines.get(3).killProcess();
    StoreNode.start(createConfig(3).withClusterId(clusterId), machines.get(3).startProcess());

    assertThatThrownBy(this::runInit).hasMessageContaining(clusterId.toString());
    assertThat(readClusterIds()).containsExactly(clusterId);
  }

  @Test
  void lossOfOneDiskKeepsTheCluster() throws IOException {
    startEmptyNodes(1, 3);
    UUID clusterId = runInit();
    restartWithEmptyDisks(List.of(1));

    assertThat(runInit(List.of(endpoints.get(1)))).isEqualTo(clusterId);
  }

  @Test
  void runningNodeThatMembersOmitsPreventsACluster() throws IOException {
    startEmptyNodes(1, 5);
    UUID clusterId = runInit();
    endpoints.keySet().removeAll(List.of(4, 5));
    restartWithEmptyDisks(List.of(1, 2, 3));
    scheduler.runFor(SECONDS.toNanos(1));

    assertThatThrownBy(this::runInit).hasMessageContaining("of cluster " + clusterId);
    assertThat(readClusterIds()).containsExactly(clusterId);
  }

  @Test
  void endpointOfAnExistingClusterPreventsAnotherOne() throws IOException {
    startEmptyNodes(1, 3);
    UUID clusterId = runInit();
    List<Endpoint> clientEndpoints = new ArrayList<>(endpoints.values());
    endpoints.clear();
    addMachine(9);
    startNode(9);
    clientEndpoints.addFirst(endpoints.get(9));

    assertThat(runInit(clientEndpoints)).isEqualTo(clusterId);
    assertThat(readClusterIds()).containsExactly(clusterId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-000000000007", "checkpoint-000000000002.damaged", "restoring"})
  void filesWithoutAnIdentityPreventACluster(String fileName) throws IOException {
    startEmptyNodes(1, 3);
    machines.get(3).getDisk().createDirectories(DATA_DIRECTORY);
    machines.get(3).getDisk().openForWriting(DATA_DIRECTORY.resolve(fileName)).close();

    assertThatThrownBy(this::runInit).hasMessageContaining("holds " + fileName);
    assertThat(readClusterIds()).isEmpty();
  }

  @Test
  void differentMembersPreventAClusterUntilTheyAreCorrected() throws IOException {
    startEmptyNodes(1, 3);
    endpoints.put(4, new Endpoint("store4", Endpoint.DEFAULT_PORT));
    machines.get(2).killProcess();
    startNode(2);
    endpoints.remove(4);

    assertThatThrownBy(this::runInit).hasMessageContaining("node 2 has the members");
    assertThat(readClusterIds()).isEmpty();

    machines.get(2).killProcess();
    startNode(2);
    assertThat(Set.of(runInit())).isEqualTo(readClusterIds());
  }

  @Test
  void proposalThatIsCopiedIntoAUsedDirectoryDeletesNothing() throws IOException {
    startEmptyNodes(1, 1);
    UUID clusterId = runInit();
    Machine machine = machines.get(1);
    machine.killProcess();
    NodeIdentity identity = new NodeIdentity(clusterId, 1);
    try (DataDirectory directory =
        DataDirectory.openUnclaimed(machine.getDisk(), DATA_DIRECTORY, identity)) {
      directory.writeState("founding", new ByteWriter());
    }
    List<Path> files = new ArrayList<>(machine.getDisk().listFiles());
    files.remove(DATA_DIRECTORY.resolve("founding"));

    new FoundingFile(createConfig(1).storage(), machine.getDisk()).consumeProposal(identity);

    assertThat(machine.getDisk().listFiles()).isEqualTo(files);
  }

  @Test
  void initNeedsTheAdminRoleAndAProposalTheNodeRole() throws IOException {
    startEmptyNodes(1, 3);
    AdminClient writer = createClient(createOperator(Role.WRITER));
    assertThatThrownBy(() -> scheduler.runUntilDone(writer.initCluster(TIMEOUT, _ -> {})))
        .hasMessageContaining("needs role ADMIN");
    SimulatedProcess admin = createOperator().startProcess();
    List<Member> members =
        endpoints.keySet().stream().map(id -> new Member(id, endpoints.get(id), true)).toList();
    Message reply =
        scheduler.runUntilDone(
            RpcConnection.callWithoutHandshake(
                admin.getNetwork(),
                admin.createEventLoop("proposer"),
                endpoints.get(2),
                new FoundingProposal(new UUID(1, 1), 2, members),
                TIMEOUT.toNanos()));
    assertThat(((Failure) reply).message()).contains("needs role NODE");
    assertThat(readClusterIds()).isEmpty();

    runInit();
    assertThatThrownBy(() -> scheduler.runUntilDone(writer.initCluster(TIMEOUT, _ -> {})))
        .hasMessageContaining("needs role ADMIN");
  }

  private void startEmptyNodes(long seed, int nodeCount) throws IOException {
    scheduler = new Scheduler(seed);
    log = SimulationLog.open(scheduler, SimulationLog.Verbosity.NONE);
    network = new SimulatedNetwork(scheduler, MILLISECONDS.toNanos(10));
    IntStream.rangeClosed(1, nodeCount).forEach(this::addMachine);
    for (int nodeId : endpoints.keySet()) {
      startNode(nodeId);
    }
  }

  private void addMachine(int nodeId) {
    endpoints.put(nodeId, new Endpoint("store" + nodeId, Endpoint.DEFAULT_PORT));
    machines.put(nodeId, new Machine("store" + nodeId, scheduler, network));
  }

  private NodeConfig createConfig(int nodeId) {
    NodeConfig config = NodeConfig.createDefault(nodeId, endpoints, DATA_DIRECTORY);
    return config.withClientLoopCount(2).withStorage(config.storage().withSegmentBytes(16 << 10));
  }

  private void startNode(int nodeId) throws IOException {
    StoreNode.start(createConfig(nodeId), machines.get(nodeId).startProcess());
  }

  private void restartWithEmptyDisks(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      machines.get(nodeId).losePower();
      machines.get(nodeId).getDisk().wipeFiles();
    }
    for (int nodeId : nodeIds) {
      startNode(nodeId);
    }
  }

  private Machine createOperator() {
    return createOperator(Role.ADMIN);
  }

  private Machine createOperator(Role role) {
    Machine machine = new Machine("operator" + operatorCount++, scheduler, network);
    machine.setIdentity(new Identity(machine.getHost(), role, List.of()));
    return machine;
  }

  private AdminClient createClient(Machine operator) {
    return new DefaultAdminClient(List.copyOf(endpoints.values()), operator.startProcess());
  }

  private UUID runInit() {
    return runInit(List.copyOf(endpoints.values()));
  }

  private UUID runInit(List<Endpoint> clientEndpoints) {
    try (AdminClient admin =
        new DefaultAdminClient(clientEndpoints, createOperator().startProcess())) {
      return scheduler.runUntilDone(admin.initCluster(TIMEOUT, _ -> {}));
    }
  }

  /** Returns the cluster ids on all disks, including those of stopped nodes. */
  private Set<UUID> readClusterIds() throws IOException {
    Set<UUID> clusterIds = new HashSet<>();
    for (Machine machine : machines.values()) {
      NodeIdentity identity = DataDirectory.readIdentity(machine.getDisk(), DATA_DIRECTORY);
      if (identity != null) {
        clusterIds.add(identity.clusterId());
      }
    }
    return clusterIds;
  }
}
