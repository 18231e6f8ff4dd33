package io.revmirror.client.history;

import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.history.model.KeyChange;
import io.revmirror.client.history.model.WriterActivity;
import io.revmirror.client.internal.history.ActivityTable;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.history.TimeBounds;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.snapshot.ZstdLibrary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads the directory of a {@link ContinuousBackup}, which may be running, without a cluster. An
 * instance sees the revisions that were saved when it was opened. Thread-safe; methods block.
 *
 * <p>They throw a {@code RevmirrorException} with {@code CORRUPT_DATA} for a damaged file, {@code
 * COMPACTED} for a revision before the backup or in a gap, and {@code FUTURE_REVISION} for one
 * after it.
 */
public final class BackupArchive {
  private final ArchiveReader reader;

  private BackupArchive(ArchiveReader reader) {
    this.reader = reader;
  }

  /**
   * Opens {@code directory}, even if files are lost. {@link #listGaps} has the revisions that need
   * them.
   */
  public static BackupArchive open(Path directory) throws IOException {
    ZstdLibrary.requireLoaded();
    return new BackupArchive(ArchiveReader.open(new LocalDisk(), directory));
  }

  /** Returns the cluster that the backup is of. */
  public UUID getClusterId() {
    return reader.catalog().clusterId();
  }

  /** Returns the revision of the oldest state. The commits start after it. */
  public long getFirstRevision() {
    return reader.catalog().getFirstRevision();
  }

  /** Returns the revision of the newest state. */
  public long getLastRevision() {
    return reader.catalog().getLastRevision();
  }

  /**
   * Returns the revisions that the backup never saved, or that need a missing or truncated file.
   */
  public List<HistoryGap> listGaps() {
    return reader.catalog().listGaps();
  }

  /**
   * Returns the last revision that was committed at or before {@code time}. It fails with {@code
   * PRECONDITION_FAILED} if wrong clocks leave that uncertain.
   */
  public long findRevisionAt(Instant time) throws IOException {
    return reader.findRevisionAt(time);
  }

  /**
   * Returns {@code selection} with a revision at each end that has only a time. They enclose all
   * commits in its time range.
   */
  public ChangeSelection addRevisionBounds(ChangeSelection selection) throws IOException {
    return TimeBounds.addRevisions(reader, selection);
  }

  /** Returns the selected changes of the raw {@code key}, oldest first. */
  public List<KeyChange> findHistory(byte[] key, ChangeSelection selection) throws IOException {
    boolean isSelected = Keys.hasPrefix(key, selection.getKeyPrefix());
    return reader
        .<List<KeyChange>>scanChanges(
            addRevisionBounds(selection).withKeyPrefix(key),
            ArrayList::new,
            (changes, cursor) -> {
              // The range of a prefix deletion follows the rows that its commit deleted.
              if (isSelected
                  && cursor.copyKeyRange().contains(key)
                  && (changes.isEmpty() || changes.getLast().revision() != cursor.getRevision())) {
                changes.add(
                    new KeyChange(
                        cursor.getRevision(),
                        cursor.getOrigin(),
                        Optional.ofNullable(cursor.copyValue()),
                        cursor.isAbsentDeletion()));
              }
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns who made the selected changes and when, oldest first. */
  public List<WriterActivity> listWriters(ChangeSelection selection) throws IOException {
    boolean separatesReasons =
        selection.getIdentity().isPresent() || selection.getReason().isPresent();
    AtomicInteger activityCount = new AtomicInteger();
    ActivityTable total = new ActivityTable(separatesReasons, new AtomicInteger());
    reader
        .scanChanges(
            addRevisionBounds(selection),
            () -> new ActivityTable(separatesReasons, activityCount),
            ActivityTable::addChange)
        .forEach(table -> table.getActivities().forEach(total::addActivity));
    return total.getActivities();
  }

  /** Loads the rows and indexes of {@code revision}, into as much memory as a mirror takes. */
  public ArchivedState loadState(long revision) throws IOException {
    ArchiveReader.State state = reader.loadState(revision);
    try {
      return new ArchivedState(
          state.engine(), state.leases(), reader.catalog(), reader.readSkippedRanges());
    } catch (IOException | RuntimeException e) {
      state.engine().close();
      throw e;
    }
  }

  ArchiveReader getReader() {
    return reader;
  }
}
