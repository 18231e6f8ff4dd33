package io.revmirror.systemtests.simulation;

import io.revmirror.protocol.Endpoint;
import io.revmirror.raft.RaftConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.commit.CommitConfig;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.storage.StorageConfig;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The store nodes of a run, and the member list in their configuration files. */
final class SimulatedCluster {
  private static final Path DATA_DIRECTORY = Path.of("/data");

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> allNodes = new ArrayList<>();
  private final List<SimulatedNode> members = new ArrayList<>();
  private final List<SimulatedNode> otherHosts = new ArrayList<>();
  private final List<SimulatedNode> replicas = new ArrayList<>();
  private final int founderCount;
  private final StorageConfig storageConfig;
  private final CommitConfig commitConfig;
  private final int maxAppendBytes;
  private BiConsumer<SimulatedProcess, StoreService> serviceListener;
  private UUID clusterId;
  private int voterCount;

  /** Draws sizes so small that a few hundred commits roll segments, evict caches and compact. */
  SimulatedCluster(Scheduler scheduler, SimulatedNetwork network) {
    this.scheduler = scheduler;
    this.network = network;
    founderCount = scheduler.drawElement(List.of(1, 3, 3, 3, 3, 5, 5, 5, 5, 5));
    voterCount = founderCount;
    StorageConfig defaults = StorageConfig.createDefault(DATA_DIRECTORY);
    storageConfig =
        new StorageConfig(
            DATA_DIRECTORY,
            defaults.markerDirectory(),
            /* segmentBytes= */ scheduler.drawElement(List.of(8 << 10, 64 << 10)),
            /* maxHistoryBytes= */ scheduler.drawElement(List.of(16 << 10, 128 << 10, 8 << 20)),
            /* feedBufferBytes= */ scheduler.drawElement(List.of(1 << 10, 1 << 20)),
            defaults.snapshotBytesPerSecond());
    commitConfig =
        new CommitConfig(
            CommitConfig.DEFAULT.maxCommitBytes(),
            /* conflictWindowBytes= */ 1 << 17,
            /* minCheckpointIntervalBytes= */ scheduler.drawElement(
                List.of(8 << 10, 32 << 10, 8 << 20)));
    maxAppendBytes = scheduler.drawElement(List.of(1 << 10, 1 << 20));
  }

  void formatAndStart(BiConsumer<SimulatedProcess, StoreService> listener) {
    serviceListener = listener;
    clusterId = drawClusterId();
    for (int count = 0; count < voterCount; count++) {
      addMember();
    }
    for (SimulatedNode node : members) {
      node.formatDisk(clusterId);
      node.startNode();
    }
  }

  UUID drawClusterId() {
    return new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong());
  }

  List<SimulatedNode> getMembers() {
    return List.copyOf(members);
  }

  List<SimulatedNode> getVoters() {
    return members.stream().filter(node -> !replicas.contains(node)).toList();
  }

  /** Omits the replicas, which clients must discover. */
  List<Endpoint> getEndpoints() {
    return getVoters().stream().map(SimulatedNode::getEndpoint).toList();
  }

  /** Returns the latest time that as many hosts as the smallest majority have shown. */
  long findMajorityClockMillis() {
    return Stream.concat(allNodes.stream(), otherHosts.stream())
        .map(node -> node.machine.getMaxWallClockMillis())
        .sorted(Comparator.reverseOrder())
        .toList()
        .get(founderCount / 2);
  }

  long findEarliestClockMillis() {
    return members.stream()
        .mapToLong(node -> node.machine.getWallClockMillis())
        .min()
        .orElseThrow();
  }

  /** Adds a machine with an empty disk to the configuration, without starting it. */
  SimulatedNode addMember() {
    int id = allNodes.size() + 1;
    SimulatedNode node = new SimulatedNode("store" + id, id, scheduler, network, this);
    allNodes.add(node);
    members.add(node);
    return node;
  }

  /** Like {@link #addMember}, for a node that will be a replica. */
  SimulatedNode addReplica() {
    replicas.add(addMember());
    return replicas.getLast();
  }

  /**
   * Returns whether a founding member would remain, without which an idle client has no contact.
   */
  boolean canReplaceMember() {
    return allNodes.size() - replicas.size() - voterCount < founderCount - 1;
  }

  /** Adds a machine that has the configuration of member {@code id}, but not its endpoint. */
  SimulatedNode addOtherHost(String hostPrefix, int id) {
    otherHosts.add(new SimulatedNode(hostPrefix + otherHosts.size(), id, scheduler, network, this));
    return otherHosts.getLast();
  }

  /** Records that all members are voters. */
  void completeGrowth() {
    voterCount = getVoters().size();
  }

  void removeMember(SimulatedNode node) {
    members.remove(node);
  }

  /** Returns a member, which is the leader about half of the time. */
  SimulatedNode drawMember() {
    SimulatedNode anyMember = scheduler.drawElement(members);
    return scheduler.drawBoolean(0.4)
        ? members.stream().filter(SimulatedNode::isLeader).findFirst().orElse(anyMember)
        : anyMember;
  }

  /** Returns whether the damaged disks would remain a minority, which is the premise of P1. */
  boolean canDamage(SimulatedNode target) {
    return getVoters().stream().filter(node -> node.equals(target) || node.isDamaged()).count()
        <= voterCount / 2;
  }

  /** Fails on any logged exception that no injected disk fault accounts for. */
  void requireExpectedExceptions(SimulationLog log) {
    for (SimulationLog.LoggedException entry : log.getExceptions()) {
      if (Stream.concat(allNodes.stream(), otherHosts.stream())
          .noneMatch(
              node ->
                  node.machine.getHost().equals(entry.host())
                      && node.isExpectedFailure(entry.exception()))) {
        throw new AssertionError(
            entry.host() + " logged '" + entry.message() + "': " + entry.exception(),
            entry.exception());
      }
    }
  }

  void onServiceStarted(SimulatedProcess process, StoreService service) {
    if (service.getClusterId().equals(clusterId)) {
      serviceListener.accept(process, service);
    }
  }

  NodeConfig createConfig(int nodeId) {
    Map<Integer, Endpoint> endpoints = new TreeMap<>();
    members.forEach(node -> endpoints.put(node.id, node.getEndpoint()));
    endpoints.put(nodeId, allNodes.get(nodeId - 1).getEndpoint());
    NodeConfig config = NodeConfig.createDefault(nodeId, endpoints, DATA_DIRECTORY);
    RaftConfig raft = config.raft();
    return new NodeConfig(
        nodeId,
        config.listenEndpoint(),
        config.members(),
        storageConfig,
        commitConfig,
        new RaftConfig(
            nodeId,
            raft.configuredIds(),
            raft.heartbeatIntervalNanos(),
            raft.electionTimeoutNanos(),
            maxAppendBytes,
            4L * maxAppendBytes,
            8L * maxAppendBytes),
        /* clientLoopCount= */ 2,
        config.clusterId(),
        config.quotaSource());
  }
}
