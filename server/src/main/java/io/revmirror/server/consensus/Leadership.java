package io.revmirror.server.consensus;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.VouchedLog;
import io.revmirror.server.commit.CommitPipeline;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.schema.SchemaPreloader;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.stream.History;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.WriteRestriction;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns the {@link CommitPipeline} of the term that this node leads. Confined to the core loop.
 *
 * <p>The pipeline validates against its own uncommitted batches, which is sound only while they are
 * certain to be the next entries of the log. It therefore opens after every earlier entry has been
 * published, and closes before a proposal or an entry of any other term is handled.
 */
public final class Leadership {
  private final NodeContext context;
  private final RaftNode raft;
  private final Replica replica;
  private final History history;
  private final Runnable drainScheduler;
  private final Failure notLeader;
  private final WorkerPool evaluationWorker;
  private final TailRenumberer renumberer;
  private final SchemaPreloader schemaPreloader;
  private final CheckpointTrigger checkpointTrigger;
  private CompletableFuture<?> checkpointProposal = CompletableFuture.allOf();
  private @Nullable CommitPipeline pipeline;
  private long pipelineTerm;

  /** The last term in which this node started an epoch. */
  private long epochTerm;

  /** The last term in which this node proposed to skip revisions. */
  private long skipTerm;

  Leadership(
      NodeContext context,
      RaftNode raft,
      Replica replica,
      History history,
      Runnable drainScheduler) {
    this.context = context;
    this.raft = raft;
    this.replica = replica;
    this.history = history;
    this.drainScheduler = drainScheduler;
    evaluationWorker =
        context.environment().createWorkerPool("node-" + context.getNodeId() + "-evaluate", 1);
    schemaPreloader = new SchemaPreloader(evaluationWorker);
    checkpointTrigger =
        new CheckpointTrigger(
            context.config().commit().minCheckpointIntervalBytes(), context.getNanoTime());
    renumberer =
        new TailRenumberer(
            context,
            replica,
            evaluationWorker,
            this::canProposeAfter,
            this::proposeInEpoch,
            drainScheduler);
    notLeader =
        new Failure(ErrorCode.NOT_LEADER, "node " + context.getNodeId() + " is not the leader");
  }

  /** See {@link CommitPipeline#submit}. */
  public void submitRequest(
      Requester requester,
      Message request,
      @Nullable PreparedWrites prepared,
      ReplyReceiver receiver) {
    context.coreLoop().checkThread();
    if (pipeline == null) {
      receiver.accept(notLeader);
    } else {
      pipeline.submit(requester, request, prepared, receiver);
    }
  }

  public void recordProgress(long clientId, MirrorProgress progress) {
    if (pipeline != null) {
      pipeline.recordProgress(clientId, progress);
    }
  }

  /** Returns the pipeline, or throws a {@link CommitException} if this node does not lead. */
  public CommitPipeline requirePipeline() {
    context.coreLoop().checkThread();
    if (pipeline == null) {
      throw new CommitException(notLeader.code(), notLeader.message());
    }
    return pipeline;
  }

  public boolean hasPipeline() {
    return pipeline != null;
  }

  void closePipelineIfDeposed() {
    if (!raft.isLeader() || raft.getTerm() != pipelineTerm) {
      closePipeline();
    }
  }

  /** Returns a message for each of the leader's own jobs that cannot proceed. */
  public List<String> describeStalledJobs() {
    if (pipeline != null) {
      return pipeline.describeStalledJobs();
    }
    return raft.isLeader() && renumberer.isOutOfSpace()
        ? List.of("cannot renumber the rows of a recovery; free or add space on the nodes' disks")
        : List.of();
  }

  void updatePipeline(WriteRestriction restriction) {
    renumberer.setWriteRestriction(restriction);
    if (pipeline == null && raft.isLeaderReady()) {
      openPipelineIfPublished();
    }
    if (pipeline != null) {
      pipeline.setRevokedNames(raft.getMembership().revokedNames());
      pipeline.setClusterUpgraded(raft.getMembership().isUpgraded());
      pipeline.setWriteRestriction(restriction);
      pipeline.setPaused(!raft.isAcceptingProposals());
      pipeline.setQuorumLost(raft.isWriteQuorumLost());
    }
  }

  void onApplied(ChangeBatch batch) {
    if (pipeline != null) {
      pipeline.onApplied(batch);
    }
  }

  /** {@code majorityClock} is that of {@link CommitPipeline#expireRows}. */
  void tick(Supplier<OptionalLong> majorityClock) {
    schemaPreloader.preloadSchemas(replica.getState().getEngine());
    if (pipeline != null) {
      pipeline.setRowHistoryHeld(replica.getRowHistory().isHeld(context.getNanoTime()));
      pipeline.expireRows(majorityClock);
      pipeline.tick();
    } else {
      // A follower scans too, so that its election needs no scan.
      renumberer.advanceScan();
    }
  }

  /** Call it in each tick. See {@link CheckpointTrigger#isDue}. */
  void proposeCheckpointIfDue(long oversizedLogBytes) {
    ReplicatedState state = replica.getState();
    checkpointTrigger.recordLogBytes(state.getBytesSinceCheckpoint(), context.getNanoTime());
    if (pipeline != null
        && checkpointProposal.isDone()
        && checkpointTrigger.isDue(state.getDataBytes(), oversizedLogBytes)) {
      checkpointProposal = pipeline.proposeMark(BatchMark.CHECKPOINT);
    }
  }

  /** Returns the recent rate of applied batches. */
  double getLogBytesPerSecond() {
    return checkpointTrigger.getLogBytesPerSecond();
  }

  void close() {
    closePipeline();
    evaluationWorker.close();
  }

  void closePipeline() {
    CommitPipeline closedPipeline = pipeline;
    pipeline = null;
    if (closedPipeline != null) {
      closedPipeline.close(ErrorCode.NOT_LEADER);
    }
  }

  private void openPipelineIfPublished() {
    if (replica.getPublishedIndex() < replica.getAppliedIndex()) {
      replica.requestPublication();
      return;
    }
    long revision = replica.getState().getEngine().getRevision();
    if (revision < raft.getMembership().minRevision()) {
      proposeSkip(revision, raft.getMembership().vouchedLog());
      return;
    }
    if (!renumberer.advanceScan()) {
      return;
    }
    pipelineTerm = raft.getTerm();
    pipeline =
        new CommitPipeline(
            replica.getState(),
            context.config().commit(),
            context.environment(),
            context.coreLoop(),
            evaluationWorker,
            history,
            this::proposeBatch);
  }

  /** Completes a {@code vouch} of 0.5.0 that was interrupted before it had skipped revisions. */
  private void proposeSkip(long lastRevision, VouchedLog log) {
    if (skipTerm != raft.getTerm()) {
      skipTerm = raft.getTerm();
      long timeMillis = context.environment().currentTimeMillis();
      long vouchTerm = skipTerm - skipTerm % Topology.TERMS_PER_VOUCH;
      SkippedRange.Tail tail =
          new SkippedRange.Tail(
              log.committedRevision(), log.lastTerm(), vouchTerm, log.hasIntactMajority());
      SkippedRange range = new SkippedRange(lastRevision, log.minRevision(), tail);
      raft.propose(replica.getState().createSkippingBatch(range, timeMillis).getBytes());
      drainScheduler.run();
    }
  }

  private void proposeBatch(ChangeBatch batch) {
    context.coreLoop().checkThread();
    closePipelineIfDeposed();
    if (pipeline != null) {
      proposeInEpoch(batch);
    }
  }

  private void proposeInEpoch(ChangeBatch batch) {
    raft.propose(startEpochIfFirst(batch).getBytes());
    drainScheduler.run();
  }

  /** Returns whether a batch that this node proposes now directly follows {@code revision}. */
  private boolean canProposeAfter(long revision) {
    return raft.isLeaderReady()
        && replica.getPublishedIndex() == raft.getLastPosition().index()
        && replica.getState().getEngine().getRevision() == revision
        && revision >= raft.getMembership().minRevision();
  }

  /** A term without commits needs no epoch. */
  private ChangeBatch startEpochIfFirst(ChangeBatch batch) {
    if (epochTerm == raft.getTerm() || !batch.hasCommits()) {
      return batch;
    }
    epochTerm = raft.getTerm();
    return BatchMetadata.addEpochId(batch, context.environment().getRandom().nextLong() | 1);
  }
}
