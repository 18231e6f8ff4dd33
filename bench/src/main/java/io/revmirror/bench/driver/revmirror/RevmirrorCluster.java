package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Collectors;

/** A {@link LocalCluster} on free ports as a {@link TargetCluster}. */
public final class RevmirrorCluster implements TargetCluster {
  private final LocalCluster cluster;

  private final int replicaCount;
  private int nodeCount = NODE_COUNT;

  public RevmirrorCluster(Path directory, int replicaCount) throws IOException {
    this.replicaCount = replicaCount;
    cluster = LocalCluster.create(directory, NODE_COUNT);
  }

  @Override
  public void routePeerConnections(PeerRouter router) {
    for (int fromNodeId : cluster.getLayout().getNodeIds()) {
      cluster
          .getLayout()
          .getMembers()
          .forEach(
              (toNodeId, endpoint) -> {
                if (toNodeId != fromNodeId) {
                  cluster.setPeerEndpoint(
                      fromNodeId, toNodeId, router.routeConnection(fromNodeId, toNodeId, endpoint));
                }
              });
    }
  }

  @Override
  public void startNodes() throws IOException {
    cluster.startAll();
    cluster.waitUntilReady();
    while (nodeCount < NODE_COUNT + replicaCount) {
      Endpoint endpoint = cluster.startEmptyNode();
      try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
        admin
            .addMember(
                new Member(++nodeCount, endpoint, Member.Kind.REPLICA), Duration.ofMinutes(1))
            .join();
      }
      cluster.waitUntilReady();
    }
  }

  @Override
  public int getNodeCount() {
    return nodeCount;
  }

  @Override
  public String getEndpoints() {
    return cluster.getEndpoints().stream().map(Endpoint::toString).collect(Collectors.joining(","));
  }

  @Override
  public Optional<ProcessHandle> findProcess(int nodeId) {
    return cluster.isRunning(nodeId) ? ProcessHandle.of(cluster.getPid(nodeId)) : Optional.empty();
  }

  @Override
  public int findLeaderId() {
    return cluster.waitForLeader();
  }
}
