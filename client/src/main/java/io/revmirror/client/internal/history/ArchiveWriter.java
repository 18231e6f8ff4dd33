package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a backup directory. Thread-safe. Nothing is visible to readers, or survives a
 * crash, until {@link #saveCatalog}.
 */
public final class ArchiveWriter implements Closeable {
  private static final int TARGET_BLOCK_BYTES = 1 << 20;

  /** A segment is the unit of parallel reading and of retention. */
  private static final int TARGET_SEGMENT_BYTES = 32 << 20;

  private static final String LOCK_NAME = "lock";
  private static final String DOWNLOAD_NAME = "download";
  private static final Pattern DATA_FILE_NAME = Pattern.compile("[0-9]{19}\\.(segment|snapshot)");
  private static final Set<String> NAMES_BEFORE_CATALOG =
      Set.of(LOCK_NAME, Catalog.FILE_NAME + ".tmp", "lost+found");

  private final Disk disk;
  private final Path directory;
  private final Closeable lock;
  private final List<SnapshotEntry> snapshots;
  private final List<Segment> segments;
  private final ByteWriter block = new ByteWriter();
  private final BackupSchedule schedule;
  private volatile Catalog savedCatalog;
  private long confirmedTimeMillis;

  /** The last batch in {@code block}. */
  private @Nullable ChangeBatch lastBatch;

  private long blockTimeMillis;

  private ArchiveWriter(
      Disk disk, Path directory, Closeable lock, Catalog catalog, BackupSchedule schedule) {
    this.schedule = schedule;
    this.disk = disk;
    this.directory = directory;
    this.lock = lock;
    savedCatalog = catalog;
    snapshots = new ArrayList<>(catalog.snapshots());
    segments = new ArrayList<>(catalog.segments());
    confirmedTimeMillis = catalog.confirmedTimeMillis();
  }

  /** Continues the backup of {@code clusterId}, or starts one in an empty or absent directory. */
  public static ArchiveWriter open(
      Disk disk, Path directory, UUID clusterId, BackupSchedule schedule) throws IOException {
    disk.createDirectories(directory);
    Path catalogPath = directory.resolve(Catalog.FILE_NAME);
    if (!disk.exists(catalogPath) && !NAMES_BEFORE_CATALOG.containsAll(disk.listNames(directory))) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED, directory + " is neither empty nor a continuous backup");
    }
    Closeable lock = disk.acquireLock(directory.resolve(LOCK_NAME));
    try {
      if (!disk.exists(catalogPath)) {
        new Catalog(clusterId, schedule, 0, List.of(), List.of()).writeFile(disk, directory);
      }
      Catalog catalog = Catalog.readFile(disk, directory);
      if (!catalog.clusterId().equals(clusterId)) {
        throw Failures.fromCode(
            ErrorCode.CLUSTER_MISMATCH,
            "%s is a backup of cluster %s, not %s"
                .formatted(directory, catalog.clusterId(), clusterId));
      }
      if (!catalog.segments().isEmpty()) {
        BlockCodec.readBatches(disk, directory, catalog.segments().getLast(), _ -> {});
      }
      ArchiveWriter writer = new ArchiveWriter(disk, directory, lock, catalog, schedule);
      writer.deleteUnlistedFiles();
      return writer;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the file that {@link #addSnapshot} takes. */
  public Path getDownloadPath() {
    return directory.resolve(DOWNLOAD_NAME);
  }

  /** Returns the last appended revision, or 0 before the first snapshot. */
  public synchronized long getRevision() {
    if (lastBatch != null) {
      return lastBatch.getRevision();
    }
    return segments.isEmpty() ? 0 : segments.getLast().lastRevision();
  }

  public Catalog getSavedCatalog() {
    return savedCatalog;
  }

  public synchronized void appendBatch(ChangeBatch batch) throws IOException {
    if (!batch.hasCommits()) {
      return;
    }
    requireSuccessor(
        batch,
        getRevision(),
        lastBatch != null ? lastBatch.getHistoryHash() : segments.getLast().historyHash());
    block.writeBytes(batch.getBytes());
    lastBatch = batch;
    blockTimeMillis = Math.max(blockTimeMillis, OriginSection.readTimeMillis(batch).orElse(0));
    if (block.getSize() >= TARGET_BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** Throws unless {@code batch} continues the backup's history at {@code revision}. */
  public static void requireSuccessor(ChangeBatch batch, long revision, long historyHash) {
    if (batch.getBaseRevision() != revision || batch.getBaseHistoryHash() != historyHash) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          "the cluster's history differs from the backup's at revision " + revision);
    }
  }

  /**
   * Adds the downloaded snapshot. If it is ahead of {@link #getRevision}, the backup continues from
   * it, and the revisions in between are a gap.
   */
  public synchronized void addSnapshot(SnapshotManifest manifest, long timeMillis)
      throws IOException {
    writeBlock();
    SnapshotEntry entry;
    try (DiskFile file = disk.openForReading(getDownloadPath())) {
      entry = new SnapshotEntry(manifest.revision(), timeMillis, file.getSize());
    }
    disk.rename(getDownloadPath(), directory.resolve(entry.getFileName()));
    disk.syncDirectory(directory);
    snapshots.add(entry);
    if (manifest.revision() > getRevision()) {
      segments.add(Segment.createEmpty(manifest.revision(), manifest.historyHash()));
    } else if (segments.getLast().fileBytes() > 0) {
      startSegment();
    }
  }

  /** Records that the store had no commit after {@code revision} at {@code timeMillis}. */
  public synchronized void confirmRevision(long revision, long timeMillis) {
    if (revision <= getRevision()) {
      confirmedTimeMillis = Math.max(confirmedTimeMillis, timeMillis);
    }
  }

  /**
   * Drops what is older than the retention by both the local clock and the last commit's, so that
   * one clock that jumps ahead deletes nothing.
   */
  public synchronized void expireHistory(long nowMillis) {
    long commitTimeMillis =
        segments.reversed().stream()
            .mapToLong(Segment::maxTimeMillis)
            .filter(millis -> millis != 0)
            .findFirst()
            .orElse(nowMillis);
    long timeMillis = Math.min(nowMillis, commitTimeMillis) - schedule.retention().toMillis();
    while (snapshots.size() > 1 && snapshots.get(1).timeMillis() <= timeMillis) {
      snapshots.removeFirst();
    }
    while (segments.size() > 1
        && segments.get(1).baseRevision() <= snapshots.getFirst().revision()) {
      segments.removeFirst();
    }
  }

  public synchronized void saveCatalog() throws IOException {
    writeBlock();
    Catalog catalog =
        new Catalog(savedCatalog.clusterId(), schedule, confirmedTimeMillis, snapshots, segments);
    if (!catalog.equals(savedCatalog)) {
      boolean hasOtherSnapshots = !snapshots.equals(savedCatalog.snapshots());
      catalog.writeFile(disk, directory);
      savedCatalog = catalog;
      if (hasOtherSnapshots) {
        deleteUnlistedFiles();
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void writeBlock() throws IOException {
    if (lastBatch == null) {
      return;
    }
    Segment segment = segments.getLast();
    byte[] bytes = BlockCodec.encodeBlock(block);
    long fileBytes = segment.fileBytes() + bytes.length;
    try (DiskFile file = disk.openForWriting(directory.resolve(segment.getFileName()))) {
      file.write(segment.fileBytes(), bytes);
      file.truncate(fileBytes);
      file.sync();
    }
    if (segment.fileBytes() == 0) {
      disk.syncDirectory(directory);
    }
    segments.set(
        segments.size() - 1,
        new Segment(
            segment.baseRevision(),
            lastBatch.getRevision(),
            lastBatch.getHistoryHash(),
            fileBytes,
            Math.max(segment.maxTimeMillis(), blockTimeMillis)));
    block.truncateTo(0);
    lastBatch = null;
    blockTimeMillis = 0;
    if (fileBytes >= TARGET_SEGMENT_BYTES) {
      startSegment();
    }
  }

  private void startSegment() {
    segments.add(Segment.createEmpty(getRevision(), segments.getLast().historyHash()));
  }

  private void deleteUnlistedFiles() throws IOException {
    Set<String> listedNames = savedCatalog.getFileBytesByName().keySet();
    for (String name : disk.listNames(directory)) {
      if (DATA_FILE_NAME.matcher(name).matches() && !listedNames.contains(name)) {
        disk.delete(directory.resolve(name));
      }
    }
  }
}
