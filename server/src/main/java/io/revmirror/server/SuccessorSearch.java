package io.revmirror.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.RecoveryStatus;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnectionCache;
import io.revmirror.raft.RaftNode;
import io.revmirror.server.consensus.LoggedHistory;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.disk.RecoveryRecord;
import io.revmirror.server.storage.NodeStorage;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's part in a cluster that was recovered without it. Confined to the core loop.
 *
 * <p>It asks each peer that belongs to another cluster for that cluster's predecessors. A node
 * without a log, such as a replacement with an outdated {@code cluster-id}, joins the successor. A
 * node that the successor has removed stops for good, so that it cannot revive its cluster with
 * other absent nodes.
 *
 * <p>A cluster can be recovered twice. The later recovery then replaces the earlier one's cluster
 * too, and has higher revisions, because each starts at the time in microseconds.
 *
 * <p>The successor must have a leader. Otherwise the peer may be a stray node of a recovered copy.
 */
final class SuccessorSearch {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final Logger LOGGER = LoggerFactory.getLogger(SuccessorSearch.class);

  private final RaftDriver driver;
  private final NodeContext context;
  private final Runnable restarter;
  private final Set<Endpoint> recentEndpoints = new HashSet<>();
  private boolean hasSuccessor;

  /** Read once: later entries come from a leader, so the node applies them. */
  private @Nullable CompletableFuture<ClusterHistory> loggedHistory;

  SuccessorSearch(RaftDriver driver, Runnable restarter) {
    this.driver = driver;
    this.restarter = restarter;
    context = driver.getContext();
  }

  void queryForeignPeer(Endpoint endpoint) {
    if (!recentEndpoints.add(endpoint)) {
      return;
    }
    RpcConnectionCache connection =
        new RpcConnectionCache(
            context.environment().getNetwork(),
            context.coreLoop().getUnguardedLoop(),
            Hello.forClient(null, "node-" + context.getNodeId()),
            TIMEOUT_NANOS);
    DiskTasks.handleResult(
        connection
            .call(endpoint, new RecoveryStatusRequest(), TIMEOUT_NANOS)
            .whenComplete((_, _) -> connection.close()),
        context.coreLoop(),
        reply -> {
          scheduleRetry(endpoint);
          if (reply instanceof RecoveryStatus status && status.topology().leaderId() != 0) {
            if (status.predecessorIds().contains(context.clusterId())) {
              leaveCluster(status);
            } else if (status.removedIds().contains(context.getNodeId())) {
              leaveIfLaterSibling(status);
            }
          }
        },
        _ -> scheduleRetry(endpoint));
  }

  private void leaveIfLaterSibling(RecoveryStatus peer) {
    if (peer.predecessorIds().isEmpty() || !hasHigherRevision(peer)) {
      return;
    }
    if (loggedHistory == null || loggedHistory.isCompletedExceptionally()) {
      loggedHistory = LoggedHistory.readHistory(driver);
    }
    DiskTasks.handleResult(
        loggedHistory,
        context.coreLoop(),
        history -> {
          // The recovery record is no source: it names a predecessor before the log has the skip.
          List<UUID> predecessorIds =
              Stream.of(
                      history.predecessorIds(),
                      driver.getReplica().getState().getHistory().predecessorIds())
                  .flatMap(List::stream)
                  .toList();
          if (hasHigherRevision(peer)
              && !predecessorIds.contains(peer.clusterId())
              && !Collections.disjoint(predecessorIds, peer.predecessorIds())) {
            leaveCluster(peer);
          }
        },
        exception -> LOGGER.debug("Could not read the log: {}", exception.toString()));
  }

  /** Returns false while the log lacks the founding entries, which skip to this cluster's range. */
  private boolean hasHigherRevision(RecoveryStatus peer) {
    NodeStorage storage = driver.getStorage();
    long lastRevision =
        Math.max(storage.getFeed().getRevision(), storage.getLogIndex().getLastRevision());
    long minLogTerm = storage.getDirectory().getRecovery().getMinLogTerm();
    return driver.getRaft().getLastPosition().term() >= minLogTerm
        && peer.committedRevision() > lastRevision;
  }

  private void scheduleRetry(Endpoint endpoint) {
    context.coreLoop().schedule(RETRY_DELAY_NANOS, () -> recentEndpoints.remove(endpoint));
  }

  private void leaveCluster(RecoveryStatus successor) {
    RaftNode raft = driver.getRaft();
    NodeStorage storage = driver.getStorage();
    boolean isEmpty =
        raft.getLastPosition().index() == 0
            && !storage.mayHaveCheckpointAfter(0)
            && !raft.hasActiveLeader()
            && successor.predecessorIds().contains(context.clusterId());
    if (hasSuccessor || !(isEmpty || successor.removedIds().contains(context.getNodeId()))) {
      return;
    }
    hasSuccessor = true;
    raft.setSuspended(true);
    if (isEmpty) {
      LOGGER.info(
          "Node {} joins cluster {}, which was recovered from {}",
          context.getNodeId(),
          successor.clusterId(),
          context.clusterId());
      DiskTasks.handleResult(
          storage.saveRecovery(
              successor.clusterId(), RecoveryRecord.ofPredecessors(successor.predecessorIds())),
          context.coreLoop(),
          _ -> restarter.run(),
          context.coreLoop()::stopNode);
    } else {
      DiskTasks.handleResult(
          storage.submitTask(() -> storage.getDirectory().markReplaced(successor.clusterId())),
          context.coreLoop(),
          cause -> context.coreLoop().stopNode(new IOException(cause)),
          context.coreLoop()::stopNode);
    }
  }
}
