package io.revmirror.client.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Asks the configured endpoints for their status, then the members that those did not cover. */
final class StatusQuery {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final Comparator<NodeStatus> RECENCY =
      Comparator.<NodeStatus, Boolean>comparing(status -> status.topology().leaderId() != 0)
          .thenComparingLong(status -> status.topology().term())
          .thenComparing(status -> status.role() == NodeRole.LEADER)
          .thenComparingLong(status -> status.replica().appliedIndex());

  private final NodeCaller caller;
  private final List<Endpoint> endpoints;

  StatusQuery(NodeCaller caller, List<Endpoint> endpoints) {
    this.caller = caller;
    this.endpoints = endpoints;
  }

  CompletableFuture<ClusterStatus> queryCluster() {
    return NodeCaller.collectResults(endpoints.stream().map(this::queryNode).toList())
        .thenCompose(this::queryMembers)
        .thenApply(ClusterStatus::new);
  }

  private CompletableFuture<List<NodeReport>> queryMembers(List<NodeReport> reports) {

    List<NodeStatus> statuses =
        reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
    List<UUID> clusterIds = statuses.stream().map(NodeStatus::clusterId).distinct().toList();
    if (clusterIds.size() > 1) {
      throw Failures.fromCode(
          ErrorCode.CLUSTER_MISMATCH,
          "the endpoints " + endpoints + " belong to different clusters: " + clusterIds);
    }
    return statuses.stream()
        .filter(status -> !status.topology().members().isEmpty())
        .max(RECENCY)
        .map(
            newest ->
                NodeCaller.collectResults(
                    newest.topology().members().stream()
                        .map(member -> queryMember(newest.clusterId(), member, reports))
                        .toList()))
        .orElseGet(() -> CompletableFuture.completedFuture(reports));
  }

  private CompletableFuture<NodeReport> queryMember(
      UUID clusterId, Member member, List<NodeReport> reports) {
    return reports.stream()
        .filter(report -> report.id() == member.id())
        .findFirst()
        .or(
            () ->
                reports.stream()
                    .filter(report -> report.endpoint().equals(member.endpoint()))
                    .findFirst())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> queryNode(member.endpoint()))
        .thenApply(report -> attributeReport(clusterId, member, report));
  }

  private static NodeReport attributeReport(UUID clusterId, Member member, NodeReport report) {
    NodeStatus status = report.status();
    if (status != null
        && (status.nodeId() != member.id() || !status.clusterId().equals(clusterId))) {
      return new NodeReport(
          member.id(),
          member.endpoint(),
          NodeRole.UNREACHABLE,
          "the endpoint belongs to node " + status.nodeId() + " of cluster " + status.clusterId(),
          null);
    }
    return new NodeReport(member.id(), report.endpoint(), report.role(), report.detail(), status);
  }

  private CompletableFuture<NodeReport> queryNode(Endpoint endpoint) {
    return caller
        .callNode(endpoint, new StatusRequest(), NodeStatus.class, TIMEOUT_NANOS)
        .thenApply(
            status ->
                new NodeReport(status.nodeId(), endpoint, status.role(), status.detail(), status))
        .exceptionally(
            exception -> {
              if (!(Futures.unwrapFailure(exception) instanceof RevmirrorException failure)
                  || Failures.isAccessDenied(failure.getCode())) {
                throw new CompletionException(Futures.unwrapFailure(exception));
              }
              NodeRole role =
                  failure.getCode() == ErrorCode.NOT_READY
                      ? NodeRole.STARTING
                      : NodeRole.UNREACHABLE;
              return new NodeReport(0, endpoint, role, String.valueOf(failure.getMessage()), null);
            });
  }
}
