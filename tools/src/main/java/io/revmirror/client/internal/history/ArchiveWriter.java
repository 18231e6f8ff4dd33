package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only writer of a backup directory. Thread-safe. Nothing is visible to readers, or survives a
 * crash, until {@link #saveCatalog}. A method that fails with an {@link IOException} can be called
 * again.
 *
 * <p>Another backup's files can appear at any time. So a run writes only files with its own {@link
 * RunId}, deletes only those of its own backup, and stops once it sees another backup's catalog.
 */
public final class ArchiveWriter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);
  private static final int TARGET_BLOCK_BYTES = 1 << 20;

  /** A segment is the unit of parallel reading and of retention. */
  private static final int TARGET_SEGMENT_BYTES = 32 << 20;

  /** How often a damaged file is read again, to find that an intact copy has replaced it. */
  private static final long RECHECK_INTERVAL_MILLIS = 60_000;

  private final Disk disk;
  private final Path directory;
  private final RunId runId;
  private final Path downloadPath;
  private final BackupSchedule schedule;
  private final BackupClock clock;
  private final long uptimeOffsetMillis;
  private final List<SnapshotEntry> snapshots;
  private final List<Segment> segments;
  private final ByteWriter block = new ByteWriter();
  private final Set<String> lostFileNames = new TreeSet<>();

  /** The content of the last segment if this run wrote it, for {@link #repairOpenSegment}. */
  private final List<byte[]> openSegmentBlocks = new ArrayList<>();

  /** The lost files that have their length, so that only reading them shows the damage. */
  private final Set<String> corruptFileNames = ConcurrentHashMap.newKeySet();

  private Closeable lock;
  private volatile Catalog savedCatalog;
  private long confirmedTimeMillis;

  /** The uptime at which the store last had no commit beyond the appended ones, in this run. */
  private long confirmedUptimeMillis = Long.MIN_VALUE;

  private long downloadUptimeMillis;
  private @Nullable RevokedIdentities revocations;
  private UUID clusterId;
  private @Nullable ClusterHistory history;
  private long nextRecheckMillis;
  private boolean hasWarnedOfSkew;

  /** The last batch in {@code block}. */
  private @Nullable ChangeBatch lastBatch;

  private LongSummaryStatistics blockTimesMillis = new LongSummaryStatistics();

  private ArchiveWriter(
      Disk disk, Path directory, Closeable lock, Catalog catalog, BackupClock clock) {
    this.disk = disk;
    this.directory = directory;
    runId = catalog.runId();
    downloadPath = directory.resolve(runId.formatName(BackupDirectory.DOWNLOAD_PREFIX));
    this.lock = lock;
    schedule = catalog.schedule();
    this.clock = clock;
    savedCatalog = catalog;
    uptimeOffsetMillis = catalog.uptimeMillis() - clock.getElapsedMillis();
    snapshots = new ArrayList<>(catalog.snapshots());
    segments = new ArrayList<>(catalog.segments());
    confirmedTimeMillis = catalog.confirmedTimeMillis();
    revocations = catalog.revocations();
    clusterId = catalog.clusterId();
    history = catalog.history();
  }

  /**
   * Continues the backup of {@code clusterId}, which needs no free space, or starts one in an empty
   * or absent directory.
   *
   * @param scheduleUpdate maps the schedule of the catalog that is continued to that of this run
   */
  public static ArchiveWriter open(
      Disk disk,
      Path directory,
      UUID clusterId,
      UnaryOperator<BackupSchedule> scheduleUpdate,
      BackupClock clock)
      throws IOException {
    clock.verifyLocalClock();
    disk.createDirectories(directory);
    BackupDirectory files = BackupDirectory.list(disk, directory);
    if (files.findCatalog().isEmpty() && !files.isEmpty()) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED, directory + " is neither empty nor a continuous backup");
    }
    Closeable lock = disk.acquireLock(directory.resolve(BackupDirectory.LOCK_NAME));
    try {
      files = BackupDirectory.list(disk, directory);
      Catalog catalog =
          files
              .findCatalog()
              .map(stored -> stored.createForNextRun(scheduleUpdate.apply(stored.schedule())))
              .orElseGet(
                  () ->
                      Catalog.createEmpty(clusterId, scheduleUpdate.apply(BackupSchedule.DEFAULT)));
      if (!catalog.clusterId().equals(clusterId)) {
        throw Failures.fromCode(
            ErrorCode.CLUSTER_MISMATCH,
            "%s is a backup of cluster %s, not %s"
                .formatted(directory, catalog.clusterId(), clusterId));
      }
      files.checkUnlistedFiles(catalog);
      ArchiveWriter writer = new ArchiveWriter(disk, directory, lock, catalog, clock);
      if (catalog.snapshots().isEmpty()) {
        writer.saveCatalog();
      }
      writer.verifyLastRevision();
      writer.savedCatalog = writer.createCatalog();
      return writer;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the file that {@link #addSnapshot} takes. Call it before requesting the snapshot. */
  public synchronized Path beginDownload() {
    downloadUptimeMillis = getUptimeMillis();
    if (isSpaceLow() && segments.getLast().fileBytes() > 0) {
      // A segment that continues beyond the snapshot would expire only with the next one.
      startSegment();
    }
    return downloadPath;
  }

  /** Returns the last appended revision, or 0 before the first snapshot. */
  public synchronized long getRevision() {
    if (lastBatch != null) {
      return lastBatch.getRevision();
    }
    return segments.isEmpty() ? 0 : segments.getLast().lastRevision();
  }

  /** Returns the history hash of {@link #getRevision}, which must not be 0. */
  public synchronized long getHistoryHash() {
    return lastBatch != null ? lastBatch.getHistoryHash() : segments.getLast().historyHash();
  }

  public Catalog getSavedCatalog() {
    return savedCatalog;
  }

  public synchronized void appendBatch(ChangeBatch batch) throws IOException {
    if (!batch.hasCommits()) {
      return;
    }
    requireSuccessor(batch, getRevision(), getHistoryHash());
    long timeMillis = OriginSection.readTimeMillis(batch).orElse(0);
    // The commit was made between the last confirmation and now.
    boolean isLive = confirmedUptimeMillis >= getUptimeMillis() - BackupClock.MAX_SKEW_MILLIS;
    boolean isTimeVerified = isLive && timeMillis > 0 && clock.verifyCommitTime(timeMillis);
    if (timeMillis > 0) {
      blockTimesMillis.accept(timeMillis);
    }
    if (isLive && timeMillis > 0 && !isTimeVerified && !hasWarnedOfSkew) {
      hasWarnedOfSkew = true;
      LOGGER.warn(
          "The time of revision {} differs from this host's clock by over {} ms. The states next to such commits can be selected only by revision; synchronize the clocks.",
          batch.getRevision(),
          BackupClock.MAX_SKEW_MILLIS);
    }
    BlockCodec.writeBatch(block, batch, isTimeVerified);
    lastBatch = batch;
    if (block.getSize() >= TARGET_BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** Throws unless {@code batch} continues the backup's history at {@code revision}. */
  public static void requireSuccessor(ChangeBatch batch, long revision, long historyHash) {
    if (batch.getBaseRevision() != revision || batch.getBaseHistoryHash() != historyHash) {
      throw ChangeStream.createMismatchFailure(revision);
    }
  }

  /**
   * Adds the downloaded snapshot. If it is ahead of {@link #getRevision}, the backup continues from
   * it, and the revisions in between are a gap.
   */
  public synchronized void addSnapshot(SnapshotManifest manifest) throws IOException {
    long timeMillis = clock.verifyLocalClock() ? clock.getTimeMillis() : SnapshotEntry.UNKNOWN_TIME;
    writeBlock();
    prepareDataFile();
    if (manifest.revision() <= getRevision() && createReader().contradictsSnapshot(manifest)) {
      throw ChangeStream.createMismatchFailure(manifest.revision());
    }
    SnapshotEntry entry;
    try (DiskFile file = disk.openForReading(downloadPath)) {
      entry =
          new SnapshotEntry(
              manifest.revision(), timeMillis, file.getSize(), getUptimeMillis(), runId);
    }
    disk.rename(downloadPath, directory.resolve(entry.getFileName()));
    disk.syncDirectory(directory);
    if (!snapshots.isEmpty() && snapshots.getLast().revision() == entry.revision()) {
      String replacedName = snapshots.removeLast().getFileName();
      lostFileNames.remove(replacedName);
      corruptFileNames.remove(replacedName);
    }
    snapshots.add(entry);
    if (manifest.revision() > getRevision()) {
      openSegmentBlocks.clear();
      segments.add(Segment.createEmpty(manifest.revision(), manifest.historyHash(), runId));
      confirmTime(downloadUptimeMillis);
      revocations = BackupAttachment.decode(manifest).revocations();
    } else if (segments.getLast().fileBytes() > 0) {
      startSegment();
    }
  }

  /** Records that the store had no commit beyond the appended ones at {@code nanos}. */
  public synchronized void recordConfirmation(long nanos) {
    confirmTime(uptimeOffsetMillis + clock.toElapsedMillis(nanos));
  }

  private void confirmTime(long uptimeMillis) {
    confirmedUptimeMillis = uptimeMillis;
    if (clock.verifyNotAhead()) {
      confirmedTimeMillis = clock.getTimeMillis() - (getUptimeMillis() - uptimeMillis);
    }
  }

  /** Records the cluster that continues the appended revisions, and its history. */
  public synchronized void recordHistory(UUID currentId, ClusterHistory currentHistory) {
    clusterId = currentId;
    history = currentHistory;
  }

  /** Call it before appending the batches that follow a change of the list. */
  public synchronized void recordRevocations(RevokedIdentities currentRevocations) {
    revocations = currentRevocations;
  }

  /**
   * Returns whether the snapshot interval has passed, the last revision needs a lost file, or the
   * disk is about to fill.
   */
  public synchronized boolean isSnapshotDue() {
    Catalog catalog = savedCatalog;
    return catalog.getRestorableRevision() < catalog.getLastRevision()
        || isSpaceLow()
        || catalog
            .findNewestIntactSnapshot()
            .filter(
                newest ->
                    getRevision() > newest.revision()
                        && isOlderThan(newest, schedule.snapshotInterval()))
            .isPresent();
  }

  /**
   * Deletes the files that no state within the retention needs, once it has read the snapshot that
   * replaces them. It writes nothing, so it works on a full disk. After a crash before the next
   * {@link #saveCatalog}, they count as lost.
   */
  public void expireHistory() throws IOException {
    long firstRevision = getFirstSnapshotRevision();
    for (SnapshotEntry base : savedCatalog.snapshots().reversed()) {
      if (base.revision() > firstRevision
          && isOlderThan(base, schedule.retention())
          && verifyFile(base.getFileName())) {
        deleteFilesBefore(base);
        return;
      }
    }
  }

  /** Like {@link #checkFiles}, and reads the files that a restore of the last revision needs. */
  public void verifyLastRevision() {
    corruptFileNames.removeIf(createReader()::verifyFile);
    Catalog catalog = createCatalog();
    long baseRevision =
        catalog.snapshots().reversed().stream()
            .filter(snapshot -> verifyFile(snapshot.getFileName()))
            .mapToLong(SnapshotEntry::revision)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    for (Segment segment : catalog.segments()) {
      if (segment.lastRevision() > baseRevision) {
        verifyFile(segment.getFileName());
      }
    }
    checkFiles();
  }

  /** Opens every file, to find those that have been lost or put back. */
  public void checkFiles() {
    if (clock.getElapsedMillis() >= nextRecheckMillis) {
      corruptFileNames.removeIf(createReader()::verifyFile);
      nextRecheckMillis = clock.getElapsedMillis() + RECHECK_INTERVAL_MILLIS;
    }
    Set<String> names = new TreeSet<>(createCatalog().checkFiles(disk, directory).lostFileNames());
    synchronized (this) {
      names.addAll(corruptFileNames);
      lostFileNames.retainAll(names);
      names.forEach(this::recordLoss);
    }
  }

  public synchronized void saveCatalog() throws IOException {
    if (!disk.exists(directory.resolve(BackupDirectory.LOCK_NAME))) {
      lock.close();
      disk.createDirectories(directory);
      lock = disk.acquireLock(directory.resolve(BackupDirectory.LOCK_NAME));
      checkFiles();
    }
    writeBlock();
    BackupDirectory files = listOwnDirectory();
    Catalog catalog = createCatalog();
    CatalogFile.writeCatalog(disk, directory, catalog);
    savedCatalog = catalog;
    files.deleteOldCatalogs(runId);
  }

  @Override
  public synchronized void close() throws IOException {
    lock.close();
  }

  /** Throws if another backup has appeared in the directory, as after a late mount. */
  private BackupDirectory listOwnDirectory() throws IOException {
    BackupDirectory files = BackupDirectory.list(disk, directory);
    files.requireSameBackup(createCatalog());
    return files;
  }

  /** Readers take a data file without its run's catalog for the loss of that catalog. */
  private void prepareDataFile() throws IOException {
    if (!listOwnDirectory().hasCatalogOf(runId)) {
      CatalogFile.writeCatalog(disk, directory, savedCatalog);
    }
  }

  private synchronized Catalog createCatalog() {
    return new Catalog(
        runId,
        savedCatalog.legacyRevision(),
        clusterId,
        schedule,
        confirmedTimeMillis,
        getUptimeMillis(),
        revocations,
        history,
        snapshots,
        segments,
        lostFileNames);
  }

  /**
   * Returns whether the segments after the newest snapshot exceed the free space, while another
   * snapshot still fits. They can expire only after that snapshot, which a full disk cannot take.
   */
  private boolean isSpaceLow() {
    if (snapshots.isEmpty()) {
      return false;
    }
    SnapshotEntry newest = snapshots.getLast();
    long segmentBytes =
        segments.stream()
            .filter(segment -> segment.baseRevision() >= newest.revision())
            .mapToLong(Segment::fileBytes)
            .sum();
    long usableBytes = disk.getUsableBytes(directory);
    return newest.fileBytes() < usableBytes && usableBytes < segmentBytes;
  }

  private long getUptimeMillis() {
    return uptimeOffsetMillis + clock.getElapsedMillis();
  }

  private boolean isOlderThan(SnapshotEntry snapshot, Duration age) {
    return getUptimeMillis() - snapshot.uptimeMillis() >= age.toMillis();
  }

  private ArchiveReader createReader() {
    return new ArchiveReader(disk, directory, createCatalog());
  }

  private synchronized long getFirstSnapshotRevision() {
    return snapshots.isEmpty() ? 0 : snapshots.getFirst().revision();
  }

  /**
   * Returns whether a listed file is intact. It reads without the lock, so that batches continue.
   */
  private boolean verifyFile(String fileName) {
    ArchiveReader reader = createReader();
    long fileBytes = reader.catalog().getFileBytesByName().getOrDefault(fileName, 0L);
    if (corruptFileNames.contains(fileName)
        || !Catalog.hasLength(disk, directory.resolve(fileName), fileBytes)) {
      return false;
    }
    boolean isIntact = reader.verifyFile(fileName);
    if (!isIntact) {
      corruptFileNames.add(fileName);
      recordLoss(fileName);
    }
    return isIntact;
  }

  private synchronized void deleteFilesBefore(SnapshotEntry base) throws IOException {
    BackupDirectory files = listOwnDirectory();
    while (segments.size() > 1 && segments.get(1).baseRevision() <= base.revision()) {
      if (segments.getFirst().fileBytes() > 0) {
        disk.delete(directory.resolve(segments.getFirst().getFileName()));
      }
      corruptFileNames.remove(segments.removeFirst().getFileName());
    }
    while (snapshots.getFirst().revision() < base.revision()) {
      disk.delete(directory.resolve(snapshots.getFirst().getFileName()));
      corruptFileNames.remove(snapshots.removeFirst().getFileName());
    }
    files.deleteExpiredFiles(createCatalog());
  }

  private synchronized void recordLoss(String fileName) {
    if (lostFileNames.add(fileName)) {
      LOGGER.error("The backup file {} is missing or damaged", directory.resolve(fileName));
    }
  }

  /**
   * Rewrites the last segment if it is too short. It is the only data file that changes under its
   * name, so an earlier copy of this run can replace it.
   */
  private void repairOpenSegment() throws IOException {
    if (openSegmentBlocks.isEmpty()) {
      return;
    }
    Segment segment = segments.getLast();
    Path path = directory.resolve(segment.getFileName());
    if (Catalog.hasLength(disk, path, segment.fileBytes())) {
      return;
    }
    prepareDataFile();
    try (DiskFile file = disk.openForWriting(path)) {
      long offset = 0;
      for (byte[] bytes : openSegmentBlocks) {
        file.write(offset, bytes);
        offset += bytes.length;
      }
      file.sync();
    }
    disk.syncDirectory(directory);
    lostFileNames.remove(segment.getFileName());
    LOGGER.warn("The backup file {} was missing or truncated, and has been written again", path);
  }

  private void writeBlock() throws IOException {
    repairOpenSegment();
    if (lastBatch == null) {
      return;
    }
    Segment last = segments.getLast();
    if (!last.runId().equals(runId) || lostFileNames.contains(last.getFileName())) {
      startSegment();
    }
    Segment segment = segments.getLast();
    if (segment.fileBytes() == 0) {
      prepareDataFile();
    }
    byte[] bytes = BlockCodec.encodeBlock(block);
    long fileBytes = segment.fileBytes() + bytes.length;
    try (DiskFile file = disk.openForWriting(directory.resolve(segment.getFileName()))) {
      if (file.getSize() < segment.fileBytes()) {
        throw new IOException(segment.getFileName() + " was deleted or truncated during a write");
      }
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
            Math.max(segment.maxTimeMillis(), blockTimesMillis.getMax()),
            Math.min(segment.minTimeMillis(), blockTimesMillis.getMin()),
            runId));
    openSegmentBlocks.add(bytes);
    block.truncateTo(0);
    lastBatch = null;
    blockTimesMillis = new LongSummaryStatistics();
    if (fileBytes >= TARGET_SEGMENT_BYTES) {
      startSegment();
    }
  }

  private void startSegment() {
    Segment last = segments.getLast();
    openSegmentBlocks.clear();
    if (last.fileBytes() == 0) {
      segments.removeLast();
    }
    segments.add(Segment.createEmpty(last.lastRevision(), last.historyHash(), runId));
  }
}
