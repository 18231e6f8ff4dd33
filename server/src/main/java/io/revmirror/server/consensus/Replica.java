package io.revmirror.server.consensus;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.storage.NodeStorage;
import io.revmirror.server.validation.UnpublishedBatches;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies committed entries to the replicated state, streams them and starts checkpoints.
 *
 * <p>An entry is <em>applied</em> on the core loop, and at once streamed and answered. Its rows are
 * <em>published</em> later, by the {@link EngineWriter}. A view includes only published entries, so
 * every read that must include a commit waits for its index or revision to be published.
 */
public final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final NodeContext context;
  private final RaftNode raft;
  private final NodeStorage storage;
  private final DigestMonitor digestMonitor;
  private final WorkerPool engineWorker;
  private final Runnable drainScheduler;
  private final RowHistory rowHistory = new RowHistory();
  private final UnpublishedBatches unpublishedBatches = new UnpublishedBatches();
  private final RevisionWaiters revisionWaiters;
  private volatile ReplicatedState state;
  private EngineWriter engineWriter;
  private long appliedIndex;
  private long publishedIndex;
  private volatile long membershipIndex;

  Replica(
      NodeContext context,
      RaftNode raft,
      NodeStorage storage,
      LoadedCheckpoint checkpoint,
      Runnable drainScheduler) {
    this.context = context;
    this.raft = raft;
    this.storage = storage;
    this.drainScheduler = drainScheduler;
    revisionWaiters =
        new RevisionWaiters(() -> getState().getEngine().getRevision(), context::getNanoTime);
    digestMonitor = new DigestMonitor(context.getNodeId());
    engineWorker =
        context.environment().createWorkerPool("node-" + context.getNodeId() + "-engine", 1);
    engineWriter = createEngineWriter(checkpoint.engine());
    state = restoreState(checkpoint);
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns an applied index at or after the last applied membership change. Thread-safe. */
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

  /** Runs {@code callback} once {@code revision} is published, or after a timeout. */
  public void waitForRevision(long revision, Runnable callback) {
    context.coreLoop().checkThread();
    revisionWaiters.addWaiter(revision, callback);
    releaseWaiters();
  }

  UnpublishedBatches getUnpublishedBatches() {
    return unpublishedBatches;
  }

  long getPublishedIndex() {
    return publishedIndex;
  }

  /** Returns whether the engine must catch up before more entries are applied. */
  boolean isBacklogged() {
    return engineWriter.isBacklogged();
  }

  /** Starts publishing. A drain follows, after which a caller that still waits calls again. */
  void requestPublication() {
    engineWriter.flush();
  }

  /** {@code onCommitted} receives each batch before any subscriber can. */
  void applyEntries(
      List<LogEntry> entries, Consumer<ChangeBatch> onCommitted, Consumer<ChangeBatch> onApplied) {
    for (LogEntry entry : entries) {
      appliedIndex = entry.index();
      if (entry.type() == EntryType.MEMBERSHIP) {
        membershipIndex = appliedIndex;
      }
      if (entry.type() == EntryType.COMMAND) {
        ChangeBatch batch = ChangeBatch.decode(entry.payload());
        onCommitted.accept(batch);
        applyBatch(batch, onApplied);
      } else {
        engineWriter.addEntry(null);
      }
    }
    if (!entries.isEmpty()) {
      LogPosition position = new LogPosition(appliedIndex, entries.getLast().term());
      storage.getCommitHint().recordApplied(position, storage.getFeed().getRevision());
    }
    releaseWaiters();
  }

  void installCheckpoint(LoadedCheckpoint checkpoint) {

    EngineView view = checkpoint.engine().getWriterView();
    storage.getFeed().reset(view.getRevision(), view.getHistoryHash());
    state = restoreState(checkpoint);
    engineWriter.close();
    engineWriter = createEngineWriter(checkpoint.engine());
    releaseWaiters();
  }

  /** Starts a checkpoint of the applied state. Storage asks for another if it fails. */
  void writeCheckpoint(boolean compactHistory) {
    context.coreLoop().checkThread();
    SnapshotMetadata metadata = raft.getSnapshotMetadata(appliedIndex);
    Supplier<byte[]> attachment = state.captureAttachment();
    engineWriter.addBarrier(() -> submitCheckpoint(metadata, attachment, compactHistory));
  }

  void tick() {
    if (!engineWriter.isWriting()) {
      rowHistory.advanceLowerBound(state.getEngine(), context.getNanoTime());
    }
    if (publishedIndex == appliedIndex) {
      state.getEngine().reclaimMemory();
    }
    engineWriter.flush();
    releaseWaiters();
    digestMonitor.compareDigests(raft.getMembership());
  }

  void close() {
    engineWorker.close();
  }

  private void applyBatch(ChangeBatch batch, Consumer<ChangeBatch> onApplied) {
    PrefixCatalog oldPrefixes = state.getCatalog().prefixes();
    unpublishedBatches.addBatch(batch, state.getEngine().getRevision());
    // The client loops send a large batch while this one records its changes.
    BatchMark mark = state.apply(batch, () -> storage.getFeed().appendBatch(batch));
    storage.getFeed().setCatalog(state.getCatalog());
    engineWriter.addEntry(batch);
    onApplied.accept(batch);
    // The checkpoint computes the digest of a new keyspace, and gives it chunks of its own.
    if (mark != BatchMark.NONE || changesKeyspaces(batch, oldPrefixes)) {
      writeCheckpoint(mark == BatchMark.COMPACTION);
    }
  }

  /** A batch that drops and creates a keyspace leaves an equal catalog, but resets its digest. */
  @SuppressWarnings("ReferenceEquality") // Each entry of a batch creates a new instance.
  private boolean changesKeyspaces(ChangeBatch batch, PrefixCatalog oldPrefixes) {
    if (state.getCatalog().prefixes() == oldPrefixes) {
      return false;
    }
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      while (cursor.nextChange()) {
        if (cursor.getType() == ChangeType.PUT_PREFIX_ENTRY
            && cursor.getPrefixEntry().kind() == PrefixEntry.Kind.KEYSPACE) {
          return true;
        }
      }
    }
    return false;
  }

  private void onPublished(long[] digests) {
    context.coreLoop().checkThread();
    for (long digest : digests) {
      digestMonitor.recordDigest(++publishedIndex, digest);
    }
    rowHistory.advanceLowerBound(state.getEngine(), context.getNanoTime());
    releaseWaiters();
    drainScheduler.run();
  }

  private void submitCheckpoint(
      SnapshotMetadata metadata, Supplier<byte[]> attachment, boolean compactHistory) {
    if (compactHistory) {
      rowHistory.compactHistory(state.getEngine(), context.getNanoTime());
    }
    long index = metadata.position().index();
    DiskTasks.handleResult(
        storage.writeCheckpoint(state.getEngine().openView(), metadata, attachment, compactHistory),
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

  private void releaseWaiters() {
    revisionWaiters.releaseWaiters();
    if (!revisionWaiters.isEmpty()) {
      engineWriter.flush();
    }
  }

  private EngineWriter createEngineWriter(Engine engine) {
    engine.staggerCompaction(context::getNanoTime, context.environment().getRandom());
    return new EngineWriter(
        engine, engineWorker, context.coreLoop(), this::onPublished, context.coreLoop()::stopNode);
  }

  private ReplicatedState restoreState(LoadedCheckpoint checkpoint) {
    Engine engine = checkpoint.engine();
    appliedIndex = checkpoint.metadata().position().index();
    publishedIndex = appliedIndex;
    membershipIndex = appliedIndex;
    digestMonitor.restartAt(appliedIndex, engine.getWriterView().getDigest());
    engine.trackKeyspaces();
    storage.getFeed().setCatalog(engine.getWriterView().getCatalog());
    rowHistory.startHistory(engine);
    ReplicatedState restored =
        new ReplicatedState(
            engine, checkpoint.stateAttachment(), context.config().commit().conflictWindowBytes());
    restored.rebuildConflictWindow(storage.getFeed(), context.coreLoop());
    return restored;
  }
}
