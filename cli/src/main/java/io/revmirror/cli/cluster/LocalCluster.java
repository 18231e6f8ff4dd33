package io.revmirror.cli.cluster;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.Polling;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.storage.StorageConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster of background processes on loopback, with each node under {@code node-N}. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private record Link(int fromNodeId, int toNodeId) {}

  private final Path directory;
  private final ClusterLayout layout;
  private final Map<Link, Endpoint> peerEndpoints = new HashMap<>();
  private final List<NodeProcess> processes;
  private @Nullable Path certificateDirectory;
  private @Nullable TlsConfig adminTlsConfig;
  private boolean isDetached;

  private LocalCluster(Path directory, ClusterLayout layout) throws IOException {
    Path realDirectory = directory.toRealPath();
    this.directory = realDirectory;
    this.layout = layout;
    this.processes =
        layout.getNodeIds().stream()
            .map(id -> new NodeProcess(realDirectory.resolve("node-" + id), layout.nodeCount()))
            .collect(Collectors.toCollection(CopyOnWriteArrayList::new));
  }

  /** Formats a new cluster on free ports. */
  public static LocalCluster create(Path directory, int nodeCount) throws IOException {
    return create(directory, nodeCount, ClusterLayout.findFreeBasePort());
  }

  /** Formats a new cluster, in which node N listens on {@code basePort + N - 1}. */
  public static LocalCluster create(Path directory, int nodeCount, int basePort)
      throws IOException {
    ClusterLayout layout = new ClusterLayout(UUID.randomUUID(), nodeCount, basePort);
    layout.requireFreePorts();
    return ShutdownDelay.runAtomically(() -> formatNodes(directory, layout));
  }

  private static LocalCluster formatNodes(Path directory, ClusterLayout layout) throws IOException {
    LocalCluster cluster = new LocalCluster(Files.createDirectories(directory), layout);
    for (int nodeId : layout.getNodeIds()) {
      NodeConfig config =
          NodeConfig.createDefault(nodeId, layout.getMembers(), cluster.getDataDirectory(nodeId));
      StorageConfig storage = config.storage().withMarkerDirectory(cluster.getMarkerDirectory());
      StoreNode.format(config.withStorage(storage), new LocalDisk(), layout.clusterId());
    }
    layout.writeTo(directory);
    return cluster;
  }

  /** Opens an existing cluster. Data directories that are now empty are never formatted again. */
  public static LocalCluster open(Path directory) throws IOException {
    return new LocalCluster(directory, ClusterLayout.readFrom(directory));
  }

  /** Makes one node dial another at {@code endpoint}, such as a proxy, from its next start. */
  public void setPeerEndpoint(int fromNodeId, int toNodeId, Endpoint endpoint) {
    peerEndpoints.put(new Link(fromNodeId, toNodeId), endpoint);
  }

  /** Makes node N use {@code certificateDirectory/node-N}, from its next start. */
  public void enableTls(Path certificateDirectory, TlsConfig adminTlsConfig) {
    this.certificateDirectory = certificateDirectory;
    this.adminTlsConfig = adminTlsConfig;
  }

  /** Appends {@code options} to those of the node's JVM, from its next start. */
  public void addJvmOptions(int nodeId, List<String> options) {
    getProcess(nodeId).addJvmOptions(options);
  }

  /** Runs nodes started afterward in their own sessions. */
  void detachProcesses() {
    isDetached = true;
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public List<Endpoint> getEndpoints() {
    return layout.getEndpoints();
  }

  public Path getDataDirectory(int nodeId) {
    return getProcess(nodeId).getDataDirectory();
  }

  public Path getMarkerDirectory() {
    return StorageConfig.createDefault(directory)
        .markerDirectory()
        .resolve("revmirror-" + layout.clusterId());
  }

  public boolean isRunning(int nodeId) {
    return getProcess(nodeId).findProcess().isPresent();
  }

  public long getPid(int nodeId) {
    return getProcess(nodeId)
        .findProcess()
        .orElseThrow(() -> new IllegalStateException("node " + nodeId + " is not running"))
        .pid();
  }

  /**
   * Starts the nodes that are not running, and waits until they answer and there is a leader. Nodes
   * that were absent from a recovery may exit.
   */
  public void startAll() throws IOException {
    for (int nodeId : startNodes(layout.getNodeIds())) {
      if (!DataDirectory.isReplaced(new LocalDisk(), getDataDirectory(nodeId))) {
        throw createExitFailure(nodeId);
      }
    }
    waitForLeader();
  }

  /** Starts a node unless it is running, and waits until it answers. */
  public void startNode(int nodeId) throws IOException {
    if (!startNodes(List.of(nodeId)).isEmpty()) {
      throw createExitFailure(nodeId);
    }
  }

  /**
   * Starts a node with the next id and an empty data directory, and returns its endpoint. It is in
   * no other node's configuration, and {@link #open} does not find it again.
   */
  public Endpoint startEmptyNode() throws IOException {
    int nodeId = processes.size() + 1;
    Endpoint endpoint =
        new ClusterLayout(layout.clusterId(), nodeId, layout.basePort()).getEndpoints().getLast();
    processes.add(new NodeProcess(directory.resolve("node-" + nodeId), layout.nodeCount()));
    List<String> options = getServerOptions(nodeId);
    options.add("--members=" + nodeId + "=" + endpoint);
    ShutdownDelay.runAtomically(() -> getProcess(nodeId).start(options, isDetached));
    return endpoint;
  }

  /** Waits until there is a leader, and returns its id. */
  public int waitForLeader() {
    try (AdminClient admin = AdminClient.create(getEndpoints(), adminTlsConfig)) {
      return admin.waitForLeader(START_TIMEOUT).join().id();
    }
  }

  /** Waits until every node is verified and has caught up. */
  public void waitUntilReady() {
    try (AdminClient admin = AdminClient.create(getEndpoints(), adminTlsConfig)) {
      admin.waitUntilReady(START_TIMEOUT).join();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNode(int nodeId) {
    getProcess(nodeId).kill();
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stopNode(int nodeId) {
    getProcess(nodeId).requestStop();
    getProcess(nodeId).waitForStop();
  }

  public void stopAll() {
    processes.forEach(NodeProcess::requestStop);
    processes.forEach(NodeProcess::waitForStop);
  }

  /** Kills all nodes and leaves their files. */
  @Override
  public void close() {
    processes.forEach(NodeProcess::kill);
  }

  /** Kills all nodes and deletes the cluster's directory and markers. */
  public void destroy() {
    close();
    FileTrees.deleteTree(directory);
    FileTrees.deleteTree(getMarkerDirectory());
  }

  private List<String> getServerOptions(int nodeId) {
    List<String> options = new ArrayList<>();
    if (certificateDirectory != null) {
      options.add("--tls-dir=" + certificateDirectory.resolve("node-" + nodeId));
    }
    options.add("--node-id=" + nodeId);
    options.add("--marker-dir=" + getMarkerDirectory());
    layout
        .getMembers()
        .forEach(
            (id, endpoint) ->
                options.add(
                    "--members="
                        + id
                        + "="
                        + peerEndpoints.getOrDefault(new Link(nodeId, id), endpoint)));
    return options;
  }

  /** Returns the nodes that exited instead of answering. */
  private List<Integer> startNodes(List<Integer> nodeIds) throws IOException {
    List<Integer> stoppedIds = nodeIds.stream().filter(id -> !isRunning(id)).toList();
    for (int nodeId : stoppedIds) {
      ShutdownDelay.runAtomically(
          () -> getProcess(nodeId).start(getServerOptions(nodeId), isDetached));
    }
    stoppedIds.forEach(this::waitUntilAnswering);
    return stoppedIds.stream().filter(id -> !isRunning(id)).toList();
  }

  private void waitUntilAnswering(int nodeId) {
    try (AdminClient admin =
        AdminClient.create(List.of(getEndpoints().get(nodeId - 1)), adminTlsConfig)) {
      Polling.requireWithin(
          START_TIMEOUT,
          "node " + nodeId + " to answer",
          () ->
              !isRunning(nodeId)
                  || admin.getStatus().join().nodes().stream()
                      .anyMatch(report -> isAnswerOf(nodeId, report)));
    }
  }

  private CommandException createExitFailure(int nodeId) {
    NodeProcess process = getProcess(nodeId);
    return new CommandException(
        ErrorCode.UNAVAILABLE,
        "node %d exited: %s (see %s)"
            .formatted(nodeId, process.readLastLogLine(), process.getLogFile()));
  }

  /** A starting node may not know its cluster id yet. Any other must not be of another cluster. */
  private boolean isAnswerOf(int nodeId, NodeReport report) {
    NodeStatus status = DefaultNodeReport.getStatus(report);
    return report.endpoint().equals(getEndpoints().get(nodeId - 1))
        && (report.role() == NodeRole.STARTING
            || (status != null && status.clusterId().equals(readClusterId(nodeId))));
  }

  /** A recovery replaces the id with which the nodes were formatted. */
  private UUID readClusterId(int nodeId) {
    try {
      NodeIdentity identity = DataDirectory.readIdentity(new LocalDisk(), getDataDirectory(nodeId));
      return identity == null ? layout.clusterId() : identity.clusterId();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeProcess getProcess(int nodeId) {
    if (nodeId < 1 || nodeId > processes.size()) {
      throw new IllegalArgumentException("node " + nodeId + " is outside 1.." + processes.size());
    }
    return processes.get(nodeId - 1);
  }
}
