package io.revmirror.client.internal.admin;

import static java.util.stream.Collectors.toSet;

import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.security.Identity;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The revoked identities as the nodes of one cluster report them in their statuses. Thread-safe.
 *
 * <p>Any node can add a name. Only a more current node that no list names overrides a list, so a
 * reinstatement takes effect although a node lags, and a revoked node cannot clear its own name.
 */
final class RevokedNodes {
  /** The {@code names} that the node with {@code identity} has at the end of its {@code log}. */
  record Report(Identity identity, UUID clusterId, LogStatus log, List<String> names) {
    /**
     * Raft's order of logs holds only within one cluster. A recovery or a restore may lower the
     * term and the index, but raises the revision.
     */
    private boolean isBehind(Report other) {
      if (!clusterId.equals(other.clusterId)) {
        return log.revision() < other.log.revision();
      }
      return log.term() != other.log.term()
          ? log.term() < other.log.term()
          : log.index() < other.log.index();
    }
  }

  /** The most current report so far of a node that no list named. It outlives that node. */
  private Report trustedReport =
      new Report(Identity.LOOPBACK, new UUID(0, 0), new LogStatus(0, 0, 0), List.of());

  private Set<String> names = Set.of();

  synchronized boolean isRevoked(Identity identity) {
    return isListed(identity, names);
  }

  /** Replaces the reports of the previous query. */
  synchronized void update(List<Report> reports) {
    Set<String> listedNames = collectNames(reports.stream());
    for (Report report : reports) {
      if (!isListed(report.identity(), listedNames) && !report.isBehind(trustedReport)) {
        trustedReport = report;
      }
    }
    names = collectNames(reports.stream().filter(report -> !report.isBehind(trustedReport)));
  }

  static String describeRefusal(Identity identity) {
    return "the node's certificate has the revoked identity '" + identity.name() + "'";
  }

  private Set<String> collectNames(Stream<Report> reports) {
    return Stream.concat(reports, Stream.of(trustedReport))
        .flatMap(report -> report.names().stream())
        .collect(toSet());
  }

  private static boolean isListed(Identity identity, Set<String> names) {
    return !identity.equals(Identity.LOOPBACK) && identity.matchesAnyName(names::contains);
  }
}
