package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftConfig;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A simulated cluster that checks every {@link Invariant} after each step of every node. */
public final class Cluster {
  /** The byte limits are tiny, so that short runs exercise flow control and log reads. */
  public static final int MAX_APPEND_BYTES = 600;

  public static final int MAX_IN_FLIGHT_BYTES = 2000;
  private static final int MAX_CACHE_BYTES = 4000;
  private static final long TIMEOUT_MILLIS = 60_000;

  final Scheduler scheduler = new Scheduler();
  final RandomGenerator random;
  final FaultBudget faultBudget;
  final List<Invariant> invariants = new ArrayList<>();
  private final List<Integer> divergentIds = new ArrayList<>();
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private final List<SimulatedNode> nodes = new ArrayList<>();

  /** Formats and starts voters with the ids 1 to {@code voterCount}. */
  public Cluster(int voterCount, long seed) {
    this(voterCount, 0, seed, true);
  }

  /** Unless {@code isUpgraded}, the disks are those of a cluster of the previous version. */
  public Cluster(int voterCount, long seed, boolean isUpgraded) {
    this(voterCount, 0, seed, isUpgraded);
  }

  /** The learners have the ids after the voters'. A leader of 0.5.0 could add several. */
  Cluster(int voterCount, int learnerCount, long seed, boolean isUpgraded) {
    random = new SplittableRandom(seed);
    Membership membership =
        Membership.of(
                IntStream.rangeClosed(1, voterCount + learnerCount)
                    .mapToObj(id -> new Member(id, "node-" + id, id <= voterCount))
                    .toList())
            .withUpgraded(isUpgraded);
    faultBudget = new FaultBudget(this, membership);
    Collections.addAll(
        invariants,
        new OneLeaderPerTerm(),
        new UniqueEntryPerPosition(),
        new DurableResponses(),
        new NoDivergentHistory(),
        faultBudget,
        new IdenticalStateMachines(),
        new DurableCommits(this),
        new LinearizableReads(),
        new VerifiedNodesAreCurrent(),
        new VerifiedQuorums(),
        new PassiveReplicas());
    LogWrite initialWrite = LogWrite.createInitial(membership);
    for (int count = 0; count < voterCount + learnerCount; count++) {
      SimulatedStorage storage = addEmptyNode().storage;
      storage.submitWrite(initialWrite);
      storage.executeSteps(storage.getPendingStepCount());
    }
    nodes.forEach(SimulatedNode::start);
  }

  /**
   * Returns a cluster that runs on exact copies of this one's disks. It checks its invariants
   * separately.
   */
  public Cluster createClone(long seed) {
    Cluster clone = new Cluster(nodes.size(), seed);
    for (SimulatedNode node : clone.nodes) {
      node.powerOff();
      node.storage.disk = getNode(node.getId()).copyDisk();
      node.start();
    }
    clone.waitForConvergence();
    return clone;
  }

  /** Stops comparing one node, whose disk has another history, with the others. */
  public void markDivergent(int id) {
    divergentIds.add(id);
  }

  /** Returns the invariants that apply to {@code node}. A divergent disk may also rejoin. */
  List<Invariant> getInvariants(SimulatedNode node) {
    if (!divergentIds.contains(node.getId())) {
      return invariants;
    }
    boolean hasRejoined =
        node.getRaft().isVerified() && node.getRaft().getLeaderId() != Member.NONE;
    return invariants.stream()
        .filter(
            invariant ->
                invariant instanceof DurableResponses
                    || (hasRejoined && invariant instanceof VerifiedQuorums))
        .toList();
  }

  /** Returns a cluster in which node 1 leads and every node is verified and current. */
  public static Cluster createSettled(int voterCount, long seed) {
    return createSettled(voterCount, 0, seed);
  }

  public static Cluster createSettled(int voterCount, int learnerCount, long seed) {
    Cluster cluster = new Cluster(voterCount, learnerCount, seed, true);
    cluster.waitForConvergence();
    cluster.transferLeadership(1);
    return cluster;
  }

  /**
   * Adds a stopped node with an empty disk. Nodes that start from now on are configured with it.
   */
  public SimulatedNode addEmptyNode() {
    nodes.add(new SimulatedNode(this, nodes.size() + 1));
    return nodes.getLast();
  }

  /** Starts a new node, adds it as a learner and promotes it. */
  public SimulatedNode addVoter() {
    SimulatedNode node = addLearner();
    promoteLearner(node);
    return node;
  }

  /** Starts a new node, adds it as a learner and waits until it is verified. */
  public SimulatedNode addLearner() {
    SimulatedNode node = addEmptyNode();
    node.start();
    waitForLeader().getRaft().addLearner(node.getId(), "node-" + node.getId());
    RaftNode leader = waitForLeader().getRaft();
    runUntil(
        () ->
            leader.getStatus().followers().stream()
                .anyMatch(follower -> follower.id() == node.getId() && follower.verified()));
    commitCommand();
    return node;
  }

  /** Starts a new node, adds it as a replica and waits until it is verified and current. */
  public SimulatedNode addReplica() {
    SimulatedNode node = addEmptyNode();
    node.start();
    waitForLeader().getRaft().addReplica(node.getId(), "node-" + node.getId());
    waitForConvergence();
    return node;
  }

  void promoteLearner(SimulatedNode node) {
    waitForLeader().getRaft().promoteLearner(node.getId());
    commitCommand();
  }

  RaftConfig createConfig(int id) {
    RaftConfig defaults =
        RaftConfig.createDefault(id, nodes.stream().map(SimulatedNode::getId).toList());
    return new RaftConfig(
        id,
        defaults.configuredIds(),
        defaults.heartbeatIntervalNanos(),
        defaults.electionTimeoutNanos(),
        MAX_APPEND_BYTES,
        MAX_IN_FLIGHT_BYTES,
        MAX_CACHE_BYTES);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public SimulatedNode getNode(int id) {
    return nodes.get(id - 1);
  }

  public RaftNode getRaft(int id) {
    return getNode(id).getRaft();
  }

  public SimulatedDriver getDriver(int id) {
    return getNode(id).getDriver();
  }

  public long getNowMillis() {
    return scheduler.getNowMillis();
  }

  SimulatedNode drawNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** Draws a delay of up to 2 to the power {@code maxExponent} ms, favoring short ones. */
  long drawDelayMillis(int maxExponent) {
    return 1 + random.nextLong(1L << random.nextInt(maxExponent + 1));
  }

  public void runFor(long durationMillis) {
    scheduler.runUntil(() -> false, durationMillis);
  }

  public void runUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, TIMEOUT_MILLIS)) {
      StringBuilder message = new StringBuilder("no progress within " + TIMEOUT_MILLIS + " ms");
      for (SimulatedNode node : nodes) {
        message.append("\nnode ").append(node.getId()).append(": ");
        message.append(node.isRunning() ? node.getRaft().getStatus() : "stopped");
      }
      throw new AssertionError(message.toString());
    }
  }

  /** Returns the responsive, ready leader with the latest term. */
  public Optional<SimulatedNode> findLeader() {
    return nodes.stream()
        .filter(node -> node.isResponsive() && node.getRaft().isLeaderReady())
        .max(Comparator.comparingLong(node -> node.getRaft().getTerm()));
  }

  public SimulatedNode waitForLeader() {
    runUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  public SimulatedNode waitForLeaderOtherThan(int id) {
    runUntil(() -> findLeader().filter(leader -> leader.getId() != id).isPresent());
    return findLeader().orElseThrow();
  }

  public void transferLeadership(int id) {
    if (waitForLeader().getId() != id) {
      waitForLeader().getRaft().transferLeadership(id);
      runUntil(() -> getRaft(id).isLeaderReady());
      runFor(100);
    }
  }

  /** Commits a command on the current leader and returns its index. */
  public long commitCommand() {
    SimulatedDriver leader = waitForLeader().getDriver();
    long index = leader.proposeCommand();
    runUntil(() -> leader.getAppliedIndex() >= index);
    return index;
  }

  /** Waits until a voter leads and every running member is verified and has applied its log. */
  public void waitForConvergence() {
    runUntil(() -> findLeader().filter(this::isConverged).isPresent());
    runFor(100);
  }

  private boolean isConverged(SimulatedNode leader) {
    RaftStatus status = leader.getRaft().getStatus();
    return status.membership().isVoter(leader.getId())
        && status.membership().members().stream()
            .map(member -> getNode(member.id()))
            .filter(SimulatedNode::isRunning)
            .allMatch(
                node ->
                    node.getRaft().isVerified()
                        && node.getRaft().getTerm() == status.term()
                        && node.getDriver().getAppliedIndex() == status.lastIndex());
  }
}
