package io.revmirror.server.validation;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.state.ConflictWindow;
import io.revmirror.server.state.ReplicatedState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state after every commit that this leader has accepted: the engine's published state, plus
 * overlays for the later commits. It is valid for one term only, because a later leader may discard
 * those commits.
 */
public final class PendingState {
  private final Engine engine;
  private final CostMeter meter = new CostMeter(Long.MAX_VALUE);
  private final PendingChanges changes;
  private final RowReader rows;
  private final List<Dependencies> locks = new ArrayList<>();

  /** What has been read, if this is the snapshot of an {@link Evaluation}. */
  private final @Nullable Dependencies dependencies;

  private final BackfillQueue backfillQueue;
  private final PendingLeases leases;
  private final IndexEntryUpdateWindow updateWindow;
  private final ConflictWindow window;
  private final RemovalWindow removalWindow = new RemovalWindow();
  private IndexCatalog catalog;
  private long catalogRevision;

  /** No later commit has changed the catalog in any way. */
  private long lastCatalogChangeRevision;

  private long prefixCatalogRevision;
  private IndexDeriver deriver;
  private @Nullable EngineView view;
  private Consumer<ChangeSet> commitObserver = _ -> {};

  private boolean isClusterUpgraded;
  private List<String> revokedNames = List.of();
  private final List<SkippedRange> skippedRanges;
  private final HeadroomUsage headroomUsage = new HeadroomUsage();
  private final FreeSpaceBudget freeSpace = new FreeSpaceBudget();
  private WriteRestriction writeRestriction = WriteRestriction.NONE;

  /** Starts from {@code state}, whose engine must have published every committed batch. */
  public PendingState(ReplicatedState state) {
    this.engine = state.getEngine();
    this.window = state.getConflictWindow();
    if (window.getRevision() != engine.getRevision()) {
      throw new IllegalStateException(
          "the conflict window is at revision %d, expected %d"
              .formatted(window.getRevision(), engine.getRevision()));
    }
    this.changes = new PendingChanges(this::getView, engine.getRevision(), window, meter);
    this.rows = changes;
    this.skippedRanges = state.getSkippedRanges();
    this.lastCatalogChangeRevision = engine.getRevision();
    this.dependencies = null;
    this.catalog = engine.getWriterView().getCatalog();
    this.catalogRevision = engine.getRevision();
    this.prefixCatalogRevision = engine.getRevision();
    this.deriver = new IndexDeriver(catalog);
    this.backfillQueue = new BackfillQueue(catalog);
    this.leases = new PendingLeases(state);
    this.updateWindow = new IndexEntryUpdateWindow(engine.getRevision());
  }

  private PendingState(PendingState source, EngineView view, Dependencies dependencies) {
    this.engine = source.engine;
    this.view = view;
    this.changes = new PendingChanges(() -> view, view.getRevision(), /* window= */ null, meter);
    this.rows = dependencies.recordReads(changes);
    this.dependencies = dependencies;
    this.catalog = source.catalog;
    this.catalogRevision = source.catalogRevision;
    this.prefixCatalogRevision = source.prefixCatalogRevision;
    this.deriver = source.deriver;
    this.updateWindow = source.updateWindow;
    this.window = source.window;
    this.backfillQueue = source.backfillQueue.createSnapshot();
    this.leases = source.leases;

    this.isClusterUpgraded = source.isClusterUpgraded;
    this.writeRestriction = source.writeRestriction;
    this.skippedRanges = source.skippedRanges;
  }

  /** Returns the meter to which reads and drafts of this state are charged. */
  public CostMeter getMeter() {
    return meter;
  }

  public long getRevision() {
    return changes.getRevision();
  }

  public long getPublishedRevision() {
    return engine.getRevision();
  }

  /** Returns whether every member has run 0.7.0, so that no node of 0.6.0 reads or leads again. */
  public boolean isClusterUpgraded() {
    return isClusterUpgraded;
  }

  public void setClusterUpgraded(boolean isUpgraded) {
    isClusterUpgraded = isUpgraded;
  }

  public boolean isRevoked(String identityName) {
    return Collections.binarySearch(revokedNames, identityName) >= 0;
  }

  public void setRevokedNames(List<String> sortedNames) {
    revokedNames = sortedNames;
  }

  List<SkippedRange> getSkippedRanges() {
    return skippedRanges;
  }

  public WriteRestriction getWriteRestriction() {
    return writeRestriction;
  }

  public void setWriteRestriction(WriteRestriction restriction) {
    if (restriction.hasHeadroom() && !writeRestriction.hasHeadroom()) {
      headroomUsage.clearReserve();
    }
    writeRestriction = restriction;
    if (restriction.allowsGrowth()) {
      headroomUsage.clear();
    }
    if (!restriction.isCheckpointOverdue()) {
      headroomUsage.clearLogBytes();
    }
    freeSpace.recordReport(restriction.freeDiskBytes());
  }

  /** Returns the error if the quotas refuse {@code commit}, and otherwise null. */
  public @Nullable CommitException checkQuotas(ChangeSet commit) {
    return writeRestriction.checkCommit(commit, headroomUsage, freeSpace);
  }

  /** Counts a batch of {@code batchBytes} against the free space of the log. */
  public void recordProposal(int batchBytes) {
    freeSpace.recordProposal(batchBytes);
  }

  public IndexCatalog getCatalog() {
    return catalog;
  }

  /** Makes {@code commit}, which must have the next revision, visible to later validation. */
  public void addCommit(ChangeSet commit) {

    window.recordCommit(commit.positions(), commit.revision());
    changes.addCommit(commit);
    updateWindow.recordCommit(commit);
    removalWindow.recordCommit(commit);
    leases.addCommit(commit);
    commitObserver.accept(commit);
    if (!commit.catalogChange().isEmpty()) {
      lastCatalogChangeRevision = commit.revision();
      if (!commit.catalogChange().isProgressIn(catalog)) {
        catalogRevision = commit.revision();
      }
      if (commit.catalogChange().prefixEntry() != null) {
        prefixCatalogRevision = commit.revision();
      }
      catalog = commit.catalogChange().applyTo(catalog);
      deriver = deriver.withCatalog(catalog);
    }
    backfillQueue.recordCommit(commit, catalog);
  }

  /** Returns the index that needs the next {@link BackfillStep}, or null if none does. */
  public @Nullable IndexDefinition findIndexToBackfill() {
    return backfillQueue.findNextIndex(writeRestriction.allowsGrowth());
  }

  /** Throws a {@link CommitException} if the indexes cannot accept a row of {@code commit} yet. */
  void requireIndexableRows(ChangeSet commit) {
    backfillQueue.requireRepairedUniqueIndexes(commit);
  }

  /** Returns a revision after which no index was created or dropped, or changed its state. */
  long getCatalogRevision() {
    return catalogRevision;
  }

  /** Returns a revision after which the prefix catalog has not changed. */
  long getPrefixCatalogRevision() {
    return prefixCatalogRevision;
  }

  /** Returns true only if the catalog is exactly that of {@code revision}. */
  boolean isCatalogUnchanged(long revision) {
    return revision >= lastCatalogChangeRevision;
  }

  public PendingLeases getLeases() {
    return leases;
  }

  void addLeaseDependency(long leaseId) {
    if (dependencies != null) {
      dependencies.addLease(leaseId);
    }
  }

  BackfillQueue getBackfillQueue() {
    return backfillQueue;
  }

  /** Drops the commits that the engine has published. */
  public void discardPublished() {
    leases.discardApplied();
    changes.discardThrough(engine.getRevision());
  }

  /**
   * Returns the result of {@code reader}, the only scope in which rows and entry counts are
   * readable. It runs again if the engine expires its view, so it must have no side effect.
   *
   * <p>Safety: an exception leaves this state intact. All that a reader changes in it are the
   * overlays, which are derived from the immutable commits, and are reset if it fails unexpectedly.
   */
  public <T> T readState(Supplier<T> reader) {
    if (dependencies != null) {
      return reader.get();
    }
    return engine.readView(
        openedView -> {
          try {
            view = openedView;
            changes.discardThrough(openedView.getRevision());
            return reader.get();
          } catch (CommitException | CostLimitException | ViewExpiredException e) {
            throw e;
          } catch (RuntimeException e) {
            changes.resetOverlays();
            throw e;
          } finally {
            view = null;
          }
        });
  }

  public CommitDraft createDraft(int maxCommitBytes) {
    return new CommitDraft(rows, deriver, maxCommitBytes, meter);
  }

  /** Throws a {@link CommitException} if {@code commit} would violate a unique index. */
  public void checkUniqueIndexes(ChangeSet commit) {
    requireIndexableRows(commit);
    new IndexCounts(this, commit.entryChanges()).checkUniqueIndexes();
  }

  /** Returns whether {@code commit} would outdate a repeated {@link Evaluation}. */
  public boolean isLocked(ChangeSet commit) {
    for (Dependencies locked : locks) {
      if (locked.isChangedBy(commit)) {
        return true;
      }
    }
    return false;
  }

  /** Releases the locks of all evaluations, and stops passing commits to the last one. */
  public void endEvaluation() {
    locks.clear();
    commitObserver = _ -> {};
  }

  EngineView getView() {
    return requireNonNull(view, "the pending state was read outside readState");
  }

  IndexDeriver getDeriver() {
    return deriver;
  }

  RowReader getRows() {
    return rows;
  }

  IndexEntryUpdateWindow getUpdateWindow() {
    return updateWindow;
  }

  RemovalWindow getRemovalWindow() {
    return removalWindow;
  }

  PendingChanges getChanges() {
    return changes;
  }

  long countEntries(int indexId, KeyRange positions) {
    meter.chargeTreeSearch();
    if (dependencies != null) {
      dependencies.addRange(IndexTrees.getIndexId(indexId), positions);
    }
    return getView().countIndex(indexId, positions) + changes.sumDeltas(indexId, positions);
  }

  /**
   * Returns a state over an open view, to which the caller adds the commits that remain in {@link
   * #getChanges}. Every later commit goes to {@code observer}.
   */
  PendingState openSnapshot(Dependencies recorder, Consumer<ChangeSet> observer) {
    EngineView openedView = engine.openView();
    changes.discardThrough(openedView.getRevision());
    commitObserver = observer;
    return new PendingState(this, openedView, recorder);
  }

  void addLock(Dependencies locked) {
    locks.add(locked);
  }

  /** Returns the index with {@code indexId}, or throws if it does not exist or is not ready. */
  IndexDefinition requireReadyIndex(int indexId) {
    IndexDefinition index = catalog.findById(indexId);
    if (index == null) {
      throw new CommitException(ErrorCode.INDEX_NOT_FOUND, "no index has id " + indexId);
    }
    return switch (index.getQueryState()) {
      case READY -> index;
      case BUILDING ->
          throw new CommitException(ErrorCode.INDEX_NOT_READY, index.describeUnavailability());
      case FAILED ->
          throw new CommitException(ErrorCode.INDEX_FAILED, index.describeUnavailability());
    };
  }
}
