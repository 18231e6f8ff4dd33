package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.RevokedIdentities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The list of a backup's files. It is replaced atomically after the files that it names are synced,
 * so it tells a missing or truncated file from an interrupted write.
 *
 * @param runId the only run that writes this catalog
 * @param legacyRevision the last revision of the catalog without a run id that this backup
 *     continues, or 0
 * @param clusterId that of the last revision. Earlier files may be of its predecessors.
 * @param schedule that of the last run
 * @param confirmedTimeMillis a local time before which the store had no later commit
 * @param uptimeMillis the total duration of all runs on the monotonic clock, by which files age
 * @param revocations the latest that the cluster reported, or null if 0.3.0 wrote the catalog
 * @param history covers the last revision, or is null if format 1 or 2 has not been continued
 * @param snapshots in revision order. The first segment, and each one after a gap, has one.
 * @param segments in revision order. Two that are not contiguous enclose a gap.
 * @param lostFileNames the listed files that were found missing or damaged. It is not stored, so a
 *     file that is put back counts again.
 */
public record Catalog(
    RunId runId,
    long legacyRevision,
    UUID clusterId,
    BackupSchedule schedule,
    long confirmedTimeMillis,
    long uptimeMillis,
    @Nullable RevokedIdentities revocations,
    @Nullable ClusterHistory history,
    List<SnapshotEntry> snapshots,
    List<Segment> segments,
    Set<String> lostFileNames) {
  public Catalog {
    snapshots = List.copyOf(snapshots);
    segments = List.copyOf(segments);
    lostFileNames = Set.copyOf(lostFileNames);
  }

  static Catalog createEmpty(UUID clusterId, BackupSchedule schedule) {
    return new Catalog(
        RunId.createFirst(),
        0,
        clusterId,
        schedule,
        0,
        0,
        null,
        null,
        List.of(),
        List.of(),
        Set.of());
  }

  Catalog createForNextRun(BackupSchedule nextSchedule) {
    return new Catalog(
        runId.createNext(),
        runId.isLegacy() ? getLastRevision() : legacyRevision,
        clusterId,
        nextSchedule,
        confirmedTimeMillis,
        uptimeMillis,
        revocations,
        history,
        snapshots,
        segments,
        lostFileNames);
  }

  /**
   * Returns this catalog with the files that are absent, unreadable or truncated as the lost ones.
   */
  Catalog checkFiles(Disk disk, Path directory) {
    Set<String> names =
        getFileBytesByName().entrySet().stream()
            .filter(file -> !hasLength(disk, directory.resolve(file.getKey()), file.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return new Catalog(
        runId,
        legacyRevision,
        clusterId,
        schedule,
        confirmedTimeMillis,
        uptimeMillis,
        revocations,
        history,
        snapshots,
        segments,
        names);
  }

  static boolean hasLength(Disk disk, Path path, long expectedBytes) {
    try (DiskFile file = disk.openForReading(path)) {
      return file.getSize() >= expectedBytes;
    } catch (IOException _) {
      return false;
    }
  }

  static RevmirrorException createDamageFailure(Path file, @Nullable String cause) {
    return Failures.fromCode(
        ErrorCode.CORRUPT_DATA, "the backup file " + file + " is damaged: " + cause);
  }

  public long getFirstRevision() {
    return snapshots.getFirst().revision();
  }

  /** Returns 0 before the first snapshot. */
  public long getLastRevision() {
    return segments.isEmpty() ? 0 : segments.getLast().lastRevision();
  }

  public Optional<SnapshotEntry> findNewestIntactSnapshot() {
    return snapshots.reversed().stream().filter(this::isIntact).findFirst();
  }

  /** Returns the highest revision whose state needs no lost file, or 0. */
  public long getRestorableRevision() {
    return findNewestIntactSnapshot().map(entry -> findReplayEnd(entry.revision())).orElse(0L);
  }

  /** Returns the revisions that were never saved or that need a lost file, in order. */
  public List<HistoryGap> listGaps() {
    List<HistoryGap> ranges = listUnsavedRanges();
    segments.stream()
        .filter(segment -> !isIntact(segment))
        .forEach(lost -> ranges.add(new HistoryGap(lost.baseRevision() + 1, lost.lastRevision())));
    long replayEnd = 0;
    for (int index = 0; index < snapshots.size(); index++) {
      long revision = snapshots.get(index).revision();
      long lastRevision =
          index + 1 < snapshots.size()
              ? snapshots.get(index + 1).revision() - 1
              : getLastRevision();
      if (revision > replayEnd && isIntact(snapshots.get(index))) {
        replayEnd = findReplayEnd(revision);
      }
      if (replayEnd < lastRevision) {
        ranges.add(new HistoryGap(Math.max(revision, replayEnd + 1), lastRevision));
      }
    }
    return mergeRanges(ranges);
  }

  /** Returns the snapshots from which the saved commits lead to {@code revision}, newest first. */
  List<SnapshotEntry> listSnapshotsFor(long revision) {
    long minRevision =
        listUnsavedRanges().stream()
            .mapToLong(HistoryGap::lastRevision)
            .filter(gapEnd -> gapEnd <= revision)
            .max()
            .orElse(0);
    return snapshots.reversed().stream()
        .filter(entry -> entry.revision() >= minRevision && entry.revision() <= revision)
        .toList();
  }

  /**
   * Returns the last revision before the first range after {@code revision} that was never saved.
   */
  long findContiguousEnd(long revision) {
    return listUnsavedRanges().stream()
        .mapToLong(gap -> gap.firstRevision() - 1)
        .filter(beforeGap -> beforeGap >= revision)
        .min()
        .orElse(getLastRevision());
  }

  /**
   * Returns the position of the saved {@code revision}, or null if no recorded history covers it.
   * Formats 1 and 2 continued across a gap unchecked, so it covers nothing before such a gap.
   */
  public @Nullable StreamPosition findPosition(long revision) {
    return history == null || findContiguousEnd(revision) < legacyRevision
        ? null
        : new StreamPosition(clusterId, history, revision);
  }

  /**
   * Throws if the saved {@code revision} has no position. Call it when the cluster has dropped the
   * next commit, whose history hash is the only other proof that the cluster continues it.
   */
  public void requirePosition(long revision, String remedy) {
    if (findPosition(revision) == null) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          "the backup's revision %d cannot be verified as the cluster's: a version before 0.6.0 saved it, and the cluster has dropped the commits after it; %s"
              .formatted(revision, remedy));
    }
  }

  /** Returns whether this backup is of {@code id}, or has followed its recovery. */
  public boolean hasClusterId(UUID id) {
    return clusterId.equals(id) || (history != null && history.predecessorIds().contains(id));
  }

  /**
   * Returns whether {@code other} is of the same backup, and each of its revisions is in this
   * catalog or has expired from it.
   */
  boolean coversCatalog(Catalog other) {
    if (other.snapshots.isEmpty()) {
      return true;
    }
    boolean isSameBackup =
        other.runId.isLegacy()
            ? hasClusterId(other.clusterId) && other.getLastRevision() <= legacyRevision
            : runId.backupId() == other.runId.backupId();
    return isSameBackup
        && other.getLastRevision() <= getLastRevision()
        && listUnsavedRanges().stream().noneMatch(other::hasCommitIn);
  }

  private boolean hasCommitIn(HistoryGap range) {
    return segments.stream()
        .anyMatch(
            segment ->
                Math.max(segment.baseRevision() + 1, range.firstRevision())
                    <= Math.min(segment.lastRevision(), range.lastRevision()));
  }

  private boolean isIntact(SnapshotEntry snapshot) {
    return !lostFileNames.contains(snapshot.getFileName());
  }

  private boolean isIntact(Segment segment) {
    return !lostFileNames.contains(segment.getFileName());
  }

  /** Returns the revision that the intact, contiguous segments reach from {@code revision}. */
  private long findReplayEnd(long revision) {
    long endRevision = revision;
    for (Segment segment : segments) {
      if (segment.baseRevision() <= endRevision && isIntact(segment)) {
        endRevision = Math.max(endRevision, segment.lastRevision());
      }
    }
    return endRevision;
  }

  private static List<HistoryGap> mergeRanges(List<HistoryGap> ranges) {
    ranges.sort(Comparator.comparingLong(HistoryGap::firstRevision));
    List<HistoryGap> gaps = new ArrayList<>();
    for (HistoryGap next : ranges) {
      boolean isAdjacent =
          !gaps.isEmpty() && next.firstRevision() <= gaps.getLast().lastRevision() + 1;
      HistoryGap last = isAdjacent ? gaps.removeLast() : next;
      gaps.add(
          new HistoryGap(last.firstRevision(), Math.max(last.lastRevision(), next.lastRevision())));
    }
    return gaps;
  }

  private List<HistoryGap> listUnsavedRanges() {
    List<HistoryGap> gaps = new ArrayList<>();
    for (int index = 1; index < segments.size(); index++) {
      long previousRevision = segments.get(index - 1).lastRevision();
      if (segments.get(index).baseRevision() != previousRevision) {
        gaps.add(new HistoryGap(previousRevision + 1, segments.get(index).baseRevision()));
      }
    }
    return gaps;
  }

  /** Throws unless the backup saved the state at {@code baseRevision} and the commits after it. */
  public void requireRevisions(long baseRevision, long lastRevision) {
    String coverage =
        "the backup holds the state at revision %d and the commits after it up to revision %d"
            .formatted(getFirstRevision(), getLastRevision());
    if (Math.max(baseRevision, lastRevision) > getLastRevision()) {
      throw Failures.fromCode(
          ErrorCode.FUTURE_REVISION,
          "the request needs revision "
              + Math.max(baseRevision, lastRevision)
              + ", but "
              + coverage);
    }
    if (Math.min(baseRevision, lastRevision) < getFirstRevision()) {
      throw Failures.fromCode(
          ErrorCode.COMPACTED,
          "the request needs the state at revision "
              + Math.min(baseRevision, lastRevision)
              + ", but "
              + coverage);
    }
    for (HistoryGap gap : listUnsavedRanges()) {
      if (gap.firstRevision() <= lastRevision && gap.lastRevision() > baseRevision) {
        throw Failures.fromCode(
            ErrorCode.COMPACTED,
            "the backup has a gap: it lacks revisions %d to %d; select revisions before or after it"
                .formatted(gap.firstRevision(), gap.lastRevision()));
      }
    }
  }

  /** An empty segment has no file. */
  Map<String, Long> getFileBytesByName() {
    Map<String, Long> bytesByName = new TreeMap<>();
    snapshots.forEach(snapshot -> bytesByName.put(snapshot.getFileName(), snapshot.fileBytes()));
    segments.forEach(segment -> bytesByName.put(segment.getFileName(), segment.fileBytes()));
    bytesByName.values().removeIf(fileBytes -> fileBytes == 0);
    return bytesByName;
  }
}
