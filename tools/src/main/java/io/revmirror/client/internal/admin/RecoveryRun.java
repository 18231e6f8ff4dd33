package io.revmirror.client.internal.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.ChangedKeys;
import io.revmirror.protocol.admin.ChangedKeysRequest;
import io.revmirror.protocol.admin.LogHistory;
import io.revmirror.protocol.admin.LogHistoryRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code recover} or of its preview. Confined to the admin client's loop.
 *
 * <p>Each round asks all nodes, and takes the step that their answers call for. So the run holds no
 * state that a repetition or a concurrent run would lack:
 *
 * <ol>
 *   <li>With a working leader, the run ends.
 *   <li>If the nodes can elect one, it waits.
 *   <li>Otherwise it moves them into a new cluster, the source last. Until the source has moved, no
 *       log has changed, so a later round is free to make another plan.
 * </ol>
 */
final class RecoveryRun {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** How long a node may be unreachable, as during its restart, before the run fails. */
  private static final long UNREACHABLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final Environment environment;
  private final NodeCaller caller;
  private final @Nullable UUID expectedClusterId;
  private final RecoveryOptions options;
  private final boolean isPreview;

  /** The clusters whose founding this run has seen in progress. */
  private final Set<UUID> foundedIds = new HashSet<>();

  private final Set<String> reportedLines = new HashSet<>();
  private List<Endpoint> endpoints;
  private long lastReachableNanos;

  RecoveryRun(
      Environment environment,
      EventLoop loop,
      List<Endpoint> endpoints,
      @Nullable UUID expectedClusterId,
      RecoveryOptions options,
      boolean isPreview) {
    this.environment = environment;
    this.endpoints = endpoints;
    this.expectedClusterId = expectedClusterId;
    this.options = options;
    this.isPreview = isPreview;
    // Unlike the client's own caller, this one reaches the nodes of any cluster.
    caller = new NodeCaller(environment, loop);
    lastReachableNanos = environment.nanoTime();
  }

  CompletableFuture<RecoveryReport> start() {
    return caller.retryUntil(
        caller.getDeadlineNanos(options.timeout()),
        () ->
            RecoverySurvey.queryNodes(caller, endpoints)
                .thenCompose(this::runRound)
                .exceptionallyComposeAsync(this::handleFailure, caller.getLoop()));
  }

  private CompletableFuture<RecoveryReport> handleFailure(Throwable exception) {
    if (!(Futures.unwrapFailure(exception) instanceof RevmirrorException failure)
        || !failure.isRetryable()) {
      return CompletableFuture.failedFuture(exception);
    }
    if (failure.getCode() != ErrorCode.UNAVAILABLE) {
      lastReachableNanos = environment.nanoTime();
    } else if (environment.nanoTime() - lastReachableNanos > UNREACHABLE_TIMEOUT_NANOS) {
      return CompletableFuture.failedFuture(createRefusal(String.valueOf(failure.getMessage())));
    }
    reportProgress("waiting: " + failure.getMessage());
    return CompletableFuture.failedFuture(exception);
  }

  private CompletableFuture<RecoveryReport> runRound(RecoverySurvey survey) {
    List<RecoveryStatus> nodes = survey.listNodes();
    for (RecoveryStatus node : nodes) {
      if (node.plan() != null && node.log().term() <= node.plan().term()) {
        foundedIds.add(node.clusterId());
      }
    }
    for (RecoveryStatus node : nodes) {
      if (node.isLeader()) {
        // A leader that has just lost its majority confirms no read.
        return caller
            .callNode(
                survey.getEndpoint(node), new DelayProbe(), DelayProbe.class, CALL_TIMEOUT_NANOS)
            .thenCompose(_ -> finishWithLeader(survey, node));
      }
    }
    if (expectedClusterId == null && !survey.coversMajorityOf(endpoints)) {
      // One wrong endpoint must not select a foreign cluster while the intended one is down.
      throw Failures.fromCode(
          ErrorCode.UNAVAILABLE,
          "no cluster has a majority of the endpoints %s; correct them, or pass the expected cluster id"
              .formatted(endpoints));
    }
    survey.requireStopped(options.absentIds());
    survey.requireComplete(options.absentIds());
    // Later rounds find the other members through these, and skip those that were removed.
    endpoints = nodes.stream().map(survey::getEndpoint).toList();
    return NodeCaller.collectResults(
            nodes.stream().map(node -> queryHistory(survey, node)).toList())
        .thenApply(
            entries -> entries.stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .thenApply(historiesById -> new RecoveryPlanner(nodes, historiesById, options.absentIds()))
        .thenComposeAsync(planner -> runPlan(survey, planner), caller.getLoop());
  }

  private CompletableFuture<Map.Entry<Integer, LogHistory>> queryHistory(
      RecoverySurvey survey, RecoveryStatus node) {
    return caller
        .callNode(
            survey.getEndpoint(node), new LogHistoryRequest(), LogHistory.class, CALL_TIMEOUT_NANOS)
        .thenApply(history -> Map.entry(node.nodeId(), history));
  }

  private CompletableFuture<RecoveryReport> runPlan(
      RecoverySurvey survey, RecoveryPlanner planner) {
    requireExpectedCluster(planner);
    if (planner.canElectLeader()) {
      throw isPreview
          ? createRefusal("no recovery is needed: all nodes are running, and can elect a leader")
          : createWait("the nodes elect a leader");
    }
    RecoveryPlan plan = planner.createPlan();
    Member sourceMember = planner.getSource().topology().findMember(plan.sourceId());
    if (sourceMember != null && !sourceMember.voter()) {
      reportProgress(
          "node %d becomes a voter, because the new cluster starts from its log; add it to `members` in the configuration of every node"
              .formatted(plan.sourceId()));
    }
    if (isPreview) {
      return createReport(survey.getEndpoint(planner.getSource()), plan);
    }
    foundedIds.add(plan.clusterId());
    reportProgress(
        "founding cluster %s from the log of node %d, which ends at revision %d"
            .formatted(plan.clusterId(), plan.sourceId(), plan.lastRevision()));
    List<RecoveryStatus> otherNodes = new ArrayList<>(survey.listNodes());
    otherNodes.remove(planner.getSource());
    return NodeCaller.collectResults(
            otherNodes.stream().map(node -> moveNode(survey, planner, plan, node)).toList())
        .thenCompose(_ -> moveNode(survey, planner, plan, planner.getSource()))
        .thenCompose(_ -> CompletableFuture.failedFuture(createWait("the nodes restart")));
  }

  private CompletableFuture<Success> moveNode(
      RecoverySurvey survey, RecoveryPlanner planner, RecoveryPlan plan, RecoveryStatus node) {
    return caller.callNode(
        survey.getEndpoint(node),
        planner.createRequest(plan, node, options.aboveRevision()),
        Success.class,
        CALL_TIMEOUT_NANOS);
  }

  private void requireExpectedCluster(RecoveryPlanner planner) {
    RecoveryStatus source = planner.getSource();
    if (expectedClusterId != null
        && !planner.listPredecessorIds().contains(expectedClusterId)
        && !(source.plan() != null
            && source.plan().previousClusterId().equals(expectedClusterId))) {
      throw Failures.fromCode(
          ErrorCode.CLUSTER_MISMATCH,
          "the nodes have the log of cluster %s, not %s"
              .formatted(source.getLogClusterId(), expectedClusterId));
    }
  }

  private CompletableFuture<RecoveryReport> finishWithLeader(
      RecoverySurvey survey, RecoveryStatus leader) {
    List<RecoveryStatus> nodes = survey.listNodes();
    RecoveryPlan plan = leader.plan();
    if (isPreview || plan == null || !foundedIds.contains(leader.clusterId())) {
      List<Integer> foreignIds =
          nodes.stream()
              .filter(node -> node.isPending() && !node.clusterId().equals(leader.clusterId()))
              .map(RecoveryStatus::nodeId)
              .toList();
      throw createRefusal(
          "no recovery is needed: node %d is the leader of cluster %s%s"
              .formatted(
                  leader.nodeId(),
                  leader.clusterId(),
                  foreignIds.isEmpty()
                      ? ""
                      : "; nodes %s left it in an interrupted recovery, so empty their data directories"
                          .formatted(foreignIds)));
    }
    // Of concurrent plans with one cluster id, the source's is in effect.
    RecoveryStatus source =
        nodes.stream()
            .filter(node -> node.nodeId() == plan.sourceId())
            .filter(node -> node.clusterId().equals(leader.clusterId()))
            .findFirst()
            .orElse(leader);
    return createReport(survey.getEndpoint(source), source.plan() != null ? source.plan() : plan);
  }

  private CompletableFuture<RecoveryReport> createReport(Endpoint endpoint, RecoveryPlan plan) {
    return collectTailKeys(endpoint, plan, plan.committedRevision(), new TreeSet<>(Keys.ORDER))
        .thenApply(keys -> new RecoveryReport(plan, List.copyOf(keys)));
  }

  private CompletableFuture<SortedSet<byte[]>> collectTailKeys(
      Endpoint endpoint, RecoveryPlan plan, long afterRevision, SortedSet<byte[]> keys) {
    if (afterRevision >= plan.lastRevision()) {
      return CompletableFuture.completedFuture(keys);
    }
    return caller
        .callNode(
            endpoint,
            new ChangedKeysRequest(afterRevision, plan.lastRevision()),
            ChangedKeys.class,
            CALL_TIMEOUT_NANOS)
        .thenCompose(
            reply -> {
              keys.addAll(reply.keys());
              return collectTailKeys(endpoint, plan, reply.throughRevision(), keys);
            });
  }

  private void reportProgress(String line) {
    if (reportedLines.add(line)) {
      options.progressListener().accept(line);
    }
  }

  private static RevmirrorException createRefusal(String cause) {
    return Failures.fromCode(ErrorCode.PRECONDITION_FAILED, cause);
  }

  /** Returns a failure that starts another round. */
  private static RevmirrorException createWait(String cause) {
    return Failures.fromCode(ErrorCode.NOT_READY, cause);
  }
}
