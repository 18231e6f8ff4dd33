package io.revmirror.cli.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.HotEntryStatus;
import io.revmirror.protocol.admin.IndexStatus;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
import io.revmirror.protocol.admin.UpgradeState;
import io.revmirror.protocol.cluster.QuotaStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The status of a cluster, as {@code status --json} prints it and the status page reads it.
 *
 * @param revision the leader's, or else the highest of any node
 * @param clusterUpgraded whether the rolling upgrade to 0.7.0 has completed; null if no node knows
 *     the membership
 * @param commitLatency the leader's, over the last seconds
 */
public record StatusDocument(
    @Nullable UUID clusterId,
    @Nullable Integer leaderId,
    @Nullable Long revision,
    @Nullable Boolean clusterUpgraded,
    CommitLatency commitLatency,
    List<Node> nodes,
    List<AttachedMirror> mirrors,
    List<AttachedMirror> backups,
    List<IndexStatus> indexes,
    List<HotEntryStatus> hotEntries,
    List<String> revokedIdentities) {
  /**
   * One member. The fields of {@code replica} are absent if it did not answer.
   *
   * @param revision the applied revision, or that of the log if the node is recovering or has no
   *     leader and therefore cannot apply it
   * @param outdated whether the node runs the previous version
   * @param activity long-running work with its progress, or empty
   */
  public record Node(
      int id,
      String endpoint,
      String role,
      boolean ready,
      @Nullable Long revision,
      @Nullable Long appliedRevision,
      @Nullable LogStatus log,
      @Nullable Long term,
      @JsonUnwrapped @JsonIgnoreProperties("revision") @Nullable ReplicaStatus replica,
      @Nullable QuotaStatus quota,
      @Nullable String certificateExpiry,
      @JsonIgnore boolean outdated,
      String detail,
      String activity) {}

  /** A mirror and the node that it probes. */
  public record AttachedMirror(int nodeId, @JsonUnwrapped MirrorStatus mirror) {}

  public static StatusDocument fromCluster(ClusterStatus cluster) {
    List<NodeStatus> statuses =
        cluster.nodes().stream()
            .flatMap(node -> Stream.ofNullable(DefaultNodeReport.getStatus(node)))
            .toList();
    Optional<NodeStatus> leader = cluster.findLeader().map(DefaultNodeReport::getStatus);
    Optional<NodeStatus> newest =
        leader.or(
            () ->
                statuses.stream()
                    .max(Comparator.comparingLong(status -> status.replica().revision())));
    long storeRevision =
        leader
            .map(StatusDocument::getRevision)
            .orElseGet(
                () -> statuses.stream().mapToLong(StatusDocument::getRevision).max().orElse(0));
    List<AttachedMirror> streams =
        mergeReports(
            statuses.stream()
                .flatMap(
                    status ->
                        status.mirrors().stream()
                            .map(
                                mirror ->
                                    new AttachedMirror(
                                        status.nodeId(), mirror.evaluateAt(storeRevision))))
                .toList());
    return new StatusDocument(
        newest.map(NodeStatus::clusterId).orElse(null),
        leader.map(NodeStatus::nodeId).orElse(null),
        statuses.isEmpty() ? null : storeRevision,
        statuses.stream()
            .filter(status -> !status.topology().members().isEmpty())
            .map(status -> status.upgrade() == UpgradeState.COMPLETE)
            .reduce(Boolean::logicalOr)
            .orElse(null),
        leader.map(NodeStatus::commitLatency).orElse(CommitLatency.NONE),
        cluster.nodes().stream().map(StatusDocument::toNode).toList(),
        streams.stream().filter(report -> !report.mirror().savesBackup()).toList(),
        streams.stream().filter(report -> report.mirror().savesBackup()).toList(),
        newest.map(NodeStatus::indexes).orElse(List.of()),
        leader.map(NodeStatus::hotEntries).orElse(List.of()),
        newest.map(NodeStatus::revokedNames).orElse(List.of()));
  }

  /**
   * Keeps one report of each mirror: that of its live stream, or else the newest. A node that a
   * mirror has left during a partition goes on reporting it. Mirrors without an id cannot be
   * distinguished, so all their streams are kept.
   */
  static List<AttachedMirror> mergeReports(List<AttachedMirror> reports) {
    Map<String, List<AttachedMirror>> reportsByMirror =
        reports.stream()
            .sorted(Comparator.comparingLong(report -> report.mirror().probeAgeMillis()))
            .collect(
                Collectors.groupingBy(
                    report ->
                        report.mirror().name()
                            + " "
                            + report.mirror().address().host()
                            + " "
                            + report.mirror().id(),
                    TreeMap::new,
                    Collectors.toList()));
    List<AttachedMirror> mirrors = new ArrayList<>();
    for (List<AttachedMirror> group : reportsByMirror.values()) {
      boolean hasId = group.getFirst().mirror().id() != 0;
      List<AttachedMirror> streams =
          group.stream()
              .filter(
                  report -> report.mirror().streaming() && !(hasId && report.mirror().hasExpired()))
              .limit(hasId ? 1 : group.size())
              .toList();
      mirrors.addAll(streams.isEmpty() ? List.of(group.getFirst()) : streams);
    }
    return mirrors;
  }

  private static long getRevision(NodeStatus status) {
    return status.role() == NodeRole.RECOVERING || status.topology().leaderId() == 0
        ? status.log().revision()
        : status.replica().revision();
  }

  private static Node toNode(NodeReport report) {
    NodeStatus status = DefaultNodeReport.getStatus(report);
    String endpoint = report.endpoint().toString();
    String role = report.role().getLabel();
    return status == null
        ? new Node(
            report.id(),
            endpoint,
            role,
            false,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            false,
            report.detail(),
            "")
        : new Node(
            report.id(),
            endpoint,
            role,
            status.ready(),
            getRevision(status),
            status.replica().revision(),
            status.log(),
            status.topology().term(),
            status.replica(),
            status.quota(),
            status.certificateExpiryMillis() == 0
                ? null
                : Instant.ofEpochMilli(status.certificateExpiryMillis()).toString(),
            status.upgrade() == UpgradeState.OUTDATED,
            report.detail(),
            status.activity());
  }
}
