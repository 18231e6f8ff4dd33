package io.revmirror.client.internal.history;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The configured endpoints of a stream, and those of the members that nodes have reported. */
public final class StreamEndpoints {
  private final ClusterSelector selector;
  private final Set<Endpoint> memberEndpoints = new LinkedHashSet<>();
  private Set<Endpoint> confirmedMemberEndpoints = Set.of();
  private boolean usesMemberEndpoint;

  public StreamEndpoints(ClusterSelector selector) {
    this.selector = selector;
  }

  public synchronized List<Endpoint> listEndpoints() {
    return Stream.concat(selector.endpoints().stream(), memberEndpoints.stream())
        .distinct()
        .toList();
  }

  ClusterSelector getSelector() {
    return selector;
  }

  synchronized boolean hasMembers() {
    return !memberEndpoints.isEmpty();
  }

  /** Keeps the known members too, because {@code topology} may be outdated. */
  synchronized void addMembers(Topology topology) {
    topology.members().forEach(member -> memberEndpoints.add(member.endpoint()));
  }

  /**
   * Replaces the members with those in the {@code topology} of the current node at {@code source}.
   */
  synchronized void setMembers(Endpoint source, Topology topology) {
    memberEndpoints.clear();
    addMembers(topology);
    confirmedMemberEndpoints = Set.copyOf(memberEndpoints);
    usesMemberEndpoint = memberEndpoints.contains(source);
  }

  /**
   * Returns whether more than half of the members, or of the configured endpoints, match. The
   * latter may be proxies or former members, so they count unless the last current node was reached
   * at its member endpoint.
   */
  synchronized boolean matchesMajority(Predicate<Endpoint> predicate) {
    return Stream.of(
            usesMemberEndpoint ? List.<Endpoint>of() : selector.endpoints(),
            confirmedMemberEndpoints.isEmpty() ? memberEndpoints : confirmedMemberEndpoints)
        .anyMatch(endpoints -> 2 * endpoints.stream().filter(predicate).count() > endpoints.size());
  }
}
