package io.revmirror.systemtests.faults.testbed;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.VerifyReply;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Five store processes with a proxy on every link between them and to each client. */
public final class ProxiedCluster implements Closeable {
  private static final int NODE_COUNT = 5;
  private static final Duration COMPACTION_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  private final ProxyNetwork network = new ProxyNetwork();
  private final List<ServerProcess> nodes = new ArrayList<>();

  /** Includes the proxies between nodes, because nodes may announce those addresses to clients. */
  private final Map<Integer, Integer> nodeIdsByPort = new HashMap<>();

  private final LocalCluster files;
  private final AdminClient admin;

  /** Formats the cluster; see {@link #startNodes()}. */
  public ProxiedCluster(RunSettings settings) throws IOException {
    files = LocalCluster.create(settings.directory().resolve("cluster"), NODE_COUNT);
    admin = AdminClient.create(files.getEndpoints(), null);
    for (int nodeId : files.getLayout().getNodeIds()) {
      Map<Integer, Endpoint> members = files.getLayout().getMembers();
      members.replaceAll(
          (peerId, endpoint) ->
              peerId == nodeId
                  ? endpoint
                  : new Endpoint(
                      endpoint.host(),
                      network.addProxy(getNodeName(nodeId), getNodeName(peerId), endpoint.port())));
      members.forEach((peerId, endpoint) -> nodeIdsByPort.put(endpoint.port(), peerId));
      nodes.add(
          new ServerProcess(
              nodeId, new ChildProcess(getNodeName(nodeId), settings), files, members));
    }
  }

  public void startNodes() throws IOException {
    for (ServerProcess node : nodes) {
      node.start();
    }
    nodes.forEach(this::waitUntilReady);
  }

  public List<ServerProcess> getNodes() {
    return List.copyOf(nodes);
  }

  public ProxyNetwork getNetwork() {
    return network;
  }

  public AdminClient getAdmin() {
    return admin;
  }

  public ClusterAddress getAddress() {
    return new ClusterAddress(
        files.getEndpoints(), files.getLayout().getEtcdEndpoints(), null, this::addClientProxies);
  }

  public ServerProcess waitForLeader() {
    return nodes.get(
        Progress.waitForValue("a leader", () -> admin.getStatus().join().findLeader()).id() - 1);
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
    Progress.retryOperation(
        "a compaction", () -> Futures.joinFuture(admin.compact(COMPACTION_ATTEMPT_TIMEOUT)));
  }

  /** Kills the nodes and deletes their markers. Their data and logs stay. */
  @Override
  public void close() throws IOException {
    admin.close();
    nodes.forEach(node -> node.getProcess().destroy());
    network.close();
    FileTrees.deleteTree(files.getMarkerDirectory());
  }

  private Map<Integer, Integer> addClientProxies(String client) {
    Map<Integer, Integer> proxyPorts = new HashMap<>();
    for (ServerProcess node : nodes) {
      int index = node.getNodeId() - 1;
      int proxyPort =
          network.addProxy(client, node.getName(), files.getEndpoints().get(index).port());
      nodeIdsByPort.forEach(
          (port, nodeId) -> {
            if (nodeId == node.getNodeId()) {
              proxyPorts.put(port, proxyPort);
            }
          });
      int etcdPort = files.getLayout().getEtcdEndpoints().get(index).port();
      proxyPorts.put(etcdPort, network.addProxy(client, node.getName(), etcdPort));
    }
    return proxyPorts;
  }

  private static String getNodeName(int nodeId) {
    return "node-" + nodeId;
  }
}
