package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.RefusedException;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.quota.QuotaMonitor;
import io.revmirror.server.storage.NodeStorage;
import io.revmirror.server.trace.NodeTimeline;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds events to the consensus core and executes its output. Confined to the core loop; other
 * threads use its {@link RaftHandle}.
 *
 * <p>Each event schedules at most one drain, which runs after the loop has read all ready sockets,
 * so batches grow with the load and need no timer. The order within a drain matters: the commit
 * pipeline of a lost term is closed before any entry is applied, and reads complete only after the
 * applied entries are published.
 */
public final class RaftDriver {
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);
  private static final long RESIGNATION_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftDriver.class);

  private final NodeContext context;
  private final NodeStorage storage;
  private final RaftNode raft;
  private final Replica replica;
  private final Leadership leadership;
  private final ReadBarrier readBarrier;
  private final SnapshotInstaller installer;
  private final PeerLinks peers;
  private final PiggybackQueue outbox;
  private final NodeTimeline timeline;
  private final QuotaMonitor quotaMonitor;
  private final RaftHandle handle;
  private final Runnable topologyListener;

  private boolean isDrainScheduled;
  private Membership publishedMembership = Membership.EMPTY;

  public RaftDriver(NodeContext context, NodeStorage.Opened opened, Runnable topologyListener) {
    this.context = context;
    this.topologyListener = topologyListener;
    storage = opened.storage();
    timeline = new NodeTimeline(context.environment());
    raft =
        new RaftNode(
            context.config().raft(),
            opened.raftState(),
            context.environment().getRandom(),
            context.getNanoTime(),
            storage.getDirectory().getRecovery().getMinLogTerm());
    raft.setCommitHint(storage.getCommitHint().getPosition());
    replica = new Replica(context, raft, storage, opened.checkpoint(), this::scheduleDrain);
    leadership = new Leadership(context, raft, replica, storage.getFeed(), this::scheduleDrain);
    readBarrier = new ReadBarrier(context, raft, this::scheduleDrain);
    installer =
        new SnapshotInstaller(
            context,
            raft,
            replica,
            leadership,
            storage,
            this::publishRevocations,
            this::scheduleDrain);
    quotaMonitor =
        new QuotaMonitor(
            context.getNodeId(),
            context.config().quotaSource(),
            storage,
            () -> replica.getState().getEngine(),
            context.coreLoop());
    peers =
        new PeerLinks(
            context,
            raft,
            replica.getDigestMonitor(),
            quotaMonitor,
            storage.getSnapshotService().getBudget(),
            this::scheduleDrain);
    outbox = new PiggybackQueue(context.coreLoop(), context::getNanoTime, peers::sendMessages);
    handle = new RaftHandle(this, readBarrier, peers);
  }

  public void start(StorageEvents storageEvents) {
    storageEvents.attachDriver(this);
    quotaMonitor.start();
    publishState();
    tick();
  }

  /**
   * Arranges for the output of the core to be executed. Call it after changing {@link #getRaft}.
   */
  public void scheduleDrain() {
    context.coreLoop().checkThread();
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      context.coreLoop().execute(this::drainOutput);
    }
  }

  /** Runs {@code onResigned} once another node leads, or at once if no transfer is possible. */
  public void resignLeadership(Runnable onResigned) {
    context.coreLoop().checkThread();
    try {
      raft.transferLeadership(0);
    } catch (RefusedException _) {
      onResigned.run();
      return;
    }
    scheduleDrain();
    waitForSuccessor(context.getNanoTime() + RESIGNATION_TIMEOUT_NANOS, onResigned);
  }

  /** Answers the commits that are in progress. */
  public void close() {
    context.coreLoop().checkThread();
    leadership.close();
    replica.close();
    peers.close();
  }

  /**
   * Returns the members in the configuration of {@code nodeId}, or null if it has never connected.
   */
  public @Nullable List<Integer> findConfiguredIds(int nodeId) {
    context.coreLoop().checkThread();
    return peers.findConfiguredIds(nodeId);
  }

  /**
   * Returns whether two peers report a link that carries a pre-vote before it times out. A link
   * between connected peers is assumed to work if neither can report to this node.
   */
  public boolean hasPeerLink(int nodeId, int peerId) {
    context.coreLoop().checkThread();
    return peers.hasLink(nodeId, peerId);
  }

  /** {@code listener} receives the endpoint of each peer that belongs to another cluster. */
  public void setForeignPeerListener(Consumer<Endpoint> listener) {
    peers.setForeignPeerListener(listener);
  }

  public boolean isPeerConnected(int nodeId) {
    context.coreLoop().checkThread();
    return peers.isConnected(nodeId);
  }

  /** See {@link PeerLinks#listPeersWithLog}. */
  public List<Member> listPeersWithLog() {
    context.coreLoop().checkThread();
    return peers.listPeersWithLog();
  }

  public NodeContext getContext() {
    return context;
  }

  public RaftNode getRaft() {
    context.coreLoop().checkThread();
    return raft;
  }

  public NodeStorage getStorage() {
    context.coreLoop().checkThread();
    return storage;
  }

  public Replica getReplica() {
    context.coreLoop().checkThread();
    return replica;
  }

  public Leadership getLeadership() {
    context.coreLoop().checkThread();
    return leadership;
  }

  public NodeTimeline getTimeline() {
    context.coreLoop().checkThread();
    return timeline;
  }

  public QuotaMonitor getQuotaMonitor() {
    context.coreLoop().checkThread();
    return quotaMonitor;
  }

  public RaftHandle getHandle() {
    return handle;
  }

  public List<String> listDialFailures() {
    return peers.listDialFailures();
  }

  private void tick() {
    context.coreLoop().schedule(TICK_NANOS, this::tick);
    // Before the core's clock advances, which ages even a new write by a whole tick.
    peers.tick();
    raft.tick(context.getNanoTime());
    replica.tick();
    quotaMonitor.updateRestriction(raft.getMembership(), peers::isConnected);
    leadership.tick(peers::findMajorityTimeMillis);
    leadership.proposeCheckpointIfDue(quotaMonitor.estimateOversizedLogBytes());
    storage.getSnapshotService().setLogRate(leadership.getLogBytesPerSecond());
    readBarrier.tick();
    timeline.tick();
    scheduleDrain();
  }

  private void drainOutput() {
    isDrainScheduled = false;
    raft.setDeliveryPaused(replica.isBacklogged());
    if (raft.hasDivergentHistory()) {
      throw new DigestMismatchException(
          "the log of node %d belongs to another history than the leader's, such as that of a copy of the cluster; restart it with an empty data directory"
              .formatted(context.getNodeId()));
    }
    RaftOutput output = raft.drainOutput();
    if (output.write() != null) {
      timeline.recordAppend(output.write().entries());
      storage.write(output.write());
    }
    timeline.recordSync(raft.getDurableIndex());
    outbox.sendMessages(output.messages(), raft.isLeader());
    output.logReads().forEach(this::readLog);

    leadership.closePipelineIfDeposed();
    publishRevocations();
    replica.applyEntries(output.committedEntries(), this::onCommitted, this::onApplied);
    leadership.updatePipeline(quotaMonitor.getRestriction());
    // Until the skip after a vouch of 0.5.0 is published, a read could not tell that a revision is
    // lost.
    boolean isSkipPending =
        replica.getState().getEngine().getRevision() < raft.getMembership().minRevision();
    readBarrier.completeReads(output.readIndex(), isSkipPending ? -1 : replica.getPublishedIndex());
    if (readBarrier.hasConfirmedReads()) {
      replica.requestPublication();
    }
    publishState();

    if (output.requiredSnapshotIndex() > 0) {
      installer.requireSnapshot(output.requiredSnapshotIndex(), peers.listSnapshotSources());
    }
    if (raft.hasCommittedEntries()) {
      scheduleDrain();
    }
  }

  private void onCommitted(ChangeBatch batch) {
    timeline.recordApply(replica.getAppliedIndex(), batch.getRevision());
  }

  private void onApplied(ChangeBatch batch) {
    outbox.recordAppliedBatch(batch.getCommitCount());
    leadership.onApplied(batch);
  }

  private void readLog(LogRead read) {
    DiskTasks.handleResult(
        storage.readLog(read),
        context.coreLoop(),
        entries -> {
          raft.onLogRead(read, entries);
          scheduleDrain();
        },
        context.coreLoop()::stopNode);
  }

  /** Must precede the exposure of any commit that follows a revocation, to reads or streams. */
  private void publishRevocations() {
    if (!raft.getMembership().revokedNames().equals(publishedMembership.revokedNames())) {
      publishState();
    }
  }

  private void publishState() {
    if (raft.isVerified() != handle.isVerified()) {
      handle.setVerified(raft.isVerified());
      LOGGER.info(
          "Node {} is {}",
          context.getNodeId(),
          raft.isVerified()
              ? "verified: its disk is current"
              : "recovering until a leader admits it");
    }
    int leaderId = raft.isLeader() && !leadership.hasPipeline() ? 0 : raft.getLeaderId();
    Topology topology = handle.getTopology();
    if (topology.term() == raft.getTerm()
        && topology.leaderId() == leaderId
        && publishedMembership.equals(raft.getMembership())
        && !peers.hasEndpointChanged()) {
      return;
    }
    publishedMembership = raft.getMembership();
    List<Member> members =
        publishedMembership.members().stream()
            .map(
                member ->
                    new Member(
                        member.id(),
                        context
                            .config()
                            .members()
                            .getOrDefault(member.id(), Endpoint.parse(member.address())),
                        switch (member.kind()) {
                          case VOTER -> Member.Kind.VOTER;
                          case LEARNER -> Member.Kind.LEARNER;
                          case PENDING_REPLICA, REPLICA -> Member.Kind.REPLICA;
                        }))
            .toList();
    peers.updateMembers(members, publishedMembership.removedIds());
    handle.setTopology(
        new Topology(
            raft.getTerm(), leaderId, members.stream().map(peers::resolveEndpoint).toList()),
        publishedMembership);
    LOGGER.info(
        "Node {}: term {}, leader {}, members {}",
        context.getNodeId(),
        raft.getTerm(),
        leaderId == 0 ? "none" : leaderId,
        members.stream()
            .map(
                member ->
                    member.id()
                        + (member.voter() ? "" : member.isReplica() ? " (replica)" : " (learner)"))
            .toList());
    storage.getSnapshotService().setLeader(raft.isLeader());
    topologyListener.run();
  }

  private void waitForSuccessor(long deadlineNanos, Runnable onResigned) {
    boolean hasSuccessor = !raft.isLeader() && raft.getLeaderId() != 0;
    boolean hasQuorum =
        raft.getMembership().hasMajority(id -> id == context.getNodeId() || peers.isConnected(id));
    if (hasSuccessor || !hasQuorum || context.getNanoTime() - deadlineNanos >= 0) {
      onResigned.run();
    } else {
      context.coreLoop().schedule(TICK_NANOS, () -> waitForSuccessor(deadlineNanos, onResigned));
    }
  }
}
