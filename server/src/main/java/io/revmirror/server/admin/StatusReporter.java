package io.revmirror.server.admin;

import io.revmirror.engine.EngineView;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.FollowerProgress;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
import io.revmirror.protocol.admin.UpgradeState;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.security.CertificateStatus;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.index.IndexStatuses;
import io.revmirror.server.log.LogIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Describes a node to operators, including what it waits for. Confined to the core loop, except for
 * {@link #recordIdentity}.
 */
final class StatusReporter {
  private static final String DAMAGED_MAJORITY_ADVICE =
      "If most voters were moved, keep the originals stopped and run `revmirror recover`. If they have lost their disks, restore a backup, or accept a loss of commits with `revmirror recover`";

  private static final int MAX_SEEN_NAME_COUNT = 10_000;

  private static final int MIN_REPORTED_ENTRY_COUNT = 1000;

  private final Set<String> seenNames = ConcurrentHashMap.newKeySet();
  private final RaftDriver driver;
  private final Supplier<List<MirrorStatus>> mirrorSupplier;

  StatusReporter(RaftDriver driver, Supplier<List<MirrorStatus>> mirrorSupplier) {
    this.driver = driver;
    this.mirrorSupplier = mirrorSupplier;
  }

  static String describeDivergence(List<Integer> divergentNodeIds) {
    return "the digest differs from that of nodes " + divergentNodeIds;
  }

  void recordIdentity(String name) {
    if (!seenNames.contains(name) && seenNames.size() < MAX_SEEN_NAME_COUNT) {
      seenNames.add(name);
    }
  }

  /** The node is not ready unless {@code diskProblem} is empty. */
  NodeStatus createStatus(CommitLatency commitLatency, String diskProblem) {
    return driver
        .getHandle()
        .getEngine()
        .readView(view -> createStatus(commitLatency, diskProblem, view));
  }

  private NodeStatus createStatus(
      CommitLatency commitLatency, String diskProblem, EngineView view) {
    RaftStatus raft = driver.getRaft().getStatus();
    ReplicaStatus replica = createReplicaStatus(view);
    boolean isReady = driver.getHandle().getReadBarrier().isCurrent();
    List<String> details = new ArrayList<>();
    if (!replica.divergentNodeIds().isEmpty()) {
      details.add(describeDivergence(replica.divergentNodeIds()));
    }
    if (!isReady) {
      details.add(describeWait(raft));
      details.addAll(driver.listDialFailures());
      String downloadFailure = driver.getStorage().getDownloadFailure();
      if (!downloadFailure.isEmpty()) {
        details.add("cannot store a snapshot: " + downloadFailure);
      }
    }
    if (!diskProblem.isEmpty()) {
      details.add(diskProblem);
    }
    QuotaStatus quota = driver.getQuotaMonitor().createStatus();
    String refusalCause =
        driver.getLeadership().hasPipeline()
            ? driver.getQuotaMonitor().getRestriction().cause()
            : "";
    addResourceWarnings(quota, refusalCause, details);
    details.addAll(driver.getLeadership().describeStalledJobs());
    Optional<CertificateStatus> certificate =
        driver.getContext().environment().getCertificateStatus();
    certificate
        .map(CertificateStatus::warning)
        .filter(warning -> !warning.isEmpty())
        .ifPresent(details::add);
    // Hot entries and index failures quote rows; see StoreService.findRowRefusal.
    boolean mayQuoteRows = isReady || certificate.isEmpty();
    return new NodeStatus(
        driver.getContext().clusterId(),
        driver.getContext().getNodeId(),
        NodeRole.valueOf(raft.role().name()),
        isReady && diskProblem.isEmpty(),
        String.join("; ", details),
        driver.getHandle().getTopology(),
        replica,
        commitLatency,
        raft.followers().stream()
            .map(
                follower ->
                    new FollowerProgress(
                        follower.id(),
                        raft.lastIndex() - follower.matchIndex(),
                        follower.verified(),
                        follower.active()))
            .toList(),
        mirrorSupplier.get(),
        view.getCatalog().definitions().stream()
            .map(index -> IndexStatuses.createStatus(view, index))
            .map(index -> mayQuoteRows ? index : index.withoutFailure())
            .toList(),
        mayQuoteRows && driver.getLeadership().hasPipeline()
            ? driver.getLeadership().requirePipeline().getHotEntries()
            : List.of(),
        createLogStatus(view.getRevision()),
        driver.getHandle().isClusterUpgraded() ? UpgradeState.COMPLETE : UpgradeState.PENDING,
        quota,
        !refusalCause.isEmpty(),
        driver.getStorage().getCheckpointFailureCount(),
        certificate.map(status -> status.expiry().toEpochMilli()).orElse(0L),
        driver.getHandle().getRevokedNames(),
        List.copyOf(seenNames),
        driver.getContext().environment().currentTimeMillis(),
        describeActivity(raft));
  }

  private String describeActivity(RaftStatus raft) {
    long unappliedCount = raft.lastIndex() - driver.getReplica().getAppliedIndex();
    String storageActivity = driver.getStorage().describeActivity();
    return storageActivity.isEmpty() && unappliedCount >= MIN_REPORTED_ENTRY_COUNT
        ? "applying its log, " + unappliedCount + " entries remain"
        : storageActivity;
  }

  private void addResourceWarnings(QuotaStatus quota, String refusalCause, List<String> details) {
    if (!refusalCause.isEmpty()) {
      details.add("refuses growing writes: " + refusalCause);
    }
    if (quota.diskSpaceLow()) {
      details.add("its file system has too little free space");
    }
    int failureCount = driver.getStorage().getCheckpointFailureCount();
    if (failureCount > 0) {
      details.add("its last " + failureCount + " checkpoints failed; its output has the cause");
    }
  }

  /** The log has no batch right after a checkpoint was installed or restored. */
  private LogStatus createLogStatus(long appliedRevision) {
    LogIndex log = driver.getStorage().getLogIndex();
    LogPosition last = log.getLastPosition();
    return new LogStatus(
        last.term(), last.index(), Math.max(appliedRevision, log.getLastRevision()));
  }

  private ReplicaStatus createReplicaStatus(EngineView view) {
    return new ReplicaStatus(
        view.getRevision(),
        driver.getStorage().getFeed().getOldestRevision(),
        driver.getReplica().getAppliedIndex(),
        view.getRowCount(),
        view.getDataBytes(),
        driver.getHandle().getEngine().getMemoryUsage().reservedBytes(),
        driver.getStorage().getDiskBytes(),
        driver.getStorage().getSnapshotService().getServedBytes(),
        driver.getReplica().getDigestMonitor().getDivergentNodeIds());
  }

  private String describeWait(RaftStatus raft) {
    int nodeId = driver.getContext().getNodeId();
    Membership membership = raft.membership();
    if (membership.removedIds().contains(nodeId) || membership.leavingId() == nodeId) {
      return "removed from the cluster";
    }
    if (raft.leaderId() == nodeId) {
      return "elected, and waiting for a majority to confirm its log";
    }
    if (raft.leaderId() != 0) {
      return "catching up with leader " + raft.leaderId();
    }
    if (membership.findMember(nodeId) == null) {
      return "has no log and waits for a leader; a new node must be added with `revmirror member add`. "
          + DAMAGED_MAJORITY_ADVICE;
    }
    if (membership.isReplica(nodeId)) {
      return "reaches no leader, or this replica was removed";
    }
    String absentIds =
        raft.unreachableIds().stream().map(String::valueOf).collect(Collectors.joining(","));
    if (raft.diskState() == DiskState.VERIFIED) {
      return "no leader, or this node was removed: an election needs a majority of verified voters"
          + (absentIds.isEmpty() ? "" : "; unreachable nodes: " + absentIds)
          + (raft.unreachableIds().stream().allMatch(membership::isVoter)
              ? ""
              : ". Except for one learner, each of them counts as a voter, which it may have become");
    }
    if (!absentIds.isEmpty()) {
      return "cannot prove that its disk is current, so an election needs every member; unreachable nodes: "
          + absentIds
          + ". Start them. If they are permanently lost and the other disks are current, run `revmirror recover --absent "
          + absentIds
          + "`";
    }
    return raft.diskState() == DiskState.DAMAGED
        ? "its disk was empty, damaged or copied. " + DAMAGED_MAJORITY_ADVICE
        : "cannot prove that its disk is current, and waits for an election among all members";
  }
}
