package io.revmirror.client.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The members of a cluster in order of id, including those that did not answer. */
public record ClusterStatus(List<NodeReport> nodes) {
  public ClusterStatus {
    nodes = List.copyOf(nodes);
  }

  /** Returns the node that accepts commits; if several claim to, the one with the highest term. */
  public Optional<NodeReport> findLeader() {
    return nodes.stream()
        .filter(NodeReport::acceptsCommits)
        .max(Comparator.comparingLong(node -> node.term().orElseThrow()));
  }

  /** Returns the nodes that answered. */
  public List<NodeReport> getReachableNodes() {
    return nodes.stream().filter(node -> node.term().isPresent()).toList();
  }

  /** Returns one clause for each node that is not ready. */
  public String describeUnreadyNodes() {
    return nodes.stream()
        .filter(node -> !node.isReady())
        .map(NodeReport::toString)
        .collect(Collectors.joining("; "));
  }
}
