package io.revmirror.client.internal.admin;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import io.revmirror.protocol.security.Identity;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The revoked identities as the nodes of one cluster report them in their statuses. Thread-safe.
 *
 * <p>Any node can add a name. Only a more current node that no list names overrides a list, so a
 * reinstatement takes effect although a node lags, and a revoked node cannot clear its own name.
 */
final class RevokedNodes {
  /** The {@code names} that the node with {@code identity} has at {@code logIndex}. */
  record Report(Identity identity, long logIndex, List<String> names) {}

  /** The most current report so far of a node that no list named. It outlives that node. */
  private Report trustedReport = new Report(Identity.LOOPBACK, 0, List.of());

  private Set<String> names = Set.of();

  synchronized boolean isRevoked(Identity identity) {
    return isListed(identity, names);
  }

  /** Replaces the reports of the previous query. */
  synchronized void update(List<Report> reports) {
    Set<String> listedNames = collectNames(reports, 0);
    reports.stream()
        .filter(report -> !isListed(report.identity(), listedNames))
        .filter(report -> report.logIndex() >= trustedReport.logIndex())
        .max(comparingLong(Report::logIndex))
        .ifPresent(report -> trustedReport = report);
    names = collectNames(reports, trustedReport.logIndex());
  }

  static String describeRefusal(Identity identity) {
    return "the node's certificate has the revoked identity '" + identity.name() + "'";
  }

  private Set<String> collectNames(List<Report> reports, long minLogIndex) {
    return Stream.concat(reports.stream(), Stream.of(trustedReport))
        .filter(report -> report.logIndex() >= minLogIndex)
        .flatMap(report -> report.names().stream())
        .collect(toSet());
  }

  private static boolean isListed(Identity identity, Set<String> names) {
    return !identity.equals(Identity.LOOPBACK) && identity.matchesAnyName(names::contains);
  }
}
