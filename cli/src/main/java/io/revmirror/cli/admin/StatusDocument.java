package io.revmirror.cli.admin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.HotEntryStatus;
import io.revmirror.protocol.admin.IndexStatus;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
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
 * @param commitLatency the leader's, over the last seconds
 */
public record StatusDocument(
    @Nullable UUID clusterId,
    @Nullable Integer leaderId,
    @Nullable Long revision,
    CommitLatency commitLatency,
    List<Node> nodes,
    List<AttachedMirror> mirrors,
    List<IndexStatus> indexes,
    List<HotEntryStatus> hotEntries) {
  /** One member. The fields of {@code replica} are absent if it did not answer. */
  public record Node(
      int id,
      String endpoint,
      String role,
      boolean ready,
      @Nullable Long revision,
      @Nullable Long term,
      @JsonUnwrapped @JsonIgnoreProperties("revision") @Nullable ReplicaStatus replica,
      String detail) {}

  /** A mirror and the node that it probes. */
  public record AttachedMirror(int nodeId, @JsonUnwrapped MirrorStatus mirror) {}

  public static StatusDocument fromCluster(ClusterStatus cluster) {
    List<NodeStatus> statuses =
        cluster.nodes().stream().flatMap(node -> Stream.ofNullable(node.status())).toList();
    Optional<NodeStatus> leader = cluster.findLeader().map(NodeReport::status);
    Optional<NodeStatus> newest =
        leader.or(
            () ->
                statuses.stream()
                    .max(Comparator.comparingLong(status -> status.replica().revision())));
    return new StatusDocument(
        newest.map(NodeStatus::clusterId).orElse(null),
        leader.map(NodeStatus::nodeId).orElse(null),
        newest.map(status -> status.replica().revision()).orElse(null),
        leader.map(NodeStatus::commitLatency).orElse(CommitLatency.NONE),
        cluster.nodes().stream().map(StatusDocument::toNode).toList(),
        mergeReports(
            statuses.stream()
                .flatMap(
                    status ->
                        status.mirrors().stream()
                            .map(mirror -> new AttachedMirror(status.nodeId(), mirror)))
                .toList()),
        newest.map(NodeStatus::indexes).orElse(List.of()),
        leader.map(NodeStatus::hotEntries).orElse(List.of()));
  }

  /** Keeps, for each name and host, the reports of streams, or else the newest report. */
  static List<AttachedMirror> mergeReports(List<AttachedMirror> reports) {
    Map<String, List<AttachedMirror>> reportsByMirror =
        reports.stream()
            .sorted(Comparator.comparingLong(report -> report.mirror().probeAgeMillis()))
            .collect(
                Collectors.groupingBy(
                    report -> report.mirror().name() + " " + report.mirror().address().host(),
                    TreeMap::new,
                    Collectors.toList()));
    List<AttachedMirror> mirrors = new ArrayList<>();
    for (List<AttachedMirror> group : reportsByMirror.values()) {
      List<AttachedMirror> streams =
          group.stream().filter(report -> report.mirror().streaming()).toList();
      mirrors.addAll(streams.isEmpty() ? List.of(group.getFirst()) : streams);
    }
    return mirrors;
  }

  private static Node toNode(NodeReport report) {
    NodeStatus status = report.status();
    String endpoint = report.endpoint().toString();
    String role = report.role().getLabel();
    return status == null
        ? new Node(report.id(), endpoint, role, false, null, null, null, report.detail())
        : new Node(
            report.id(),
            endpoint,
            role,
            status.ready(),
            status.replica().revision(),
            status.topology().term(),
            status.replica(),
            report.detail());
  }
}
