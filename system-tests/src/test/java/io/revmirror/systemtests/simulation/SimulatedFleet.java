package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.protocol.Endpoint;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.quota.QuotaSource;
import io.revmirror.server.storage.StorageFormat;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Nodes with the default configuration, and mirrors that run transactions at random times, for
 * measurements of latency in simulated time. Code takes no time, so CPU cost does not show.
 */
final class SimulatedFleet implements AutoCloseable {
  private static final long MEAN_TRANSACTION_GAP_NANOS = MILLISECONDS.toNanos(10);
  private static final double HOT_KEY_PROBABILITY = 0.02;
  private static final int KEY_COUNT = 2000;
  private static final byte[] VALUE = new byte[200];

  /** An application machine, with the latencies of its transactions in the current interval. */
  record Member(Machine machine, Mirror mirror, List<Long> latenciesNanos) {}

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final List<Member> members = new ArrayList<>();

  private final SimulationLog log;
  private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
  private final Map<Integer, Machine> nodeMachines = new TreeMap<>();
  private final Map<Integer, StoreNode> nodes = new TreeMap<>();
  private int moveCount;

  /** Returns once the mirrors have run transactions for a second. */
  SimulatedFleet(long seed, int nodeCount, int mirrorCount, long roundTripNanos)
      throws IOException {
    this(seed, nodeCount, 0, mirrorCount, roundTripNanos);
  }

  /** The last {@code learnerCount} nodes are learners. A leader of 0.5.0 could add several. */
  SimulatedFleet(long seed, int nodeCount, int learnerCount, int mirrorCount, long roundTripNanos)
      throws IOException {
    scheduler = new Scheduler(seed, Scheduler.TaskDelays.REALISTIC);
    log = SimulationLog.open(scheduler, SimulationLog.Verbosity.NONE);
    network = new SimulatedNetwork(scheduler, roundTripNanos);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      endpoints.put(nodeId, new Endpoint("store" + nodeId, Endpoint.DEFAULT_PORT));
    }
    Membership membership = createMembership(nodeCount - learnerCount);
    for (int nodeId : endpoints.keySet()) {
      Machine machine = new Machine("store" + nodeId, scheduler, network);
      StorageFormat.formatDirectory(
          createConfig(nodeId).storage(),
          machine.getDisk(),
          new NodeIdentity(new UUID(1, seed), nodeId),
          membership);
      nodeMachines.put(nodeId, machine);
      startNode(nodeId);
    }
    scheduler.runUntil(
        () -> nodes.values().stream().allMatch(StoreNode::isReady), SECONDS.toNanos(30));
    for (int index = 0; index < mirrorCount; index++) {
      startMirror(new Machine("app" + index, scheduler, network));
    }
    runInterval(1);
    members.forEach(this::scheduleTransaction);
    runInterval(1);
  }

  /** Adds a mirror that runs no transactions. */
  Member startMirror(Machine machine) {
    Mirror mirror = configureBuilder(Mirror.builder(), machine.startProcess()).start();
    members.add(new Member(machine, mirror, new ArrayList<>()));
    return members.getLast();
  }

  /** Starts an empty node that is in no other node's or client's configuration. */
  io.revmirror.protocol.cluster.Member startReplica(int nodeId, Machine machine)
      throws IOException {
    Endpoint endpoint = new Endpoint(machine.getHost(), Endpoint.DEFAULT_PORT);
    nodeMachines.put(nodeId, machine);
    endpoints.put(nodeId, endpoint);
    NodeConfig config = createConfig(nodeId).withClientLoopCount(1);
    endpoints.remove(nodeId);
    startNode(config);
    return new io.revmirror.protocol.cluster.Member(
        nodeId, endpoint, io.revmirror.protocol.cluster.Member.Kind.REPLICA);
  }

  void addReplica(int nodeId, Machine machine) throws IOException {
    var replica = startReplica(nodeId, machine);
    runAsOperator(admin -> admin.addMember(replica, Duration.ofSeconds(30)).join());
  }

  void runAsOperator(Consumer<AdminClient> task) {
    runOnFirstMirror(
        _ -> {
          try (AdminClient admin =
              new DefaultAdminClient(getEndpoints(), members.getFirst().machine().getProcess())) {
            task.accept(admin);
          }
        });
  }

  private Membership createMembership(int voterCount) {
    return Membership.of(
        endpoints.keySet().stream()
            .map(
                id ->
                    new io.revmirror.raft.model.Member(
                        id, endpoints.get(id).toString(), id <= voterCount))
            .toList());
  }

  <B extends ClientBuilder<B>> B configureBuilder(B builder, SimulatedProcess process) {
    return builder
        .endpoints(getEndpoints())
        .provider(new DefaultClientProvider(process))
        .clientName(process.getHost())
        .revisionFloor(new RevisionFloor())
        .executor(task -> ApplicationThread.start(process, task));
  }

  /** Adds a stopped machine. Nodes that start from now on are configured with it. */
  Endpoint addEmptyNode(int nodeId) {
    nodeMachines.put(nodeId, new Machine("store" + nodeId, scheduler, network));
    endpoints.put(nodeId, new Endpoint("store" + nodeId, Endpoint.DEFAULT_PORT));
    return endpoints.get(nodeId);
  }

  /** Restarts a node with its disk at a new endpoint. Running nodes keep dialing the former one. */
  void moveNode(int nodeId) throws IOException {
    getNodeMachine(nodeId).losePower();
    Machine machine = new Machine("moved" + nodeId, scheduler, network);
    machine.getDisk().restoreImage(getNodeMachine(nodeId).getDisk().copyImage());
    nodeMachines.put(nodeId, machine);
    endpoints.put(nodeId, new Endpoint("moved" + nodeId, Endpoint.DEFAULT_PORT));
    startNode(nodeId);
  }

  void startNode(int nodeId) throws IOException {
    startNode(nodeId, QuotaSource.UNLIMITED);
  }

  void startNode(int nodeId, QuotaSource quotaSource) throws IOException {
    startNode(createConfig(nodeId).withQuotaSource(quotaSource));
  }

  void startNode(NodeConfig config) throws IOException {
    int nodeId = config.nodeId();
    nodes.put(nodeId, StoreNode.start(config, getNodeMachine(nodeId).startProcess()));
  }

  NodeConfig createConfig(int nodeId) {
    NodeConfig config = NodeConfig.createDefault(nodeId, endpoints, Path.of("/data"));
    return config.withClientLoopCount(2).withStorage(config.storage().withSegmentBytes(256 << 10));
  }

  List<Endpoint> getEndpoints() {
    return List.copyOf(endpoints.values());
  }

  StoreNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  Machine getNodeMachine(int nodeId) {
    return nodeMachines.get(nodeId);
  }

  List<Integer> getFollowerIds() {
    return nodes.keySet().stream().filter(nodeId -> !nodes.get(nodeId).isLeader()).toList();
  }

  List<Integer> getSourceNodeIds() {
    return members.stream().map(member -> member.mirror().getStatistics().sourceNodeId()).toList();
  }

  /** Returns the follower that serves the most mirrors. */
  int findBusiestFollower() {
    List<Integer> sourceIds = getSourceNodeIds();
    return Collections.max(
        getFollowerIds(),
        Comparator.comparingInt(nodeId -> Collections.frequency(sourceIds, nodeId)));
  }

  /** Returns once {@code task} has ended on an application thread. */
  void runOnFirstMirror(Consumer<Mirror> task) {
    AtomicBoolean isDone = new AtomicBoolean();
    ApplicationThread.start(
        members.getFirst().machine().getProcess(),
        () -> {
          task.accept(members.getFirst().mirror());
          isDone.set(true);
        });
    scheduler.runUntil(isDone::get, SECONDS.toNanos(60));
    if (!isDone.get()) {
      throw new AssertionError("the task did not end within 60 simulated seconds");
    }
  }

  void compactHistory() {
    runAsOperator(admin -> admin.compact(Duration.ofSeconds(30)).join());
  }

  /** Clears the latencies and the count of moves, and runs for {@code seconds}. */
  void runInterval(int seconds) {
    members.forEach(member -> member.latenciesNanos().clear());
    moveCount = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      List<Integer> previousIds = getSourceNodeIds();
      scheduler.runFor(MILLISECONDS.toNanos(100));
      List<Integer> currentIds = getSourceNodeIds();
      for (int index = 0; index < members.size(); index++) {
        moveCount += previousIds.get(index).equals(currentIds.get(index)) ? 0 : 1;
      }
    }
    if (!log.getExceptions().isEmpty()) {
      throw new AssertionError(
          "an exception was logged", log.getExceptions().getFirst().exception());
    }
  }

  /** Returns how often mirrors changed their source in the last interval. */
  int getMoveCount() {
    return moveCount;
  }

  /** Returns the p99 of the transactions that ended in the last interval. */
  double getP99Millis() {
    return getP99Millis(
        members.stream().flatMap(member -> member.latenciesNanos().stream()).toList());
  }

  static double getP99Millis(List<Long> latenciesNanos) {
    return latenciesNanos.stream().sorted().toList().get(latenciesNanos.size() * 99 / 100) / 1e6;
  }

  @Override
  public void close() {
    log.close();
  }

  /** A failed transaction fails the run. */
  private void scheduleTransaction(Member member) {
    scheduler.schedule(
        (long) (MEAN_TRANSACTION_GAP_NANOS * scheduler.getRandom().nextExponential()),
        () -> {
          ApplicationThread.start(member.machine().getProcess(), () -> runTransaction(member));
          scheduleTransaction(member);
        });
  }

  private void runTransaction(Member member) {
    long startNanos = scheduler.getNowNanos();
    byte[] key =
        ("key/"
                + (scheduler.drawBoolean(HOT_KEY_PROBABILITY)
                    ? 0
                    : scheduler.getRandom().nextInt(KEY_COUNT)))
            .getBytes(UTF_8);
    member
        .mirror()
        .transact(
            transaction -> {
              boolean wasPresent = transaction.get(key).isPresent();
              transaction.put(key, VALUE);
              return wasPresent;
            });
    member.latenciesNanos().add(scheduler.getNowNanos() - startNanos);
  }
}
