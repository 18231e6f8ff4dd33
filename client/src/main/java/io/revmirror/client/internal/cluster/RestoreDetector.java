package io.revmirror.client.internal.cluster;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Distinguishes a restore that left a node of the former cluster running from an unrelated cluster
 * on former hosts. Configured endpoints cannot, because they may be outdated. Loop-confined.
 */
final class RestoreDetector {
  /** The clusters that answered while the client's cluster had a leader and a majority. */
  private final Set<UUID> coexistingIds = new HashSet<>();

  private List<Endpoint> voterEndpoints = List.of();

  /** Records the state while the client is connected to the leader of {@code clusterId}. */
  void recordLeader(UUID clusterId, Topology topology, Collection<Welcome> answers) {
    voterEndpoints = listVoterEndpoints(topology);
    if (ClusterSelector.hasQuorum(answers, clusterId)) {
      answers.forEach(answer -> coexistingIds.add(answer.clusterId()));
    }
  }

  boolean hasCoexisted(UUID candidateId) {
    return coexistingIds.contains(candidateId);
  }

  /** Returns the advertised endpoints of the voters under the last leader. */
  List<Endpoint> getVoterEndpoints() {
    return voterEndpoints;
  }

  /**
   * Returns whether {@code candidateId} is a restored cluster that has the endpoints of most voters
   * of {@code clusterId}, as the last leader and each answering node list them.
   */
  boolean isReplacedBy(UUID clusterId, UUID candidateId, Map<Endpoint, Welcome> answers) {
    return candidateId.version() == Topology.RESTORED_ID_VERSION
        && !hasCoexisted(candidateId)
        && (voterEndpoints.isEmpty() || hasMajority(candidateId, voterEndpoints, answers))
        && answers.values().stream()
            .filter(answer -> answer.clusterId().equals(clusterId))
            .allMatch(
                answer -> hasMajority(candidateId, listVoterEndpoints(answer.topology()), answers));
  }

  private static boolean hasMajority(
      UUID clusterId, List<Endpoint> endpoints, Map<Endpoint, Welcome> answers) {
    long endpointCount =
        endpoints.stream()
            .flatMap(endpoint -> Stream.ofNullable(answers.get(endpoint)))
            .filter(answer -> answer.clusterId().equals(clusterId))
            .count();
    return 2 * endpointCount > endpoints.size();
  }

  private static List<Endpoint> listVoterEndpoints(Topology topology) {
    return topology.members().stream().filter(Member::voter).map(Member::endpoint).toList();
  }
}
