package io.revmirror.client.internal.cluster;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains from the state of a client's links why it reaches no leader. Loop-confined. */
final class ConnectionFailures {
  private final ClientContext context;
  private final ClusterSelector selector;
  private final ClusterBinding binding;
  private final NodeLinks links;
  private final LeaderVerifier verifier;

  ConnectionFailures(
      ClientContext context, ClusterBinding binding, NodeLinks links, LeaderVerifier verifier) {
    this.context = context;
    this.selector = context.getConfig().selector();
    this.binding = binding;
    this.links = links;
    this.verifier = verifier;
  }

  /** Returns the cause if a majority of the configured endpoints reject this client, else null. */
  @Nullable RevmirrorException findDenialByConfiguredNodes() {
    List<NodeLink> configuredLinks = links.getConfiguredLinks();
    return findMajorityDenial(configuredLinks.stream(), configuredLinks.size());
  }

  /** Returns the cause if a majority of {@code endpoints} reject this client, else null. */
  @Nullable RevmirrorException findDenialByMembers(List<Endpoint> endpoints) {
    return findMajorityDenial(
        links.streamLinks().filter(link -> endpoints.contains(link.getEndpoint())),
        endpoints.size());
  }

  private @Nullable RevmirrorException findMajorityDenial(
      Stream<NodeLink> candidates, int totalCount) {
    List<RpcException> denials =
        candidates
            .flatMap(link -> Stream.ofNullable(link.getLastFailure()))
            .filter(failure -> Failures.isAccessDenied(failure.getCode()))
            .toList();
    return 2 * denials.size() > totalCount
        ? Failures.fromCode(
            denials.getFirst().getCode(),
            denials.getFirst().getMessage()
                + (denials.getFirst().getCode() == ErrorCode.UNSUPPORTED_VERSION
                    ? "; upgrade the nodes before the applications"
                    : describeCertificate()))
        : null;
  }

  /** Returns {@code CLUSTER_MISMATCH} or {@code NO_QUORUM}, with what each link shows. */
  RevmirrorException createMissingLeaderFailure() {
    UUID clusterId = binding.getClusterId();
    Map<Endpoint, Welcome> answers = links.getAnswers();
    List<UUID> reportedIds = selector.listClusterIds(answers);
    if (links.streamClusterLinks().findAny().isEmpty() && !reportedIds.isEmpty()) {
      // A recovered cluster names its predecessor only once it has a leader.
      boolean isConfirmed =
          clusterId == null || links.streamConnections().anyMatch(verifier::hasResult);
      return Failures.fromCode(
          isConfirmed
                  && answers.keySet().containsAll(selector.endpoints())
                  && !links.hasUnresponsiveNode()
              ? ErrorCode.CLUSTER_MISMATCH
              : ErrorCode.NO_QUORUM,
          clusterId == null
              ? selector.describeAmbiguity(answers)
              : "the reachable endpoints are in clusters %s, not %s; a recovery is running, the endpoints are wrong, or the store was replaced and this client must be restarted"
                  .formatted(reportedIds, clusterId));
    }
    List<String> clauses = new ArrayList<>();
    clauses.add(
        "no leader with a majority is among the %d reachable nodes"
            .formatted(links.streamClusterLinks().count()));
    links
        .streamClusterLinks()
        .filter(link -> link.isLeader() && link.getTopology().term() < binding.getAcceptedTerm())
        .forEach(
            link ->
                clauses.add(
                    "%s, the leader of term %d, is ignored after term %d"
                        .formatted(
                            link.getEndpoint(),
                            link.getTopology().term(),
                            binding.getAcceptedTerm())));
    links
        .streamRevokedLinks()
        .forEach(
            link ->
                clauses.add(
                    "%s has the revoked identity '%s'"
                        .formatted(link.getEndpoint(), link.getConnection().getIdentity().name())));
    links
        .streamDialFailures()
        .forEach(failure -> clauses.add(String.valueOf(failure.getMessage())));
    links.getDiscoveredLinks().stream()
        .flatMap(link -> Stream.ofNullable(link.getLastFailure()))
        .forEach(
            failure ->
                clauses.add(
                    "the advertised address of a member is unreachable: " + failure.getMessage()));
    return Failures.fromCode(
        ErrorCode.NO_QUORUM, String.join("; ", clauses) + describeCertificate());
  }

  private String describeCertificate() {
    return context
        .getEnvironment()
        .getCertificateStatus()
        .filter(status -> !status.warning().isEmpty())
        .map(status -> "; " + status.warning())
        .orElse("");
  }
}
