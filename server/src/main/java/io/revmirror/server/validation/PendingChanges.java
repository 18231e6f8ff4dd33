package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The accepted commits that the engine has not published. Cheap ones are merged into overlays, and
 * each expensive one is a {@link ChangeLayer} between the overlays and the engine.
 */
final class PendingChanges {
  private final ArrayDeque<ChangeSet> commits = new ArrayDeque<>();
  private final List<ChangeLayer> layers = new ArrayList<>();
  private final IndexEntryOverlay entries = new IndexEntryOverlay();
  private final RowOverlay rows;
  private final CostMeter meter;

  PendingChanges(Supplier<RowReader> publishedRows, long revision, CostMeter meter) {
    this.rows =
        new RowOverlay(() -> applyLayers(new MeteredRows(publishedRows.get(), meter)), revision);
    this.meter = meter;
  }

  RowOverlay getRows() {
    return rows;
  }

  List<ChangeSet> listCommits() {
    return List.copyOf(commits);
  }

  void addCommit(ChangeSet commit) {
    commits.add(commit);
    rows.setRevision(commit.revision());
    ChangeLayer layer = commit.layer();
    if (layer != null) {
      layers.add(layer);
      layer.overwriteOlderWrites(rows);
      return;
    }
    for (RowChange change : commit.rowChanges()) {
      rows.writeRow(change.key(), change.row(), commit.revision());
    }
    for (IndexEntryChange change : commit.entryChanges()) {
      entries.addChange(change, commit.revision());
    }
  }

  void discardThrough(long revision) {
    if (commits.isEmpty() || commits.getFirst().revision() > revision) {
      return;
    }
    while (!commits.isEmpty() && commits.getFirst().revision() <= revision) {
      commits.removeFirst();
    }
    layers.removeIf(layer -> layer.getRevision() <= revision);
    rows.discardThrough(revision);
    entries.discardThrough(revision);
  }

  /** Returns the newest change of {@code key} after {@code readRevision}. */
  @Nullable RecentChange findKeyChange(byte[] key, long readRevision) {
    RecentChange change = rows.findChange(key, readRevision);
    if (change != null || layers.isEmpty()) {
      return change;
    }
    HashedKey hashedKey = new HashedKey(key);
    for (ChangeLayer layer : layers) {
      if (layer.getRevision() > readRevision && layer.changesKey(hashedKey)) {
        change = new RecentChange(Keys.ROW_SPACE, key, layer.getRevision());
      }
    }
    return change;
  }

  /** Returns the newest change of a row in {@code range} after {@code readRevision}. */
  @Nullable RecentChange findRowChange(KeyRange range, long readRevision) {
    return RecentChange.selectLater(
        rows.findChange(range, readRevision), findLayerChange(Keys.ROW_SPACE, range, readRevision));
  }

  /**
   * Returns the newest change by an expensive commit in {@code range} after {@code readRevision}.
   */
  @Nullable RecentChange findLayerChange(int space, KeyRange range, long readRevision) {
    RecentChange newest = null;
    for (ChangeLayer layer : layers) {
      if (layer.getRevision() > readRevision) {
        newest = RecentChange.selectLater(newest, layer.findChange(space, range));
      }
    }
    return newest;
  }

  long sumDeltas(int indexId, KeyRange positions) {
    long sum = entries.sumDeltas(indexId, positions, meter);
    for (ChangeLayer layer : layers) {
      sum += layer.sumDeltas(indexId, positions);
    }
    return sum;
  }

  private RowReader applyLayers(RowReader publishedRows) {
    RowReader layered = publishedRows;
    for (ChangeLayer layer : layers) {
      layered = layer.applyTo(layered);
    }
    return layered;
  }
}
