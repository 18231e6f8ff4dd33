package io.revmirror.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.LogHistory;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.LoggedHistory;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.disk.RecoveryRecord;
import io.revmirror.server.storage.NodeStorage;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in a recovery. Confined to the core loop.
 *
 * <p>A node leaves its cluster only with the log that the plan was made for, and acknowledges
 * nothing afterward. The successor's first election needs every remaining node. So the successor
 * starts only if none of them has saved a commit that the plan does not know.
 */
final class RecoveryService {
  /** Lets the reply leave before the restart closes its connection. */
  private static final long RESTART_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** Four times the longest interval between the dials of a peer that finds the port closed. */
  private static final long PEER_DISCOVERY_NANOS = MILLISECONDS.toNanos(1000);

  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);

  private final RaftDriver driver;
  private final NodeContext context;
  private final RaftNode raft;
  private final NodeStorage storage;
  private final Runnable restarter;
  private final long startNanos;
  private long instanceId;
  private boolean isLeaving;

  RecoveryService(RaftDriver driver, Runnable restarter) {
    this.driver = driver;
    this.restarter = restarter;
    context = driver.getContext();
    raft = driver.getRaft();
    storage = driver.getStorage();
    startNanos = context.getNanoTime();
  }

  Message reportStatus() {
    if (isLeaving) {
      return createLeavingFailure();
    }
    RecoveryStatus status = createStatus();
    boolean isFounding = status.plan() != null && status.log().term() <= status.plan().term();
    return isFounding
            || raft.hasActiveLeader()
            || context.getNanoTime() - startNanos >= PEER_DISCOVERY_NANOS
        ? status
        : createRetryableFailure("has just started, and waits for its peers to connect");
  }

  CompletableFuture<LogHistory> readLogHistory() {
    return LoggedHistory.readHistory(driver)
        .thenCompose(
            history ->
                storage
                    .submitTask(storage.getDirectory()::listRetiredLogs)
                    .thenApply(retiredLogs -> new LogHistory(history, retiredLogs)));
  }

  void recoverNode(RecoverRequest request, Consumer<Message> receiver) {
    RecoveryPlan plan = request.plan();
    if (plan.clusterId().equals(context.clusterId())) {
      receiver.accept(new Success());
      return;
    }
    RecoveryStatus status = createStatus();
    Failure refusal = findRefusal(request, status);
    if (refusal != null) {
      receiver.accept(refusal);
      return;
    }
    isLeaving = true;
    raft.setSuspended(true);
    LOGGER.warn("Node {} leaves cluster {} by {}", context.getNodeId(), context.clusterId(), plan);
    CompletableFuture<List<LogEntry>> entries =
        plan.sourceId() == context.getNodeId()
            ? FoundingEntries.createEntries(driver, request)
            : CompletableFuture.completedFuture(List.of());
    DiskTasks.handleResult(
        entries
            .thenApplyAsync(founding -> createRecord(request, status, founding), context.coreLoop())
            .thenCompose(record -> storage.saveRecovery(plan.clusterId(), record)),
        context.coreLoop(),
        _ -> replyAndRestart(new Success(), receiver),
        exception -> {
          // The record may be durable nevertheless, which only another start can tell.
          LOGGER.error("Node {} could not save the recovery", context.getNodeId(), exception);
          replyAndRestart(FailureReplies.fromException(exception), receiver);
        });
  }

  private void replyAndRestart(Message reply, Consumer<Message> receiver) {
    receiver.accept(reply);
    context.coreLoop().schedule(RESTART_DELAY_NANOS, restarter);
  }

  private RecoveryStatus createStatus() {
    while (instanceId == 0) {
      instanceId = context.environment().getRandom().nextLong();
    }
    RecoveryRecord record = storage.getDirectory().getRecovery();
    LogPosition position = raft.getLastPosition();
    long appliedRevision = storage.getFeed().getRevision();
    boolean isDamaged = raft.getStatus().diskState() == DiskState.DAMAGED;
    return new RecoveryStatus(
        context.getNodeId(),
        instanceId,
        context.clusterId(),
        driver.getReplica().getState().getHistory().predecessorIds(),
        record.plan(),
        driver.getHandle().getTopology(),
        listKnownNodes(),
        raft.getMembership().removedIds(),
        List.copyOf(raft.getMembership().revokedNames()),
        new LogStatus(
            position.term(),
            position.index(),
            Math.max(appliedRevision, storage.getLogIndex().getLastRevision())),
        // Incarnations are random, so their sum is a hash.
        raft.getMembership().incarnationsById().values().stream().mapToLong(Long::longValue).sum(),
        Math.max(
            appliedRevision, storage.getCommitHint().getCommittedRevision(storage.getLogIndex())),
        isDamaged,
        !isDamaged && (position.term() >= record.getMinLogTerm() || record.wasIntact()),
        context.environment().currentTimeMillis());
  }

  /** A replica that was added while this node was stopped is known only by its connection. */
  private List<Member> listKnownNodes() {
    Map<Integer, Endpoint> configuredEndpoints = context.config().members();
    Topology topology = driver.getHandle().getTopology();
    return Stream.concat(
            configuredEndpoints.entrySet().stream()
                .map(entry -> new Member(entry.getKey(), entry.getValue(), false)),
            driver.listPeersWithLog().stream()
                .filter(peer -> !configuredEndpoints.containsKey(peer.id()))
                .filter(peer -> topology.findMember(peer.id()) == null))
        .toList();
  }

  private @Nullable Failure findRefusal(RecoverRequest request, RecoveryStatus status) {
    if (isLeaving) {
      return createLeavingFailure();
    }
    if (raft.hasActiveLeader()) {
      return createRetryableFailure("follows leader " + raft.getLeaderId());
    }
    List<Integer> connectedIds =
        request.plan().absentIds().stream().filter(driver::isPeerConnected).toList();
    if (!connectedIds.isEmpty()) {
      return createRetryableFailure("is connected to the absent nodes " + connectedIds);
    }
    boolean isUnchanged =
        request.instanceId() == status.instanceId()
            && request.log().equals(status.log())
            && raft.getTerm() < request.plan().term() - 1
            && raft.isFullyPersisted();
    return isUnchanged ? null : createRetryableFailure("has changed since the plan was made");
  }

  private RecoveryRecord createRecord(
      RecoverRequest request, RecoveryStatus status, List<LogEntry> foundingEntries) {
    RecoveryPlan plan = request.plan();
    LogPosition position = raft.getLastPosition();
    boolean retiresFiles =
        plan.sourceId() != context.getNodeId()
            && (plan.retiredIds().contains(context.getNodeId())
                || storage.mayHaveCheckpointAfter(position.index()));
    List<UUID> predecessorIds =
        Stream.of(
                request.predecessorIds(),
                storage.getDirectory().getRecovery().predecessorIds(),
                List.of(context.clusterId()))
            .flatMap(List::stream)
            .distinct()
            .toList();
    return new RecoveryRecord(
        predecessorIds,
        retiresFiles ? RecoveryRecord.Stage.RETIRE_FILES : RecoveryRecord.Stage.WRITE_LOG,
        plan,
        status.isIntact() && !retiresFiles,
        position,
        foundingEntries);
  }

  private Failure createLeavingFailure() {
    return createRetryableFailure("restarts in a recovered cluster");
  }

  private Failure createRetryableFailure(String cause) {
    return new Failure(ErrorCode.NOT_READY, "node " + context.getNodeId() + " " + cause);
  }
}
