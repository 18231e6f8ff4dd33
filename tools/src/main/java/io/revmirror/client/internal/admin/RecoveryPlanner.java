package io.revmirror.client.internal.admin;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.LogHistory;
import io.revmirror.protocol.admin.LogHistory.RetiredLog;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.SkippedRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives a {@link RecoveryPlan} from the statuses of all remaining nodes. */
final class RecoveryPlanner {
  /**
   * Raft's order of logs. Among equal ones, replicas are the least, and then the highest node ids.
   */
  private static final Comparator<RecoveryStatus> LOG_ORDER =
      comparingLong((RecoveryStatus node) -> node.log().term())
          .thenComparingLong(node -> node.log().index())
          .thenComparing(node -> !node.topology().isReplica(node.nodeId()))
          .thenComparing(comparingInt(RecoveryStatus::nodeId).reversed());

  private final List<RecoveryStatus> nodes;
  private final Map<Integer, LogHistory> historiesById;
  private final List<Integer> absentIds;
  private final RecoveryStatus source;

  /**
   * Throws if the nodes have no log, logs of unrelated clusters, or a retired log that is more
   * current than every other.
   */
  RecoveryPlanner(
      List<RecoveryStatus> nodes, Map<Integer, LogHistory> historiesById, List<Integer> absentIds) {
    this.nodes = nodes;
    this.historiesById = historiesById;
    this.absentIds = absentIds;
    List<RecoveryStatus> candidates =
        nodes.stream().filter(node -> hasLog(node) && !isContinuedByAnother(node)).toList();
    if (candidates.stream().map(RecoveryStatus::getLogClusterId).distinct().count() > 1) {
      throw Failures.fromCode(
          ErrorCode.CLUSTER_MISMATCH,
          "the nodes have logs of different clusters: %s; stop the nodes of the unwanted ones, and move their data directories away or pass them as absent"
              .formatted(
                  candidates.stream()
                      .map(node -> "node " + node.nodeId() + " of " + node.getLogClusterId())
                      .collect(Collectors.joining(", "))));
    }
    requireNoMoreCurrentRetiredLog(candidates);
    source = candidates.stream().max(LOG_ORDER).orElseThrow(RecoveryPlanner::createNoLogFailure);
  }

  RecoveryStatus getSource() {
    return source;
  }

  /** Returns the cluster of the source's log, and those from which it was recovered. */
  List<UUID> listPredecessorIds() {
    return Stream.concat(source.predecessorIds().stream(), Stream.of(source.getLogClusterId()))
        .toList();
  }

  /**
   * Returns whether the nodes elect a leader as they are. A recovery would race with that election,
   * as would the repetition of one that has moved all nodes.
   */
  boolean canElectLeader() {
    return source.removedIds().containsAll(absentIds)
        && !source.isPending()
        && nodes.stream().allMatch(node -> node.clusterId().equals(source.clusterId()))
        && !hasMajority(RecoveryStatus::isDamaged);
  }

  /** Throws if the plan would discard commits that were saved in another history. */
  RecoveryPlan createPlan() {
    requireSavedCommitsInSource();
    requireNoNeedlessPromotion();
    long term = findMaximum(nodes, node -> node.topology().term()) + 2;
    List<RecoveryStatus> keptNodes = nodes.stream().filter(this::hasPrefixOfSource).toList();
    return new RecoveryPlan(
        createClusterId(term),
        source.getLogClusterId(),
        source.nodeId(),
        absentIds,
        nodes.stream()
            .filter(node -> !hasPrefixOfSource(node))
            .map(RecoveryStatus::nodeId)
            .toList(),
        term,
        findMaximum(keptNodes, RecoveryStatus::committedRevision),
        source.log().revision(),
        hasIntactMajority());
  }

  private boolean hasIntactMajority() {
    return hasMajority(
        node -> node.isIntact() && node.getLogClusterId().equals(source.getLogClusterId()));
  }

  /** The source becomes a voter, which only a saved commit justifies for a replica. */
  private void requireNoNeedlessPromotion() {
    List<RecoveryStatus> others =
        nodes.stream().filter(node -> !source.topology().isReplica(node.nodeId())).toList();
    if (source.topology().isReplica(source.nodeId())
        && hasIntactMajority()
        && findMaximum(nodes, RecoveryStatus::committedRevision)
            <= findMaximum(others, node -> node.log().revision())) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED,
          "replica %d has the most current log and would become a voter, but the voters have every saved commit; stop it, pass it as absent too, and afterward add it under a new id"
              .formatted(source.nodeId()));
    }
  }

  /** One slow clock cannot select a revision that was used, because the latest one counts. */
  RecoverRequest createRequest(RecoveryPlan plan, RecoveryStatus node, long aboveRevision) {
    return new RecoverRequest(
        plan,
        listPredecessorIds(),
        Math.max(aboveRevision, findMaximum(nodes, other -> other.log().revision())),
        findMaximum(nodes, RecoveryStatus::timeMillis),
        node.instanceId(),
        node.log());
  }

  /**
   * Concurrent runs derive the same id, so they do the same work. No id repeats for another
   * history, because the source has a new {@code instanceId} once it has founded a cluster.
   */
  private UUID createClusterId(long term) {
    ByteWriter writer =
        new ByteWriter()
            .writeUuid(source.clusterId())
            .writeLong(source.instanceId())
            .writeLong(term)
            .writeList(absentIds, (id, output) -> output.writeInt(id));
    source.log().writeTo(writer);
    UUID hash = UUID.nameUUIDFromBytes(writer.toByteArray());
    return new UUID(
        (hash.getMostSignificantBits() & ~0xF000L) | (Topology.RESTORED_ID_VERSION << 12),
        hash.getLeastSignificantBits());
  }

  /** A node retires its log before it has copied the source's, which can be lost meanwhile. */
  private void requireNoMoreCurrentRetiredLog(List<RecoveryStatus> candidates) {
    List<String> clauses = new ArrayList<>();
    for (RecoveryStatus node : nodes) {
      for (RetiredLog retired : getHistory(node).retiredLogs()) {
        if (candidates.stream().allMatch(other -> retired.isMoreCurrentThan(other.log()))) {
          clauses.add("node %d in %s".formatted(node.nodeId(), retired.directory()));
        }
      }
    }
    if (!clauses.isEmpty()) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED,
          "an earlier recovery retired logs that are more current than all others: %s; start each of these nodes with that path as its data directory, and repeat the command"
              .formatted(String.join(", ", clauses)));
    }
  }

  /**
   * Within one history, the most current log has every saved commit. A clone of the cluster can
   * have held more elections, and no disk shows which of two histories is the original.
   */
  private void requireSavedCommitsInSource() {
    Predicate<RecoveryStatus> hasOtherCommit =
        node -> isMissingInSource(node, node.log().revision());
    if (hasMajority(hasOtherCommit)
        || nodes.stream()
            .anyMatch(
                node -> isMissingInSource(node, node.committedRevision()) && !isFarBehind(node))) {
      List<RecoveryStatus> others = nodes.stream().filter(hasOtherCommit).toList();
      List<Integer> otherIds = others.stream().map(RecoveryStatus::nodeId).toList();
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          others.stream().allMatch(this::isFarBehind)
              ? "node %d has the most current log, and nodes %s are most voters but over %d leaders behind it, so nothing shows whether it has their commits; if their disks are old copies, stop them, and move their data directories away"
                  .formatted(source.nodeId(), otherIds, ClusterHistory.MAX_EPOCH_COUNT)
              : "node %d has the most current log, but lacks saved commits of nodes %s, so their disks are from different copies of the cluster; stop the nodes of the wrong copy, and move their data directories away or pass them as absent"
                  .formatted(source.nodeId(), otherIds));
    }
  }

  /**
   * Returns whether all that {@code node} knows to be saved precedes the epochs that the source
   * remembers, as after a long absence. That contradicts nothing, and the node keeps its files.
   */
  private boolean isFarBehind(RecoveryStatus node) {
    ClusterHistory history = getHistory(node).history();
    ClusterHistory sourceHistory = getHistory(source).history();
    List<SkippedRange> ranges = sourceHistory.skippedRanges();
    return sourceHistory.droppedEpochCount() > 0
        && node.committedRevision() <= sourceHistory.epochs().getFirst().afterRevision()
        && Collections.indexOfSubList(ranges, history.skippedRanges()) == 0
        && !SkippedRange.isLost(node.committedRevision(), ranges)
        && history.epochs().stream()
                .filter(epoch -> epoch.afterRevision() < node.committedRevision())
                .count()
            <= sourceHistory.droppedEpochCount() - history.droppedEpochCount();
  }

  /** Returns whether the source lacks the commit that {@code node} has at {@code revision}. */
  private boolean isMissingInSource(RecoveryStatus node, long revision) {
    long commonRevision =
        findLastCommonRevision(getHistory(node).history(), getHistory(source).history());
    return hasLog(node)
        && node.getLogClusterId().equals(source.getLogClusterId())
        && revision > Math.min(commonRevision, source.log().revision());
  }

  /** A {@code vouch} of 0.5.0 started no epoch, so only its skipped range shows it. */
  private static long findLastCommonRevision(ClusterHistory first, ClusterHistory second) {
    return Stream.concat(first.skippedRanges().stream(), second.skippedRanges().stream())
        .filter(
            range ->
                !first.skippedRanges().contains(range) || !second.skippedRanges().contains(range))
        .mapToLong(SkippedRange::afterRevision)
        .reduce(first.findLastCommonRevision(second), Math::min);
  }

  private LogHistory getHistory(RecoveryStatus node) {
    return requireNonNull(historiesById.get(node.nodeId()));
  }

  /**
   * Two logs of one cluster that end in the same term are prefixes of that term's leader's. A copy
   * of the cluster can have repeated the term, but not its incarnations.
   */
  private boolean hasPrefixOfSource(RecoveryStatus node) {
    return !hasLog(node)
        || (node.getLogClusterId().equals(source.getLogClusterId())
            && node.log().term() == source.log().term()
            && node.incarnationsHash() == source.incarnationsHash());
  }

  /** Returns whether an interrupted recovery has already continued the log of {@code node}. */
  private boolean isContinuedByAnother(RecoveryStatus node) {
    return node.isPending()
        && nodes.stream()
            .anyMatch(
                other ->
                    !other.isPending()
                        && other.plan() != null
                        && other.plan().previousClusterId().equals(node.getLogClusterId()));
  }

  private boolean hasMajority(Predicate<RecoveryStatus> predicate) {
    List<Integer> voterIds =
        source.topology().members().stream().filter(Member::voter).map(Member::id).toList();
    return 2
            * nodes.stream().filter(predicate.and(node -> voterIds.contains(node.nodeId()))).count()
        > voterIds.size();
  }

  private static boolean hasLog(RecoveryStatus node) {
    return node.log().index() > 0;
  }

  private static long findMaximum(
      List<RecoveryStatus> nodes, ToLongFunction<RecoveryStatus> function) {
    return nodes.stream().mapToLong(function).max().orElseThrow();
  }

  private static RevmirrorException createNoLogFailure() {
    return Failures.fromCode(
        ErrorCode.PRECONDITION_FAILED,
        "no node that answered has a log; if the cluster has replicas, start them and pass their endpoints too, and otherwise restore a backup");
  }
}
