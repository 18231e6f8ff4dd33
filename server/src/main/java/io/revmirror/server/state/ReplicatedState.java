package io.revmirror.server.state;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.stream.History;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that every node applies committed batches to. Confined to the core loop. The
 * engine receives the same batches separately and later, so it must be read through pinned views.
 */
public final class ReplicatedState {
  private record AcceptedBatch(long historyHash, boolean changesCatalog) {}

  private final Engine engine;
  private final SessionTable sessions;
  private final LeaseTable leases;
  private volatile long sessionBytes;
  private final EtcdDeletionSet unrecordedDeletions = new EtcdDeletionSet();
  private final long conflictWindowBytes;
  private final long initialRevision;
  private ConflictWindow window;

  /** The changes up to {@code initialRevision}, while {@code window} still continues them. */
  private @Nullable ConflictWindow rebuiltWindow;

  private IndexCatalog catalog;
  private long appliedRevision;

  /** The proposed batches whose commits are already in {@code window}. */
  private final Queue<AcceptedBatch> acceptedBatches = new ArrayDeque<>();

  private long bytesSinceCheckpoint;
  private volatile long compactRevision;
  private volatile ClusterHistory history;

  /**
   * Continues from a checkpoint.
   *
   * @param attachment the checkpoint's {@link #captureAttachment} or {@link
   *     #createRestoredAttachment}, or an empty array for a new cluster
   */
  public ReplicatedState(Engine engine, byte[] attachment, long conflictWindowBytes) {
    this.engine = engine;
    ByteReader reader = new ByteReader(attachment);
    this.leases =
        new LeaseTable(
            LeaseSection.readTable(attachment, reader), engine.getWriterView().getRevision());
    this.compactRevision = reader.hasRemaining() ? reader.readVarLong() : 0;
    this.sessions = new SessionTable(reader);
    List<SkippedRange> skippedRanges =
        reader.hasRemaining() ? reader.readList(SkippedRange::readFrom) : List.of();
    if (reader.hasRemaining()) {
      reader.readList(EtcdDeletion::readFrom).forEach(unrecordedDeletions::addDeletion);
    }
    this.history =
        (reader.hasRemaining() ? ClusterHistory.readFrom(reader) : ClusterHistory.EMPTY)
            .withSkippedRanges(skippedRanges);
    reader.requireEnd();
    this.conflictWindowBytes = conflictWindowBytes;
    this.initialRevision = engine.getWriterView().getRevision();
    this.appliedRevision = initialRevision;
    this.catalog = engine.getWriterView().getCatalog();
    this.window = new ConflictWindow(conflictWindowBytes, initialRevision);
  }

  /** Applies {@code batch} to all but the engine, and returns the work that it asks for. */
  public BatchMark apply(ChangeBatch batch) {
    return apply(batch, () -> {});
  }

  /** {@code onHistoryUpdated} runs as soon as {@link #getHistory} covers {@code batch}. */
  public BatchMark apply(ChangeBatch batch, Runnable onHistoryUpdated) {
    AcceptedBatch accepted = removeAcceptedBatch(batch);
    BatchMetadata metadata = BatchMetadata.decode(batch);
    SkippedRange range = metadata.skippedRange();
    history = metadata.extendHistory(history, batch.getBaseRevision());
    onHistoryUpdated.run();
    if (range != null) {
      // A read at a skipped revision saw lost commits, so it must not pass validation.
      window = new ConflictWindow(conflictWindowBytes, batch.getRevision());
    } else if (batch.hasCommits()) {
      unrecordedDeletions.removeAll();
    }
    metadata.etcdDeletions().forEach(unrecordedDeletions::addDeletion);
    if (accepted == null || accepted.changesCatalog()) {
      catalog = window.recordBatch(batch, catalog);
    }
    appliedRevision = batch.getRevision();
    if (window.getLowerBoundRevision() > initialRevision) {
      rebuiltWindow = null;
    }
    // Commits come first because a session change of the same batch may retain their outcomes.
    sessions.setClockMillis(metadata.clockMillis());
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      sessions.recordCommit(cursor.getTransactionId(), cursor.getRevision());
      leases.applyCommit(cursor);
    }
    metadata.sessionChanges().forEach(sessions::applyChange);
    sessionBytes = sessions.getEncodedBytes();
    if (metadata.compactRevision() != 0) {
      compactRevision = metadata.compactRevision();
    }
    bytesSinceCheckpoint =
        metadata.mark() == BatchMark.NONE ? bytesSinceCheckpoint + batch.getBytes().length : 0;
    return metadata.mark();
  }

  /** Returns the commit that takes the published state across {@code range}, in this cluster. */
  public ChangeBatch createSkippingBatch(SkippedRange range, long timeMillis) {
    EngineView view = engine.getPublishedView();
    return new SkippingBatch(view.getRevision(), view.getHistoryHash(), getClockMillis())
        .build(range, /* predecessorId= */ null, timeMillis);
  }

  /** Captures the state that a checkpoint holds besides the engine's. Any thread may encode it. */
  public Supplier<byte[]> captureAttachment() {
    long capturedRevision = compactRevision;
    ClusterHistory capturedHistory = history;
    List<EtcdDeletion> capturedDeletions = listUnrecordedDeletions();
    SessionTable copy = sessions.createCopy();
    Supplier<byte[]> capturedLeases = leases.capture();
    return () ->
        LeaseSection.prependTable(
            capturedLeases.get(),
            encodeAttachment(capturedRevision, copy, capturedHistory, capturedDeletions));
  }

  /** Returns the attachment of a restored cluster with {@code skippedRanges} and leases. */
  public static byte[] createRestoredAttachment(
      List<SkippedRange> skippedRanges, byte[] leaseTable) {
    return LeaseSection.prependTable(
        leaseTable,
        encodeAttachment(
            0,
            new SessionTable(),
            ClusterHistory.EMPTY.withSkippedRanges(skippedRanges),
            List.of()));
  }

  private static byte[] encodeAttachment(
      long compactRevision,
      SessionTable sessions,
      ClusterHistory history,
      List<EtcdDeletion> deletions) {
    ByteWriter writer = new ByteWriter().writeVarLong(compactRevision);
    sessions.writeTo(writer);
    boolean hasEpochs = history.getEpochCount() > 0;
    if (hasEpochs || !history.skippedRanges().isEmpty() || !deletions.isEmpty()) {
      writer.writeList(history.skippedRanges(), SkippedRange::writeTo);
      writer.writeList(deletions, EtcdDeletion::writeTo);
    }
    if (hasEpochs) {
      new ClusterHistory(
              history.predecessorIds(), history.droppedEpochCount(), history.epochs(), List.of())
          .writeTo(writer);
    }
    return writer.toByteArray();
  }

  /** Returns the revision below which the etcd API refuses to read history, or 0. Thread-safe. */
  public long getCompactRevision() {
    return compactRevision;
  }

  /** Returns the revisions that recoveries and restores have skipped. Thread-safe. */
  public List<SkippedRange> getSkippedRanges() {
    return history.skippedRanges();
  }

  /** Returns a history that covers every visible revision. Thread-safe. */
  public ClusterHistory getHistory() {
    return history;
  }

  /** Returns the size of the lease and session tables after the last batch. Thread-safe. */
  public long countTableBytes() {
    return leases.countBytes() + sessionBytes;
  }

  /** Returns the leases after the last applied batch. Thread-safe. */
  public LeaseTable getLeases() {
    return leases;
  }

  public long getAppliedRevision() {
    return appliedRevision;
  }

  /** Returns the etcd deletions since the last commit. */
  public List<EtcdDeletion> listUnrecordedDeletions() {
    return unrecordedDeletions.listDeletions();
  }

  /** Returns the catalog after the last applied batch. */
  public IndexCatalog getCatalog() {
    return catalog;
  }

  public Engine getEngine() {
    return engine;
  }

  /** Returns the total length of the published keys and values. */
  public long getDataBytes() {
    return engine.getPublishedView().getDataBytes();
  }

  /** See {@link BatchMetadata#clockMillis}. */
  public long getClockMillis() {
    return sessions.getClockMillis();
  }

  public SessionTable copySessions() {
    return sessions.createCopy();
  }

  public long getBytesSinceCheckpoint() {
    return bytesSinceCheckpoint;
  }

  /**
   * Returns the window for a leader to record its accepted commits in. {@link #apply} skips those,
   * and throws for a batch of another term unless {@link #discardAcceptedCommits} has preceded it.
   */
  public ConflictWindow getConflictWindow() {
    return window;
  }

  /** Declares that {@code batch} holds the next of the accepted commits. */
  public void recordProposal(ChangeBatch batch, boolean changesCatalog) {
    if (batch.hasCommits()) {
      acceptedBatches.add(new AcceptedBatch(batch.getHistoryHash(), changesCatalog));
    }
  }

  /** Removes the commits that have not been applied from the conflict window. */
  public void discardAcceptedCommits() {
    window.truncateTo(appliedRevision);
    acceptedBatches.clear();
  }

  /**
   * Returns windows that together hold every applied or accepted change after {@code readRevision},
   * or an empty list if that revision is too old.
   */
  public List<ConflictWindow> findConflictWindows(long readRevision) {
    if (readRevision >= window.getLowerBoundRevision()) {
      return List.of(window);
    }
    return rebuiltWindow != null
            && window.getLowerBoundRevision() == initialRevision
            && readRevision >= rebuiltWindow.getLowerBoundRevision()
        ? List.of(window, rebuiltWindow)
        : List.of();
  }

  /**
   * Starts extending the conflict window to revisions before the checkpoint. Until that has
   * finished, those read revisions are reported as too old.
   */
  public void rebuildConflictWindow(History batches, Executor coreLoop) {
    new ConflictWindowRebuild(conflictWindowBytes, catalog, initialRevision)
        .start(batches, rebuilt -> coreLoop.execute(() -> attachRebuiltWindow(rebuilt)));
  }

  /**
   * Returns null unless the window already holds commits at the revisions of {@code batch}. Those
   * must be the same.
   */
  private @Nullable AcceptedBatch removeAcceptedBatch(ChangeBatch batch) {
    if (!batch.hasCommits() || window.getRevision() <= appliedRevision) {
      return null;
    }
    AcceptedBatch accepted = acceptedBatches.poll();
    if (accepted == null || accepted.historyHash() != batch.getHistoryHash()) {
      throw new IllegalStateException(
          "%s differs from the commits that this leader has accepted through revision %d"
              .formatted(batch, window.getRevision()));
    }
    return accepted;
  }

  private void attachRebuiltWindow(ConflictWindow rebuilt) {
    if (window.getLowerBoundRevision() == initialRevision) {
      rebuiltWindow = rebuilt;
    }
  }
}
