package io.revmirror.bench.failover;

import io.revmirror.bench.system.ResourceStack;
import io.revmirror.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A proxy on each directed link between local nodes, so that one node can be cut off. */
final class PeerLinks {
  private record Link(int fromNodeId, int toNodeId, TcpProxy proxy) {}

  private final List<Link> links = new ArrayList<>();

  /** Routes the links of a {@code cluster} that has not started through proxies in this process. */
  void insertProxies(LocalCluster cluster, ResourceStack resources) throws IOException {
    for (int fromNodeId : cluster.getLayout().getNodeIds()) {
      for (int toNodeId : cluster.getLayout().getNodeIds()) {
        if (fromNodeId != toNodeId) {
          TcpProxy proxy =
              resources.addResource(new TcpProxy(cluster.getEndpoints().get(toNodeId - 1).port()));
          cluster.setPeerEndpoint(fromNodeId, toNodeId, proxy.getEndpoint());
          links.add(new Link(fromNodeId, toNodeId, proxy));
        }
      }
    }
  }

  void setNodeCutOff(int nodeId, boolean isCutOff) {
    links.stream()
        .filter(link -> link.fromNodeId() == nodeId || link.toNodeId() == nodeId)
        .forEach(link -> link.proxy().setBlocked(isCutOff));
  }
}
