package io.revmirror.server.validation;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.index.MemberChange;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state after every commit that this leader has accepted: the engine's published state, plus
 * overlays for the later commits. It is valid for one term only, because a later leader may discard
 * those commits.
 */
public final class PendingState {
  private final Engine engine;
  private final RowOverlay rows;
  private final MemberOverlay members = new MemberOverlay();

  private final BackfillQueue backfillQueue;
  private IndexCatalog catalog;
  private IndexDeriver deriver;
  private @Nullable EngineView view;
  private long discardedRevision;
  private boolean isClusterUpgraded = true;

  /** Starts from {@code engine}, which must have published every committed batch. */
  public PendingState(Engine engine) {
    this.engine = engine;
    this.rows = new RowOverlay(this::getView, engine.getRevision());
    this.catalog = engine.getWriterView().getCatalog();
    this.deriver = new IndexDeriver(catalog);
    this.backfillQueue = new BackfillQueue(catalog);
  }

  public long getRevision() {
    return rows.getRevision();
  }

  public long getPublishedRevision() {
    return engine.getRevision();
  }

  /** Returns whether the next batch may use formats that nodes of the previous version lack. */
  public boolean isClusterUpgraded() {
    return isClusterUpgraded;
  }

  public void setClusterUpgraded(boolean upgraded) {
    isClusterUpgraded = upgraded;
  }

  public IndexCatalog getCatalog() {
    return catalog;
  }

  /** Makes {@code commit}, which must have the next revision, visible to later validation. */
  public void addCommit(ChangeSet commit) {

    rows.setRevision(commit.revision());
    for (RowChange change : commit.rowChanges()) {
      rows.writeRow(change.key(), change.row(), commit.revision());
    }
    for (MemberChange change : commit.memberChanges()) {
      members.addChange(change, commit.revision());
    }
    if (!commit.catalogChange().isEmpty()) {
      catalog = commit.catalogChange().applyTo(catalog);
      deriver = new IndexDeriver(catalog);
    }
    backfillQueue.recordCommit(commit, catalog);
  }

  /** Returns the index that needs the next {@link BackfillStep}, or null if none does. */
  public @Nullable IndexDefinition findIndexToBackfill() {
    return backfillQueue.findNextIndex(isClusterUpgraded);
  }

  BackfillQueue getBackfillQueue() {
    return backfillQueue;
  }

  /** Drops the commits that the engine has published. */
  public void discardPublished() {
    discardThrough(engine.getRevision());
  }

  /**
   * Returns the result of {@code reader}, the only scope in which rows and member counts are
   * readable. It runs again if the engine expires its view, so it must have no side effect.
   */
  public <T> T readState(Supplier<T> reader) {
    while (true) {
      EngineView openedView = engine.openView();
      try (openedView) {
        view = openedView;
        discardThrough(openedView.getRevision());
        return reader.get();
      } catch (ViewExpiredException e) {
        if (engine.getRevision() == openedView.getRevision()) {
          throw e;
        }
      } finally {
        view = null;
      }
    }
  }

  public CommitDraft createDraft(int maxCommitBytes) {
    return new CommitDraft(rows, deriver, maxCommitBytes);
  }

  /** Throws a {@link CommitException} if {@code changes} would violate a unique index. */
  public void checkUniqueIndexes(ChangeSet changes) {
    new IndexCounts(this, changes.memberChanges()).checkUniqueIndexes();
  }

  EngineView getView() {
    return requireNonNull(view, "the pending state was read outside readState");
  }

  RowOverlay getRows() {
    return rows;
  }

  MemberOverlay getMembers() {
    return members;
  }

  long countMembers(int indexId, KeyRange positions) {
    return getView().countIndex(indexId, positions) + members.sumDeltas(indexId, positions);
  }

  /** Returns the index with {@code indexId}, or throws if it does not exist or is not ready. */
  IndexDefinition requireReadyIndex(int indexId) {
    IndexDefinition index = catalog.findById(indexId);
    if (index == null) {
      throw new CommitException(ErrorCode.INDEX_NOT_FOUND, "no index has id " + indexId);
    }
    return switch (index.state()) {
      case READY -> index;
      case BUILDING ->
          throw new CommitException(
              ErrorCode.INDEX_NOT_READY, "index " + index.spec().name() + " is still building");
      case FAILED -> throw new CommitException(ErrorCode.INDEX_FAILED, index.failure());
    };
  }

  private void discardThrough(long revision) {
    if (revision > discardedRevision) {
      discardedRevision = revision;
      rows.discardThrough(revision);
      members.discardThrough(revision);
    }
  }
}
