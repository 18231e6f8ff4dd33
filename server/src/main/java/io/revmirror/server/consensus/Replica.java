package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.storage.NodeStorage;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies committed entries to the replicated state, streams them and starts checkpoints. */
public final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record RevisionWaiter(long revision, long deadlineNanos, Runnable callback) {}

  private final NodeContext context;
  private final RaftNode raft;
  private final NodeStorage storage;
  private final DigestMonitor digestMonitor;
  private final RowHistory rowHistory = new RowHistory();
  private final Queue<RevisionWaiter> revisionWaiters =
      new PriorityQueue<>(Comparator.comparingLong(RevisionWaiter::revision));
  private volatile ReplicatedState state;
  private long appliedIndex;
  private long membershipIndex;

  Replica(NodeContext context, RaftNode raft, NodeStorage storage, LoadedCheckpoint checkpoint) {
    this.context = context;
    this.raft = raft;
    this.storage = storage;
    digestMonitor = new DigestMonitor(context.getNodeId());
    state = restoreState(checkpoint);
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns an applied index at or after the last applied membership change. */
  public long getMembershipIndex() {
    return membershipIndex;
  }

  public DigestMonitor getDigestMonitor() {
    return digestMonitor;
  }

  public RowHistory getRowHistory() {
    return rowHistory;
  }

  public ReplicatedState getState() {
    return state;
  }

  /** Runs {@code callback} once {@code revision} is applied, or after a timeout. */
  public void waitForRevision(long revision, Runnable callback) {
    revisionWaiters.add(
        new RevisionWaiter(revision, context.getNanoTime() + WAIT_TIMEOUT_NANOS, callback));
    releaseWaiters();
  }

  void applyEntries(List<LogEntry> entries, Consumer<ChangeBatch> onApplied) {

    for (LogEntry entry : entries) {
      appliedIndex = entry.index();
      if (entry.type() == EntryType.COMMAND) {
        applyBatch(ChangeBatch.decode(entry.payload()), onApplied);
      } else if (entry.type() == EntryType.MEMBERSHIP) {
        membershipIndex = appliedIndex;
      }
      digestMonitor.recordDigest(appliedIndex, state.getEngine().getWriterView().getDigest());
    }
    releaseWaiters();
  }

  void installCheckpoint(LoadedCheckpoint checkpoint) {
    Engine replacedEngine = state.getEngine();
    EngineView view = checkpoint.engine().getWriterView();
    storage.getFeed().reset(view.getRevision(), view.getHistoryHash());
    state = restoreState(checkpoint);
    replacedEngine.close();
  }

  /** Starts a checkpoint of the applied state. Storage asks for another if it fails. */
  void writeCheckpoint(boolean compactHistory) {
    long index = appliedIndex;
    DiskTasks.handleResult(
        storage.writeCheckpoint(
            state.getEngine().openView(),
            raft.getSnapshotMetadata(index),
            state.encodeAttachment(),
            compactHistory),
        context.coreLoop(),
        _ ->
            LOGGER.debug(
                "Node {} wrote the checkpoint at log index {}", context.getNodeId(), index),
        failure ->
            LOGGER.warn(
                "Node {} could not write the checkpoint at log index {}: {}",
                context.getNodeId(),
                index,
                failure.toString()));
  }

  void tick() {
    rowHistory.advanceFloor(state.getEngine(), context.getNanoTime());
    state.getEngine().reclaimMemory();
    digestMonitor.compareDigests(raft.getMembership());
  }

  /**
   * Publishes the batch before anyone hears of it, so that a view opened in response includes it.
   */
  private void applyBatch(ChangeBatch batch, Consumer<ChangeBatch> onApplied) {
    BatchMark mark = state.apply(batch);
    state.getEngine().publish();
    storage.getFeed().publish(batch);
    onApplied.accept(batch);
    if (mark == BatchMark.COMPACTION) {
      rowHistory.discardHistory(state.getEngine());
    }
    if (mark != BatchMark.NONE) {
      writeCheckpoint(mark == BatchMark.COMPACTION);
    }
  }

  private void releaseWaiters() {
    while (!revisionWaiters.isEmpty() && canRelease(revisionWaiters.element())) {
      revisionWaiters.remove().callback().run();
    }
  }

  private boolean canRelease(RevisionWaiter waiter) {
    return waiter.revision() <= state.getEngine().getRevision()
        || context.getNanoTime() - waiter.deadlineNanos() >= 0;
  }

  private ReplicatedState restoreState(LoadedCheckpoint checkpoint) {
    Engine engine = checkpoint.engine();
    appliedIndex = checkpoint.metadata().position().index();
    membershipIndex = appliedIndex;
    digestMonitor.restartAt(appliedIndex, engine.getWriterView().getDigest());
    rowHistory.discardHistory(engine);
    ReplicatedState restored =
        new ReplicatedState(
            engine, checkpoint.stateAttachment(), context.config().commit().conflictWindowBytes());
    restored.rebuildConflictWindow(storage.getFeed(), context.coreLoop());
    return restored;
  }
}
