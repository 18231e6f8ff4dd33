package io.revmirror.systemtests.faults.testbed;

import static java.util.Objects.requireNonNull;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Five store processes and a spare machine, with a proxy on every link between them and to each
 * client.
 *
 * <p>Nodes dial each other as {@code localhost:PORT}. A hosts file makes each node resolve that
 * name to a loopback address of its own, where its proxies listen on the same ports. The one
 * endpoint that the log records for an added member therefore also leads through each node's own
 * proxy.
 */
public final class ProxiedCluster implements Closeable {
  private static final int NODE_COUNT = 5;
  private static final Duration ADMIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  private final ProxyNetwork network = new ProxyNetwork();
  private final List<ServerProcess> machines = new ArrayList<>();
  private final List<ServerProcess> nodes = new CopyOnWriteArrayList<>();
  private final BlockingQueue<ServerProcess> spareMachine = new ArrayBlockingQueue<>(1);
  private final AtomicInteger lastNodeId = new AtomicInteger(NODE_COUNT);
  private final LocalCluster files;
  private final @Nullable Certificates certificates;
  private final AdminClient admin;

  /** Formats the cluster; see {@link #startNodes()}. */
  public ProxiedCluster(RunSettings settings) throws IOException {
    files = LocalCluster.create(settings.directory().resolve("cluster"), NODE_COUNT);
    certificates =
        settings.usesTls() ? Certificates.createIn(settings.directory().resolve("certs")) : null;
    admin =
        AdminClient.create(
            files.getEndpoints(),
            certificates == null
                ? null
                : TlsConfig.ofDirectory(certificates.getDirectory(Role.ADMIN)));
    for (int nodeId : files.getLayout().getNodeIds()) {
      nodes.add(addMachine(nodeId, files.getDataDirectory(nodeId), settings));
    }
    spareMachine.add(
        addMachine(NODE_COUNT + 1, settings.directory().resolve("cluster/spare/data"), settings));
    machines.forEach(this::addPeerProxies);
  }

  public void startNodes() throws IOException {
    for (ServerProcess node : nodes) {
      node.start();
    }
    nodes.forEach(this::waitUntilReady);
  }

  /** Returns the members. During a replacement, they include the old node and not the new one. */
  public List<ServerProcess> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the members and the spare machine. */
  public List<ServerProcess> getMachines() {
    return List.copyOf(machines);
  }

  /** Starts an empty node with a new id on the spare machine, once no other caller uses it. */
  public ServerProcess startSpareNode() throws IOException, InterruptedException {
    ServerProcess node = spareMachine.take();
    node.reinstallAs(lastNodeId.incrementAndGet());
    node.start();
    return node;
  }

  /** Makes the stopped and removed {@code node} the spare again. */
  public void releaseSpareNode(ServerProcess node) {
    spareMachine.add(node);
  }

  /** Updates the configuration of all nodes, and makes the stopped {@code oldNode} the spare. */
  public void completeReplacement(ServerProcess oldNode, ServerProcess newNode) {
    nodes.set(nodes.indexOf(oldNode), newNode);
    spareMachine.add(oldNode);
  }

  /** Fails unless the cluster uses TLS. */
  public Certificates getCertificates() {
    return requireNonNull(certificates, "the cluster does not use TLS");
  }

  public ProxyNetwork getNetwork() {
    return network;
  }

  /** Repeats an idempotent {@code operation}, which takes a timeout, until it succeeds. */
  public <T> T runAdminOperation(
      String description, BiFunction<AdminClient, Duration, CompletableFuture<T>> operation) {
    return Progress.retryOperation(
        description, () -> Futures.joinFuture(operation.apply(admin, ADMIN_ATTEMPT_TIMEOUT)));
  }

  public ClusterAddress getAddress() {
    return new ClusterAddress(
        files.getEndpoints(),
        files.getLayout().getEtcdEndpoints(),
        findTlsDirectory(Role.ADMIN),
        this::addClientProxies);
  }

  public ServerProcess waitForLeader() {
    return Progress.waitForValue(
        "a leader",
        () ->
            admin
                .getStatus()
                .join()
                .findLeader()
                .flatMap(
                    leader ->
                        machines.stream()
                            .filter(node -> node.getNodeId() == leader.id())
                            .findFirst()));
  }

  /** Waits until {@code node} is verified and has caught up. Fails if its process exits. */
  public void waitUntilReady(ServerProcess node) {
    Progress.waitUntil(
        node.getName() + " to be ready",
        () -> {
          node.getProcess().getRunningProcess();
          return admin.getStatus().join().nodes().stream()
              .anyMatch(report -> report.id() == node.getNodeId() && report.isReady());
        });
  }

  /** Waits until {@code node} has loaded its disk. */
  public void waitUntilStarted(ServerProcess node) {
    Progress.waitUntil(
        node.getName() + " to start",
        () ->
            admin.getStatus().join().getReachableNodes().stream()
                .anyMatch(report -> report.id() == node.getNodeId()));
  }

  /** Makes every node recompute its digest and indexes, and fails on a difference. */
  public void verifyReplicas() {
    List<VerifyReply> replies = admin.verify(Progress.TIMEOUT).join();
    Map<Long, Long> digestsByRevision = new HashMap<>();
    for (VerifyReply reply : replies) {
      long expectedDigest =
          digestsByRevision.computeIfAbsent(reply.revision(), _ -> reply.digest());
      if (!reply.problems().isEmpty() || reply.digest() != expectedDigest) {
        throw new IllegalStateException("the replicas are inconsistent: " + replies);
      }
    }
  }

  /** Ends all partitions and restarts all nodes, after faults were abandoned midway. */
  public void undoFaults() throws IOException {
    network.removeAllPartitions();
    for (ServerProcess node : nodes) {
      node.getProcess().destroy();
      node.start();
    }
  }

  /** Drops the history on every reachable node. */
  public void compactHistory() {
    runAdminOperation("a compaction", AdminClient::compact);
  }

  /** Kills the nodes and deletes their markers. Their data and logs stay. */
  @Override
  public void close() throws IOException {
    admin.close();
    machines.forEach(node -> node.getProcess().destroy());
    network.close();
    FileTrees.deleteTree(files.getMarkerDirectory());
  }

  private ServerProcess addMachine(int nodeId, Path dataDirectory, RunSettings settings)
      throws IOException {
    ServerProcess machine =
        new ServerProcess(
            nodeId,
            new ChildProcess("node-" + nodeId, settings),
            files,
            dataDirectory,
            nodes,
            findTlsDirectory(Role.NODE));
    machines.add(machine);
    return machine;
  }

  private @Nullable Path findTlsDirectory(Role role) {
    return certificates == null ? null : certificates.getDirectory(role);
  }

  private void addPeerProxies(ServerProcess node) {
    for (ServerProcess peer : machines) {
      int port = peer.getPeerEndpoint().port();
      network.addProxy(
          node.getName(), peer.getName(), port, new InetSocketAddress(node.getProxyHost(), port));
    }
  }

  private Map<Integer, Integer> addClientProxies(String client) {
    Map<Integer, Integer> proxyPorts = new HashMap<>();
    for (ServerProcess node : machines) {
      int mainPort = node.getPeerEndpoint().port();
      for (int port : List.of(mainPort, mainPort + ClusterLayout.ETCD_PORT_OFFSET)) {
        proxyPorts.put(port, network.addProxy(client, node.getName(), port));
      }
    }
    return proxyPorts;
  }
}
