package io.revmirror.server;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The answers of an empty node's configured peers. A cluster id needs more than half of them.
 *
 * <p>A cluster whose members are all configured here, at the same endpoints, needs fewer. This node
 * counts for it if it is one of them. Peers that are empty too abstain, and so do unreachable
 * non-members once an operator has added this node as a learner. That lets a cluster grow from one
 * node, or replace most disks. A cluster's replicas count neither for nor against it.
 */
final class ClusterIdBallot {
  private final int nodeId;
  private final Map<Integer, Endpoint> configuredEndpoints;
  private final Map<Integer, Welcome> welcomesByPeer = new TreeMap<>();
  private final Set<Integer> emptyPeerIds = new TreeSet<>();

  ClusterIdBallot(int nodeId, Map<Integer, Endpoint> configuredEndpoints) {
    this.nodeId = nodeId;
    this.configuredEndpoints = configuredEndpoints;
  }

  void addWelcome(int peerId, Welcome welcome) {
    welcomesByPeer.put(peerId, welcome);
  }

  void addEmptyPeer(int peerId) {
    emptyPeerIds.add(peerId);
  }

  /** Returns the only cluster id that has a majority, or null. */
  @Nullable UUID findClusterId() {
    List<UUID> clusterIds =
        welcomesByPeer.values().stream()
            .filter(this::hasMajority)
            .map(Welcome::clusterId)
            .distinct()
            .toList();
    return clusterIds.size() == 1 ? clusterIds.getFirst() : null;
  }

  private boolean hasMajority(Welcome candidate) {
    Topology topology = candidate.topology();
    int margin = isConfigured(topology) && topology.findMember(nodeId) != null ? 1 : 0;
    for (int peerId : configuredEndpoints.keySet()) {
      if (topology.isReplica(peerId)) {
        continue;
      }
      Welcome welcome = welcomesByPeer.get(peerId);
      if (welcome != null) {
        margin +=
            welcome.nodeId() == peerId && welcome.clusterId().equals(candidate.clusterId())
                ? 1
                : -1;
      } else if (peerId != nodeId && !isAbstaining(peerId, topology)) {
        margin--;
      }
    }
    return margin > 0;
  }

  private boolean isAbstaining(int peerId, Topology topology) {
    Member ownMember = topology.findMember(nodeId);
    boolean isLearner = ownMember != null && !ownMember.voter();
    return isConfigured(topology)
        && (emptyPeerIds.contains(peerId) || (isLearner && topology.findMember(peerId) == null));
  }

  private boolean isConfigured(Topology topology) {
    return !topology.members().isEmpty()
        && topology.members().stream()
            .filter(member -> !member.isReplica())
            .allMatch(member -> member.endpoint().equals(configuredEndpoints.get(member.id())));
  }

  @Override
  public String toString() {
    Map<Integer, UUID> clusterIdsByPeer = new TreeMap<>();
    welcomesByPeer.forEach((peerId, welcome) -> clusterIdsByPeer.put(peerId, welcome.clusterId()));
    return "configured nodes %s, cluster ids %s, empty nodes %s"
        .formatted(configuredEndpoints.keySet(), clusterIdsByPeer, emptyPeerIds);
  }
}
