package io.revmirror.client.internal.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.cluster.Member;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The {@link RecoveryStatus} of the given endpoints, and of every node that one of them has as a
 * member, in its configuration or as a peer. Confined to the admin client's loop.
 */
final class RecoverySurvey {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final NodeCaller caller;
  private final Map<Endpoint, RecoveryStatus> statuses = new LinkedHashMap<>();
  private final Map<Endpoint, RevmirrorException> failures = new LinkedHashMap<>();
  private final Map<Endpoint, RevokedNodes.Report> revocationReports = new LinkedHashMap<>();

  private RecoverySurvey(NodeCaller caller) {
    this.caller = caller;
  }

  static CompletableFuture<RecoverySurvey> queryNodes(NodeCaller caller, List<Endpoint> endpoints) {
    return new RecoverySurvey(caller).queryEndpoints(endpoints);
  }

  /** Returns the nodes that answered and were not removed, in order of id. */
  List<RecoveryStatus> listNodes() {
    SortedMap<Integer, RecoveryStatus> nodesById = new TreeMap<>();
    for (RecoveryStatus status : statuses.values()) {
      RecoveryStatus other = nodesById.put(status.nodeId(), status);
      if (other != null && other.instanceId() != status.instanceId()) {
        throw Failures.fromCode(
            ErrorCode.PRECONDITION_FAILED,
            "two processes answer as node " + status.nodeId() + "; stop the former host");
      }
    }
    return nodesById.values().stream().filter(node -> !isRemoved(node.nodeId())).toList();
  }

  /** Returns whether more than half of {@code endpoints} answered, or are known to one that did. */
  boolean coversMajorityOf(List<Endpoint> endpoints) {
    Set<Endpoint> knownEndpoints = new HashSet<>(statuses.keySet());
    statuses.values().stream()
        .flatMap(RecoverySurvey::listMembersOf)
        .forEach(member -> knownEndpoints.add(member.endpoint()));
    return 2 * endpoints.stream().filter(knownEndpoints::contains).count() > endpoints.size();
  }

  /** Throws unless each absent id names a known node that does not answer. */
  void requireStopped(List<Integer> absentIds) {
    for (int id : absentIds) {
      if (isRemoved(id)) {
        continue;
      }
      if (listMembers().noneMatch(member -> member.id() == id) && !listSourceIds().contains(id)) {
        throw Failures.fromCode(
            ErrorCode.PRECONDITION_FAILED, "the absent node " + id + " is not a member");
      }
      if (hasAnswered(id) || listMembers().anyMatch(m -> m.id() == id && isStarting(m))) {
        throw Failures.fromCode(
            ErrorCode.PRECONDITION_FAILED,
            "the absent node " + id + " is running; stop it, or let it take part");
      }
    }
  }

  /**
   * Throws unless every node has answered, except the absent ones. The code is {@code NOT_READY} if
   * the missing nodes are only starting.
   */
  void requireComplete(List<Integer> absentIds) {
    List<Member> missingMembers =
        listMembers()
            .filter(member -> !absentIds.contains(member.id()) && !hasAnswered(member.id()))
            .toList();
    if (missingMembers.isEmpty()) {
      requireUnlistedNodes(absentIds);
      return;
    }
    String stoppedIds =
        missingMembers.stream()
            .filter(member -> !isStarting(member))
            .map(member -> String.valueOf(member.id()))
            .distinct()
            .collect(Collectors.joining(","));
    String causes =
        missingMembers.stream()
            .map(this::describeMissingNode)
            .distinct()
            .collect(Collectors.joining("; "));
    throw stoppedIds.isEmpty()
        ? Failures.fromCode(ErrorCode.NOT_READY, causes)
        : Failures.fromCode(
            ErrorCode.UNAVAILABLE,
            causes
                + ". Start each of them, or add "
                + stoppedIds
                + " to --absent if lost for good");
  }

  /** A node that no answer lists may be a replica with the only copy of saved commits. */
  private void requireUnlistedNodes(List<Integer> absentIds) {
    failures.forEach(
        (endpoint, failure) -> {
          if (failure.getCode() == ErrorCode.NOT_READY) {
            throw Failures.fromCode(ErrorCode.NOT_READY, endpoint + ": " + failure.getMessage());
          }
        });
    for (int id : listSourceIds()) {
      if (!absentIds.contains(id) && !hasAnswered(id) && !isRemoved(id)) {
        throw Failures.fromCode(
            ErrorCode.UNAVAILABLE,
            "node %d, from whose log a recovery has started, does not answer. Start it and pass its endpoint, or add %d to --absent if lost for good"
                .formatted(id, id));
      }
    }
  }

  /** Returns the sources of the recoveries whose first entries some node still lacks. */
  private List<Integer> listSourceIds() {
    return statuses.values().stream()
        .filter(RecoveryStatus::isPending)
        .map(status -> requireNonNull(status.plan()).sourceId())
        .toList();
  }

  private CompletableFuture<RecoverySurvey> queryEndpoints(List<Endpoint> endpoints) {
    if (endpoints.isEmpty()) {
      return statuses.isEmpty()
          ? CompletableFuture.failedFuture(selectFailure())
          : CompletableFuture.completedFuture(this);
    }
    return NodeCaller.collectResults(endpoints.stream().map(this::queryEndpoint).toList())
        .thenRun(this::ignoreRevokedNodes)
        .thenCompose(
            _ ->
                queryEndpoints(
                    listMembers()
                        .map(Member::endpoint)
                        .filter(next -> !statuses.containsKey(next) && !failures.containsKey(next))
                        .distinct()
                        .toList()));
  }

  private void ignoreRevokedNodes() {
    caller.getRevokedNodes().update(List.copyOf(revocationReports.values()));
    revocationReports.forEach(
        (endpoint, report) -> {
          if (caller.getRevokedNodes().isRevoked(report.identity())) {
            statuses.remove(endpoint);
            failures.put(
                endpoint,
                Failures.fromCode(
                    ErrorCode.UNAVAILABLE, RevokedNodes.describeRefusal(report.identity())));
          }
        });
  }

  private CompletableFuture<Endpoint> queryEndpoint(Endpoint endpoint) {
    return caller
        .queryNode(endpoint, new RecoveryStatusRequest(), RecoveryStatus.class, TIMEOUT_NANOS)
        .handleAsync(
            (answer, exception) -> {
              if (exception == null) {
                RecoveryStatus status = answer.reply();
                statuses.put(endpoint, status);
                revocationReports.put(
                    endpoint,
                    new RevokedNodes.Report(
                        answer.identity(),
                        status.getLogClusterId(),
                        status.log(),
                        status.revokedNames()));
              } else if (Futures.unwrapFailure(exception) instanceof RevmirrorException failure
                  && failure.getCode() != ErrorCode.UNSUPPORTED_VERSION) {
                failures.put(endpoint, failure);
              } else {
                throw new CompletionException(Futures.unwrapFailure(exception));
              }
              return endpoint;
            },
            caller.getLoop());
  }

  /** Prefers a refusal, and then a starting node, to an endpoint that is unreachable. */
  private RevmirrorException selectFailure() {
    return failures.values().stream()
        .filter(failure -> failure.getCode() != ErrorCode.UNAVAILABLE)
        .findFirst()
        .orElseGet(() -> failures.values().iterator().next());
  }

  private Stream<Member> listMembers() {
    return statuses.values().stream()
        .filter(status -> !isRemoved(status.nodeId()))
        .flatMap(RecoverySurvey::listMembersOf)
        .filter(member -> !isRemoved(member.id()));
  }

  private static Stream<Member> listMembersOf(RecoveryStatus status) {
    return Stream.concat(status.topology().members().stream(), status.configuredMembers().stream());
  }

  private boolean isRemoved(int nodeId) {
    return statuses.values().stream().anyMatch(status -> status.removedIds().contains(nodeId));
  }

  private boolean hasAnswered(int nodeId) {
    return statuses.values().stream().anyMatch(status -> status.nodeId() == nodeId);
  }

  private boolean isStarting(Member member) {
    RevmirrorException failure = failures.get(member.endpoint());
    return failure != null && failure.getCode() == ErrorCode.NOT_READY;
  }

  private String describeMissingNode(Member member) {
    RevmirrorException failure = failures.get(member.endpoint());
    return "node %d at %s: %s"
        .formatted(
            member.id(),
            member.endpoint(),
            failure == null ? "another node has this endpoint" : failure.getMessage());
  }

  /** Returns the endpoint at which {@code node} answered. */
  Endpoint getEndpoint(RecoveryStatus node) {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().nodeId() == node.nodeId())
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
