package io.revmirror.bench.driver.etcd;

import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.StatusRuntimeException;
import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.system.Timing;
import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Five etcd processes on loopback, with default syncs and timeouts and without compaction. The Go
 * runtime is tuned for nodes that share a machine; {@code GOMAXPROCS}, {@code GOGC} and {@code
 * ETCD_*} variables of this process take precedence.
 */
public final class EtcdCluster implements TargetCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final long QUOTA_BYTES = 16L << 30;
  private static final int MAX_TXN_OPERATIONS = 4096;

  private final Path binary;
  private final Path directory;
  private final ClusterLayout layout;
  private final Map<Integer, Endpoint> advertisedPeerEndpoints;
  private final Map<Integer, ProcessHandle> processes = new ConcurrentHashMap<>();

  public EtcdCluster(Path binary, Path directory) throws IOException {
    if (!Files.isExecutable(binary)) {
      throw new IllegalArgumentException("--etcd-binary " + binary + " is not an executable file");
    }
    this.binary = binary;
    this.directory = directory;
    layout = new ClusterLayout(UUID.randomUUID(), NODE_COUNT, ClusterLayout.findFreeBasePort());
    advertisedPeerEndpoints = new HashMap<>(layout.getMembers());
  }

  /** All peers dial a node at one address. It sends its Raft messages on those connections. */
  @Override
  public void routePeerConnections(PeerRouter router) {
    advertisedPeerEndpoints.replaceAll(
        (nodeId, endpoint) -> router.routeConnection(0, nodeId, endpoint));
  }

  @Override
  public void startNodes() throws Exception {
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      if (findProcess(nodeId).isEmpty()) {
        startNode(nodeId);
      }
    }
    Timing.waitUntil(
        "the etcd nodes in " + directory,
        START_TIMEOUT,
        () -> IntStream.rangeClosed(1, NODE_COUNT).allMatch(this::isServing));
  }

  private void startNode(int nodeId) throws IOException {
    String clientUrl = "http://" + getEndpoint(nodeId);
    ProcessBuilder builder =
        new ProcessBuilder(
            binary.toString(),
            "--name=node-" + nodeId,
            "--data-dir=" + directory.resolve("node-" + nodeId),
            "--listen-client-urls=" + clientUrl,
            "--advertise-client-urls=" + clientUrl,
            "--listen-peer-urls=http://" + layout.getEndpoints().get(nodeId - 1),
            "--initial-advertise-peer-urls=" + getPeerUrl(nodeId),
            "--initial-cluster=" + joinNodes(id -> "node-" + id + "=" + getPeerUrl(id)),
            "--quota-backend-bytes=" + QUOTA_BYTES,
            "--max-txn-ops=" + MAX_TXN_OPERATIONS,
            "--log-level=error");
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / NODE_COUNT);
    builder.environment().putIfAbsent("GOMAXPROCS", Integer.toString(threadCount));
    builder.environment().putIfAbsent("GOGC", "300");
    builder
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(
                directory.resolve("node-" + nodeId + ".log").toFile()));
    processes.put(nodeId, builder.start().toHandle());
  }

  private boolean isServing(int nodeId) {
    try (EtcdConnection connection = new EtcdConnection(getEndpoint(nodeId), null)) {
      return connection.readRevision() > 0;
    } catch (StatusRuntimeException notServing) {
      return false;
    }
  }

  @Override
  public int findLeaderId() {
    return IntStream.rangeClosed(1, NODE_COUNT).filter(this::isLeader).findFirst().orElseThrow();
  }

  private boolean isLeader(int nodeId) {
    try (EtcdConnection connection = new EtcdConnection(getEndpoint(nodeId), null)) {
      StatusResponse status =
          MaintenanceGrpc.newBlockingStub(connection.getChannel())
              .withDeadlineAfter(START_TIMEOUT)
              .status(StatusRequest.getDefaultInstance());
      return status.getLeader() == status.getHeader().getMemberId();
    }
  }

  @Override
  public String getEndpoints() {
    return joinNodes(this::getEndpoint);
  }

  @Override
  public Optional<ProcessHandle> findProcess(int nodeId) {
    return Optional.ofNullable(processes.get(nodeId)).filter(ProcessHandle::isAlive);
  }

  private String getEndpoint(int nodeId) {
    return layout.getEtcdEndpoints().get(nodeId - 1).toString();
  }

  private String getPeerUrl(int nodeId) {
    return "http://" + layout.getEndpoints().get(nodeId - 1);
  }

  private static String joinNodes(IntFunction<String> formatter) {
    return IntStream.rangeClosed(1, NODE_COUNT)
        .mapToObj(formatter)
        .collect(Collectors.joining(","));
  }
}
