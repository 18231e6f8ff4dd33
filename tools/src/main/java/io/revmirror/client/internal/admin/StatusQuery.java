package io.revmirror.client.internal.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.security.Identity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the configured endpoints for their status, then the members that those did not cover. */
final class StatusQuery {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final Comparator<NodeStatus> RECENCY =
      Comparator.<NodeStatus, Boolean>comparing(status -> status.topology().leaderId() != 0)
          .thenComparingLong(status -> status.topology().term())
          .thenComparing(status -> status.role() == NodeRole.LEADER)
          .thenComparingLong(status -> status.replica().appliedIndex());

  private final NodeCaller caller;
  private volatile ClusterSelector selector;
  private volatile @Nullable UUID selectedId;

  StatusQuery(NodeCaller caller, ClusterSelector selector) {
    this.caller = caller;
    this.selector = selector;
  }

  synchronized void setEndpoints(List<Endpoint> endpoints) {
    selector = new ClusterSelector(endpoints, selector.expectedClusterId());
  }

  ClusterSelector getSelector() {
    return selector;
  }

  /**
   * For display only: if no cluster is selected, it reports the remainder of one without a quorum,
   * which an operator must inspect but which may be foreign.
   */
  CompletableFuture<ClusterStatus> queryAnyCluster() {
    return queryCluster(/* acceptsRemainder= */ true);
  }

  /** Reports only nodes to which an operation may be sent as reachable. */
  CompletableFuture<ClusterStatus> querySelectedCluster() {
    return queryCluster(/* acceptsRemainder= */ false);
  }

  private CompletableFuture<ClusterStatus> queryCluster(boolean acceptsRemainder) {
    Map<Endpoint, CompletableFuture<NodeReport>> queries = new ConcurrentHashMap<>();
    List<RevmirrorException> denials = new CopyOnWriteArrayList<>();
    Function<Endpoint, CompletableFuture<NodeReport>> queryOnce =
        endpoint -> queries.computeIfAbsent(endpoint, _ -> queryNode(endpoint, denials::add));
    CompletableFuture<Map<Endpoint, Welcome>> answers =
        selector.collectAnswers(queryOnce.andThen(query -> query.thenApply(StatusQuery::toAnswer)));
    return NodeCaller.collectResults(selector.endpoints().stream().map(queryOnce).toList())
        .thenCompose(
            reports ->
                answers.thenCompose(
                    collected -> {
                      // A minority may fail because of its own certificates.
                      if (collected.isEmpty() && 2 * denials.size() > queries.size()) {
                        throw denials.getFirst();
                      }
                      return queryMembers(reports, collected, acceptsRemainder);
                    }))
        .thenApply(ClusterStatus::new);
  }

  /** Throws if the node gave no status, which the selector takes for no answer. */
  private static Welcome toAnswer(NodeReport report) {
    NodeStatus status = Optional.ofNullable(DefaultNodeReport.getStatus(report)).orElseThrow();
    return new Welcome(status.clusterId(), status.nodeId(), status.topology());
  }

  /** Keeps an earlier selection while the endpoints are ambiguous. */
  private Optional<UUID> selectCluster(Map<Endpoint, Welcome> answers, boolean acceptsRemainder) {
    List<UUID> reportedIds = selector.listClusterIds(answers);
    selector.selectCluster(answers).ifPresent(id -> selectedId = id);
    if (selectedId == null && reportedIds.size() > 1) {
      // The endpoints that have not answered may be starting, and then give one cluster a majority.
      throw Failures.fromCode(
          answers.keySet().containsAll(selector.endpoints())
              ? ErrorCode.CLUSTER_MISMATCH
              : ErrorCode.NO_QUORUM,
          selector.describeAmbiguity(answers));
    }
    return Optional.ofNullable(selectedId)
        .or(
            () ->
                reportedIds.stream()
                    .filter(
                        id -> acceptsRemainder && !ClusterSelector.hasQuorum(answers.values(), id))
                    .findFirst());
  }

  /** Reports a node that answered as unreachable, so that no operation is sent to it. */
  private static NodeReport ignoreAnswer(NodeReport report, String cause) {
    return DefaultNodeReport.getStatus(report) == null
        ? report
        : new DefaultNodeReport(0, report.endpoint(), NodeRole.UNREACHABLE, cause, null);
  }

  private CompletableFuture<List<NodeReport>> queryMembers(
      List<NodeReport> reports, Map<Endpoint, Welcome> answers, boolean acceptsRemainder) {
    if (answers.isEmpty()) {
      return CompletableFuture.completedFuture(reports);
    }
    UUID clusterId = selectCluster(answers, acceptsRemainder).orElse(null);
    if (clusterId == null) {
      String cause = selector.describeAmbiguity(answers);
      return CompletableFuture.completedFuture(
          reports.stream().map(report -> ignoreAnswer(report, cause)).toList());
    }
    if (reports.stream().allMatch(report -> isForeign(report, clusterId))) {
      throw Failures.fromCode(
          ErrorCode.CLUSTER_MISMATCH,
          "none of " + selector.endpoints() + " is in cluster " + clusterId);
    }
    caller.setClusterId(clusterId);
    List<NodeReport> clusterReports =
        reports.stream()
            .map(
                report ->
                    isForeign(report, clusterId)
                        ? ignoreAnswer(
                            report,
                            "the endpoint belongs to cluster " + toAnswer(report).clusterId())
                        : report)
            .toList();
    List<NodeReport> ownReports = ignoreRevokedNodes(clusterReports, List.of());
    return findNewestStatus(ownReports)
        .map(newest -> queryMembersOf(newest, ownReports))
        .orElseGet(() -> CompletableFuture.completedFuture(ownReports));
  }

  /** {@code source} may be a removed node's, so its members may know a later membership. */
  private CompletableFuture<List<NodeReport>> queryMembersOf(
      NodeStatus source, List<NodeReport> knownReports) {
    List<Member> members = source.topology().members();
    return NodeCaller.collectResults(
            members.stream()
                .map(member -> queryMember(source.clusterId(), member, knownReports))
                .toList())
        .thenApply(reports -> ignoreRevokedNodes(reports, knownReports))
        .thenCompose(
            reports ->
                findNewestStatus(reports)
                    .filter(
                        newest ->
                            RECENCY.compare(newest, source) > 0
                                && !newest.topology().members().equals(members))
                    .map(
                        newest ->
                            queryMembersOf(
                                newest,
                                Stream.concat(knownReports.stream(), reports.stream()).toList()))
                    .orElseGet(() -> CompletableFuture.completedFuture(reports)));
  }

  /** Returns {@code reports} without the statuses of the nodes that any report lists as revoked. */
  private List<NodeReport> ignoreRevokedNodes(
      List<NodeReport> reports, List<NodeReport> earlierReports) {
    RevokedNodes revokedNodes = caller.getRevokedNodes();
    revokedNodes.update(
        Stream.concat(earlierReports.stream(), reports.stream())
            .flatMap(report -> Stream.ofNullable(toRevocationReport(report)))
            .toList());
    return reports.stream()
        .map(
            report -> {
              Identity identity = DefaultNodeReport.getIdentity(report);
              return revokedNodes.isRevoked(identity)
                  ? new DefaultNodeReport(
                      report.id(),
                      report.endpoint(),
                      NodeRole.UNREACHABLE,
                      RevokedNodes.describeRefusal(identity),
                      null)
                  : report;
            })
        .toList();
  }

  private static RevokedNodes.@Nullable Report toRevocationReport(NodeReport report) {
    NodeStatus status = DefaultNodeReport.getStatus(report);
    return status == null
        ? null
        : new RevokedNodes.Report(
            DefaultNodeReport.getIdentity(report),
            status.clusterId(),
            status.log(),
            status.revokedNames());
  }

  private static Optional<NodeStatus> findNewestStatus(List<NodeReport> reports) {
    return reports.stream()
        .flatMap(report -> Stream.ofNullable(DefaultNodeReport.getStatus(report)))
        .filter(status -> !status.topology().members().isEmpty())
        .max(RECENCY);
  }

  private static boolean isForeign(NodeReport report, UUID clusterId) {
    NodeStatus status = DefaultNodeReport.getStatus(report);
    return status != null && !status.clusterId().equals(clusterId);
  }

  private CompletableFuture<NodeReport> queryMember(
      UUID clusterId, Member member, List<NodeReport> reports) {
    return reports.stream()
        .filter(report -> report.id() == member.id() && DefaultNodeReport.getStatus(report) != null)
        .max(
            Comparator.comparing(
                report -> requireNonNull(DefaultNodeReport.getStatus(report)), RECENCY))
        .or(
            () ->
                reports.stream()
                    .filter(report -> report.endpoint().equals(member.endpoint()))
                    .findFirst())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> queryNode(member.endpoint(), _ -> {}))
        .thenApply(report -> attributeReport(clusterId, member, report));
  }

  private static NodeReport attributeReport(UUID clusterId, Member member, NodeReport report) {
    NodeStatus status = DefaultNodeReport.getStatus(report);
    if (status != null
        && (status.nodeId() != member.id() || !status.clusterId().equals(clusterId))) {
      return new DefaultNodeReport(
          member.id(),
          member.endpoint(),
          NodeRole.UNREACHABLE,
          "the endpoint belongs to node " + status.nodeId() + " of cluster " + status.clusterId(),
          null);
    }
    return status != null
        ? report
        : new DefaultNodeReport(
            member.id(), report.endpoint(), report.role(), report.detail(), null);
  }

  private CompletableFuture<NodeReport> queryNode(
      Endpoint endpoint, Consumer<RevmirrorException> onDenial) {
    return caller
        .queryNode(endpoint, new StatusRequest(), NodeStatus.class, TIMEOUT_NANOS)
        .<NodeReport>thenApply(answer -> new DefaultNodeReport(endpoint, answer))
        .exceptionally(
            exception -> {
              if (!(Futures.unwrapFailure(exception) instanceof RevmirrorException failure)
                  || failure.getCode() == ErrorCode.PERMISSION_DENIED) {
                throw new CompletionException(Futures.unwrapFailure(exception));
              }
              if (Failures.isAccessDenied(failure.getCode())) {
                onDenial.accept(failure);
              }
              NodeRole role =
                  failure.getCode() == ErrorCode.NOT_READY
                      ? NodeRole.STARTING
                      : NodeRole.UNREACHABLE;
              return new DefaultNodeReport(
                  0, endpoint, role, String.valueOf(failure.getMessage()), null);
            });
  }
}
