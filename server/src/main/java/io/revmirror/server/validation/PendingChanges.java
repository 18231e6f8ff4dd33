package io.revmirror.server.validation;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.ConflictWindow;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows and entry counts after the accepted commits that the engine has not published.
 *
 * <p>Accepting a commit only queues it. The conflict window gives the commit that last changed a
 * key. For a scan or a count, the cheap commits are first merged into overlays. Each expensive one
 * has a {@link ChangeLayer} instead, which lies between the overlays and the engine.
 */
final class PendingChanges implements RowReader {
  /** Their revisions are consecutive, and end with {@code revision}. */
  private final List<ChangeSet> commits = new ArrayList<>();

  private final List<ChangeSet> layeredCommits = new ArrayList<>();
  private IndexEntryOverlay entryOverlay = new IndexEntryOverlay();
  private RowOverlay rowOverlay;
  private final Supplier<RowReader> publishedRows;
  private final CostMeter meter;

  /** Holds every commit before {@link #addCommit} gets it. It is null off the core loop. */
  private final @Nullable ConflictWindow window;

  private long revision;

  // The revisions up to which the commits are merged into each overlay.
  private long rowOverlayRevision;
  private long entryOverlayRevision;

  PendingChanges(
      Supplier<RowReader> publishedRows,
      long revision,
      @Nullable ConflictWindow window,
      CostMeter meter) {
    this.publishedRows = () -> new MeteredRows(publishedRows.get(), meter);
    this.rowOverlay = new RowOverlay(this::applyLayers, revision);
    this.revision = revision;
    this.window = window;
    this.meter = meter;
  }

  @Override
  public long getRevision() {
    return revision;
  }

  List<ChangeSet> listCommits() {
    return List.copyOf(commits);
  }

  void addCommit(ChangeSet commit) {
    commits.add(commit);
    revision = commit.revision();
    if (commit.layer() != null) {
      layeredCommits.add(commit);
    }
  }

  /** Empties the overlays. The next read that needs them merges the commits again. */
  void resetOverlays() {
    long baseRevision = revision - commits.size();
    rowOverlay = new RowOverlay(this::applyLayers, baseRevision);
    entryOverlay = new IndexEntryOverlay();
    rowOverlayRevision = baseRevision;
    entryOverlayRevision = baseRevision;
  }

  void discardThrough(long publishedRevision) {
    int publishedCount = findIndexAfter(publishedRevision);
    if (publishedCount > 0) {
      commits.subList(0, publishedCount).clear();
      layeredCommits.removeIf(commit -> commit.revision() <= publishedRevision);
      rowOverlay.discardThrough(publishedRevision);
      entryOverlay.discardThrough(publishedRevision);
    }
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    long baseRevision = revision - commits.size();
    if (window == null || window.getLowerBoundRevision() > baseRevision) {
      return findRowInOverlays(key);
    }
    RecentChange change = window.findKeyChange(key, baseRevision);
    if (change == null) {
      return publishedRows.get().getRow(key);
    }
    ChangeSet commit = commits.get(findIndexAfter(change.revision() - 1));
    return requireNonNull(commit.findRowChange(key)).row();
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    getRowOverlay().scanRows(range, reverse, limit, visitor);
  }

  @Override
  public long countRows(KeyRange range) {
    return getRowOverlay().countRows(range);
  }

  /** Returns the revision of the last pending change of {@code key}, or 0 if there is none. */
  long findChangeRevision(byte[] key) {
    long changeRevision = getRowOverlay().findWriteRevision(key);
    for (ChangeSet commit : layeredCommits) {
      if (commit.revision() > changeRevision && commit.findRowChange(key) != null) {
        changeRevision = commit.revision();
      }
    }
    return changeRevision;
  }

  long sumDeltas(int indexId, KeyRange positions) {
    for (int index = findIndexAfter(entryOverlayRevision); index < commits.size(); index++) {
      ChangeSet commit = commits.get(index);
      if (commit.layer() == null) {
        for (IndexEntryChange change : commit.entryChanges()) {
          entryOverlay.addChange(change, commit.revision());
        }
      }
    }
    entryOverlayRevision = revision;
    long sum = entryOverlay.sumDeltas(indexId, positions, meter);
    for (ChangeSet commit : layeredCommits) {
      sum += requireNonNull(commit.layer()).sumDeltas(indexId, positions);
    }
    return sum;
  }

  /** Returns the overlay, after merging the commits that it lacks. */
  RowOverlay getRowOverlay() {
    for (int index = findIndexAfter(rowOverlayRevision); index < commits.size(); index++) {
      ChangeSet commit = commits.get(index);
      ChangeLayer layer = commit.layer();
      if (layer != null) {
        layer.overwriteOlderWrites(commit, rowOverlay);
        continue;
      }
      for (RowChange change : commit.rowChanges()) {
        rowOverlay.writeRow(change.key(), change.row(), commit.revision());
      }
    }
    rowOverlayRevision = revision;
    return rowOverlay;
  }

  /** Returns the index of the first commit after {@code earlierRevision}, or the commit count. */
  private int findIndexAfter(long earlierRevision) {
    return Math.clamp(commits.size() - (revision - earlierRevision), 0, commits.size());
  }

  /** A bulk job has many layers, and reads each of its rows, so the key is hashed once for all. */
  private @Nullable StoredRow findRowInOverlays(byte[] key) {
    HashedKey hashedKey = new HashedKey(key);
    if (getRowOverlay().hasWrite(hashedKey)) {
      return rowOverlay.getRow(key);
    }
    for (int index = layeredCommits.size() - 1; index >= 0; index--) {
      ChangeSet commit = layeredCommits.get(index);
      int changeIndex = requireNonNull(commit.layer()).findChangeIndex(hashedKey);
      if (changeIndex >= 0) {
        return commit.getRowChange(changeIndex).row();
      }
    }
    return publishedRows.get().getRow(key);
  }

  private RowReader applyLayers() {
    RowReader layered = publishedRows.get();
    for (ChangeSet commit : layeredCommits) {
      layered = requireNonNull(commit.layer()).applyTo(commit, layered);
    }
    return layered;
  }
}
