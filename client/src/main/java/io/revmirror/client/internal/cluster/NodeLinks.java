package io.revmirror.client.internal.cluster;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A client's links: one for each configured endpoint, and one for each other member that it has
 * discovered. Loop-confined.
 */
final class NodeLinks {
  private final ClusterBinding binding;
  private final Function<Endpoint, NodeLink> linkFactory;
  private final List<NodeLink> configuredLinks;
  private final Map<Endpoint, NodeLink> discoveredLinks = new LinkedHashMap<>();

  /** The configured links and then the discovered ones. It is replaced, so loops may change it. */
  private volatile List<NodeLink> allLinks;

  NodeLinks(
      List<Endpoint> configuredEndpoints,
      ClusterBinding binding,
      Function<Endpoint, NodeLink> linkFactory) {
    this.binding = binding;
    this.linkFactory = linkFactory;
    configuredLinks = configuredEndpoints.stream().map(linkFactory).toList();
    allLinks = configuredLinks;
  }

  /** Adds the members that {@code other} has discovered. Its loop may be running. */
  void inheritDiscoveredLinks(NodeLinks other) {
    other.allLinks.stream()
        .skip(other.configuredLinks.size())
        .forEach(link -> addDiscoveredLink(link.getEndpoint()));
  }

  List<NodeLink> getAllLinks() {
    return allLinks;
  }

  List<NodeLink> getConfiguredLinks() {
    return configuredLinks;
  }

  Collection<NodeLink> getDiscoveredLinks() {
    return discoveredLinks.values();
  }

  Stream<NodeLink> streamLinks() {
    return allLinks.stream();
  }

  Stream<RpcConnection> streamConnections() {
    return streamLinks()
        .filter(link -> link.getClusterId() != null)
        .map(NodeLink::getConnection)
        .filter(connection -> !binding.isRevoked(connection));
  }

  boolean isIgnored(NodeLink link) {
    return link.getClusterId() != null && !binding.isAdmitted(link.getConnection());
  }

  Stream<NodeLink> streamConnectedLinks() {
    return streamClusterLinks().filter(link -> !isIgnored(link));
  }

  Stream<NodeLink> streamClusterLinks() {
    UUID clusterId = binding.getClusterId();
    return streamLinks().filter(link -> clusterId != null && clusterId.equals(link.getClusterId()));
  }

  Stream<NodeLink> streamRevokedLinks() {
    return streamClusterLinks().filter(link -> binding.isRevoked(link.getConnection()));
  }

  Stream<RpcException> streamDialFailures() {
    return configuredLinks.stream().flatMap(link -> Stream.ofNullable(link.getLastFailure()));
  }

  Map<Endpoint, Welcome> getAnswers() {
    Map<Endpoint, Welcome> answers = new LinkedHashMap<>();
    streamLinks().forEach(link -> answers.compute(link.getEndpoint(), (_, _) -> link.getAnswer()));
    return answers;
  }

  /** Returns whether a node of the client's cluster may be only paused or partitioned. */
  boolean hasUnresponsiveNode() {
    return streamLinks().anyMatch(link -> link.hasUnresponsiveNode(binding.getClusterId()));
  }

  /**
   * Dials the advertised endpoint of each member that no configured endpoint leads to. Only the
   * leader's own topology removes links, because a node that is catching up lists former members.
   */
  void discoverMembers(Topology topology) {
    streamClusterLinks()
        .forEach(
            source ->
                configuredLinks.forEach(link -> link.recordAdvertisement(source.getTopology())));
    List<Endpoint> endpoints =
        topology.members().stream()
            .filter(member -> !isConfigured(member))
            .map(this::selectEndpoint)
            .toList();
    boolean isFromLeader =
        streamConnectedLinks()
            .anyMatch(link -> link.isLeader() && link.getTopology().equals(topology));
    for (NodeLink link : List.copyOf(discoveredLinks.values())) {
      if (isFromLeader && !endpoints.contains(link.getEndpoint())) {
        discoveredLinks.remove(link.getEndpoint());
        updateAllLinks();
        link.close();
      }
    }
    endpoints.forEach(this::dialMember);
  }

  void dialMember(Endpoint endpoint) {
    addDiscoveredLink(endpoint).dialIfDue();
  }

  private NodeLink addDiscoveredLink(Endpoint endpoint) {
    NodeLink link = discoveredLinks.computeIfAbsent(endpoint, linkFactory);
    updateAllLinks();
    return link;
  }

  private void updateAllLinks() {
    allLinks = Stream.concat(configuredLinks.stream(), discoveredLinks.values().stream()).toList();
  }

  /** Nodes may spell one member's endpoint differently, so a working link is kept. */
  private Endpoint selectEndpoint(Member member) {
    return streamConnectedLinks()
        .filter(link -> link.getNodeId() == member.id())
        .map(NodeLink::getEndpoint)
        .findFirst()
        .orElse(member.endpoint());
  }

  private boolean isConfigured(Member member) {
    return configuredLinks.stream()
        .anyMatch(
            link ->
                link.getEndpoint().equals(member.endpoint())
                    || (link.getNodeId() == member.id()
                        && !isIgnored(link)
                        && !hasMoved(member, link)));
  }

  /** Returns whether {@code link} is down, and its node is known to have another endpoint. */
  private boolean hasMoved(Member member, NodeLink link) {
    return link.getClusterId() == null
        && (link.wasAdvertised()
            || discoveredLinks.containsKey(member.endpoint())
            || link.getTopology().members().stream()
                .anyMatch(
                    former ->
                        former.id() == member.id()
                            && !former.endpoint().equals(member.endpoint())));
  }
}
