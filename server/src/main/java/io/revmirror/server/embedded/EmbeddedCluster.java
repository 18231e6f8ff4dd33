package io.revmirror.server.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.storage.DirectoryLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes run in this process, with real loopback sockets and files. Methods block,
 * and are thread-safe.
 *
 * <pre>{@code
 * try (EmbeddedCluster store = EmbeddedCluster.start(temporaryDirectory, 1);
 *     Mirror mirror = Mirror.builder().endpoints(store.getEndpoints()).connect()) {
 *   ...
 * }
 * }</pre>
 */
public final class EmbeddedCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final long CONFLICT_WINDOW_BYTES = 4 << 20;
  private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private record RunningNode(StoreNode node, Environment environment) {}

  private final Path directory;
  private final @Nullable TlsConfig tlsConfig;
  private final UnaryOperator<NodeConfig> configurer;
  private final SortedMap<Integer, Endpoint> endpointsById = new ConcurrentSkipListMap<>();
  private final SortedMap<Integer, RunningNode> runningNodes = new ConcurrentSkipListMap<>();
  private final List<Socket> portReservations = new ArrayList<>();

  private EmbeddedCluster(
      Path directory, @Nullable TlsConfig tlsConfig, UnaryOperator<NodeConfig> configurer) {
    this.directory = directory;
    this.tlsConfig = tlsConfig;
    this.configurer = configurer;
  }

  /**
   * Formats nodes 1 to {@code nodeCount} under {@code directory}, and waits until all are ready.
   */
  public static EmbeddedCluster start(Path directory, int nodeCount) throws IOException {
    return start(directory, nodeCount, null, UnaryOperator.identity());
  }

  /**
   * Like {@link #start(Path, int)}, with more settings. If node 1 is already formatted, the cluster
   * is restarted instead.
   *
   * @param tlsConfig the certificate of every node, or null for no TLS
   * @param configurer changes the configuration of a node before each start
   */
  public static EmbeddedCluster start(
      Path directory,
      int nodeCount,
      @Nullable TlsConfig tlsConfig,
      UnaryOperator<NodeConfig> configurer)
      throws IOException {
    if (nodeCount < 1) {
      throw new IllegalArgumentException("nodeCount must be positive: " + nodeCount);
    }
    EmbeddedCluster cluster = new EmbeddedCluster(directory, tlsConfig, configurer);
    try {
      cluster.startFoundingNodes(nodeCount);
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns the endpoints of all nodes, running or not, in order of id. */
  public List<Endpoint> getEndpoints() {
    return List.copyOf(endpointsById.values());
  }

  public Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId).resolve("data");
  }

  public StoreNode getNode(int nodeId) {
    RunningNode running = runningNodes.get(nodeId);
    if (running == null) {
      throw new IllegalStateException("node " + nodeId + " is not running");
    }
    return running.node();
  }

  /**
   * Starts a node without waiting until it is ready. A new {@code nodeId} gets a free port and an
   * empty data directory; an administration client can then add it to the cluster.
   */
  public synchronized StoreNode startNode(int nodeId) throws IOException {
    assignEndpoint(nodeId);
    Environment environment = SystemEnvironment.create(tlsConfig);
    try {
      StoreNode node = StoreNode.start(createConfig(nodeId), environment);
      runningNodes.put(nodeId, new RunningNode(node, environment));
      return node;
    } catch (IOException | RuntimeException e) {
      environment.close();
      throw e;
    }
  }

  /** Stops a node, if it is running. A leader first transfers its leadership. */
  public synchronized void stopNode(int nodeId) {
    RunningNode running = runningNodes.remove(nodeId);
    if (running != null) {
      running.node().close();
      running.environment().close();
    }
  }

  /** Waits until a node leads and every running node is ready, and returns the id of the leader. */
  public int waitUntilReady() {
    for (long waitedNanos = 0;
        waitedNanos < WAIT_TIMEOUT_NANOS;
        waitedNanos += POLL_INTERVAL_NANOS) {
      runningNodes.values().forEach(running -> running.node().getTermination().getNow(null));
      List<Integer> leaderIds = findLeaderIds();
      if (leaderIds.size() == 1
          && runningNodes.values().stream().allMatch(running -> running.node().isReady())) {
        return leaderIds.getFirst();
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    throw new IllegalStateException(
        "nodes %s were not ready within %d s"
            .formatted(runningNodes.keySet(), NANOSECONDS.toSeconds(WAIT_TIMEOUT_NANOS)));
  }

  /** Stops all nodes and keeps their files. */
  @Override
  public synchronized void close() {
    runningNodes.keySet().forEach(this::stopNode);
    for (Socket reservation : portReservations) {
      try {
        reservation.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void startFoundingNodes(int nodeCount) throws IOException {
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      assignEndpoint(nodeId);
    }
    Disk disk = new LocalDisk();
    boolean isNewCluster = !StoreNode.isFormatted(createConfig(1), disk);
    UUID clusterId = UUID.randomUUID();
    for (int nodeId : endpointsById.keySet()) {
      if (isNewCluster) {
        StoreNode.format(createConfig(nodeId), disk, clusterId);
      } else {
        // Each start has other ports.
        DirectoryLocation.deleteLocation(disk, getDataDirectory(nodeId));
      }
      startNode(nodeId);
    }
    waitUntilReady();
  }

  private List<Integer> findLeaderIds() {
    return runningNodes.entrySet().stream()
        .filter(entry -> entry.getValue().node().isLeader())
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Reserves a port with a socket that never listens. The node can bind it too, but the system
   * gives it to no other socket before the node starts or while it is stopped.
   */
  private void assignEndpoint(int nodeId) throws IOException {
    if (!endpointsById.containsKey(nodeId)) {
      Socket reservation = new Socket();
      portReservations.add(reservation);
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(0));
      endpointsById.put(nodeId, new Endpoint(HOST, reservation.getLocalPort()));
    }
  }

  private NodeConfig createConfig(int nodeId) {
    NodeConfig config = NodeConfig.createDefault(nodeId, endpointsById, getDataDirectory(nodeId));
    return configurer.apply(
        config
            .withClientLoopCount(1)
            .withCommit(config.commit().withConflictWindowBytes(CONFLICT_WINDOW_BYTES))
            .withStorage(
                config
                    .storage()
                    .withMarkerDirectory(directory.resolve("markers"))
                    .withSegmentBytes(SEGMENT_BYTES)));
  }
}
