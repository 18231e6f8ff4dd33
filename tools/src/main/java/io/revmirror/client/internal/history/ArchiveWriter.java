package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only writer of a backup directory. Thread-safe. Nothing is visible to readers, or survives a
 * crash, until {@link #saveCatalog}. A method that fails with an {@link IOException} can be called
 * again.
 *
 * <p>Another backup's files can appear at any time, and look like those of an interrupted write. So
 * a run deletes only the listed files that expire, and keeps whatever it cannot prove to be its
 * own.
 */
public final class ArchiveWriter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);
  private static final int TARGET_BLOCK_BYTES = 1 << 20;

  /** A segment is the unit of parallel reading and of retention. */
  private static final int TARGET_SEGMENT_BYTES = 32 << 20;

  /** How often a damaged file is read again, to find that an intact copy has replaced it. */
  private static final long RECHECK_INTERVAL_MILLIS = 60_000;

  private static final String LOCK_NAME = "lock";
  private static final String DOWNLOAD_NAME = "download";
  private static final Pattern DOWNLOAD_FILE_NAME =
      Pattern.compile(
          DOWNLOAD_NAME
              + "((\\.[0-9a-f]+)?"
              + Pattern.quote(SnapshotFileWriter.TEMPORARY_SUFFIX)
              + ")?");
  private static final Pattern DATA_FILE_NAME = Pattern.compile("[0-9]{19}\\.(segment|snapshot)");
  private static final Set<String> NAMES_BEFORE_CATALOG =
      Set.of(LOCK_NAME, CatalogFile.TEMPORARY_NAME, "lost+found");

  private enum CatalogState {
    OWN,
    FOREIGN,
    ABSENT_OR_DAMAGED
  }

  private final Disk disk;
  private final Path directory;
  private final Path downloadPath;
  private final BackupSchedule schedule;
  private final BackupClock clock;
  private final long uptimeOffsetMillis;
  private final List<SnapshotEntry> snapshots;
  private final List<Segment> segments;
  private final ByteWriter block = new ByteWriter();
  private final Set<String> lostFileNames = new TreeSet<>();

  /** The lost files that have their length, so that only reading them shows the damage. */
  private final Set<String> corruptFileNames = ConcurrentHashMap.newKeySet();

  private Closeable lock;
  private @Nullable Object directoryKey;
  private volatile Catalog savedCatalog;
  private long confirmedTimeMillis;

  /** Like {@code confirmedTimeMillis}, but also from a local clock that no other agrees with. */
  private long localConfirmationMillis;

  private long downloadUptimeMillis;
  private @Nullable RevokedIdentities revocations;
  private long term;
  private long nextRecheckMillis;
  private boolean isLastTimeVerified;
  private boolean hasWarnedOfSkew;
  private boolean isDisplaced;

  /** The segment that may end with the bytes of a failed write of this run. */
  private @Nullable String interruptedSegmentName;

  /** The last batch in {@code block}. */
  private @Nullable ChangeBatch lastBatch;

  private LongSummaryStatistics blockTimesMillis = new LongSummaryStatistics();

  private ArchiveWriter(
      Disk disk,
      Path directory,
      Closeable lock,
      Catalog catalog,
      BackupSchedule schedule,
      BackupClock clock) {
    this.disk = disk;
    this.directory = directory;
    downloadPath = directory.resolve(DOWNLOAD_NAME);
    this.lock = lock;
    this.schedule = schedule;
    this.clock = clock;
    savedCatalog = catalog;
    uptimeOffsetMillis = catalog.uptimeMillis() - clock.getElapsedMillis();
    snapshots = new ArrayList<>(catalog.snapshots());
    segments = new ArrayList<>(catalog.segments());
    confirmedTimeMillis = catalog.confirmedTimeMillis();
    localConfirmationMillis = confirmedTimeMillis;
    revocations = catalog.revocations();
    term = catalog.term();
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
    if (!CatalogFile.exists(disk, directory)
        && !NAMES_BEFORE_CATALOG.containsAll(disk.listNames(directory))) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED, directory + " is neither empty nor a continuous backup");
    }
    Closeable lock = disk.acquireLock(directory.resolve(LOCK_NAME));
    try {
      if (!CatalogFile.exists(disk, directory)) {
        BackupSchedule schedule = scheduleUpdate.apply(BackupSchedule.DEFAULT);
        CatalogFile.writeCatalog(
            disk,
            directory,
            new Catalog(clusterId, schedule, 0, 0, null, 0, List.of(), List.of(), Set.of()),
            name -> {
              if (disk.exists(directory.resolve(name))) {
                throw createForeignBackupFailure(directory);
              }
            });
      }
      Catalog catalog = CatalogFile.readCatalog(disk, directory);
      if (!catalog.clusterId().equals(clusterId)) {
        throw Failures.fromCode(
            ErrorCode.CLUSTER_MISMATCH,
            "%s is a backup of cluster %s, not %s"
                .formatted(directory, catalog.clusterId(), clusterId));
      }
      BackupSchedule schedule = scheduleUpdate.apply(catalog.schedule());
      ArchiveWriter writer = new ArchiveWriter(disk, directory, lock, catalog, schedule, clock);
      writer.verifyLastRevision();
      writer.isLastTimeVerified = writer.createReader().isLastTimeVerified();
      writer.checkUnlistedFiles();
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
    isLastTimeVerified =
        timeMillis > 0
            && clock.verifyCommitTime(
                batch.getRevision(), timeMillis, localConfirmationMillis, isLastTimeVerified);
    if (timeMillis > 0) {
      blockTimesMillis.accept(timeMillis);
    }
    if (timeMillis > 0 && !isLastTimeVerified && !hasWarnedOfSkew) {
      hasWarnedOfSkew = true;
      LOGGER.warn(
          "The time of revision {} is unverified: a member's clock differs from this host's by over {} ms, or the commit arrived late while a member was unreachable. The states next to such commits can be selected only by revision; synchronize the clocks.",
          batch.getRevision(),
          BackupClock.MAX_SKEW_MILLIS);
    }
    BlockCodec.writeBatch(block, batch, isLastTimeVerified);
    lastBatch = batch;
    if (block.getSize() >= TARGET_BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** Throws unless {@code batch} continues the backup's history at {@code revision}. */
  public static void requireSuccessor(ChangeBatch batch, long revision, long historyHash) {
    if (batch.getBaseRevision() != revision || batch.getBaseHistoryHash() != historyHash) {
      throw createMismatchFailure(revision);
    }
  }

  static RevmirrorException createMismatchFailure(long revision) {
    return Failures.fromCode(
        ErrorCode.HISTORY_MISMATCH,
        "the cluster's history differs from the backup's or watch's at revision " + revision);
  }

  /**
   * Adds the downloaded snapshot. If it is ahead of {@link #getRevision}, the backup continues from
   * it, and the revisions in between are a gap.
   */
  public synchronized void addSnapshot(SnapshotManifest manifest) throws IOException {
    long timeMillis = clock.verifyLocalClock() ? clock.getTimeMillis() : SnapshotEntry.UNKNOWN_TIME;
    writeBlock();
    requireSameBackup();
    if (manifest.revision() <= getRevision() && createReader().contradictsSnapshot(manifest)) {
      throw createMismatchFailure(manifest.revision());
    }
    SnapshotEntry entry;
    try (DiskFile file = disk.openForReading(downloadPath)) {
      entry = new SnapshotEntry(manifest.revision(), timeMillis, file.getSize(), getUptimeMillis());
    }
    if (!createCatalog().getFileBytesByName().containsKey(entry.getFileName())) {
      quarantineFile(entry.getFileName());
    }
    disk.rename(downloadPath, directory.resolve(entry.getFileName()));
    disk.syncDirectory(directory);
    snapshots.removeIf(replaced -> replaced.revision() == entry.revision());
    snapshots.add(entry);
    lostFileNames.remove(entry.getFileName());
    corruptFileNames.remove(entry.getFileName());
    if (manifest.revision() > getRevision()) {
      segments.add(Segment.createEmpty(manifest.revision(), manifest.historyHash()));
      confirmTime(() -> clock.getTimeMillis() - (getUptimeMillis() - downloadUptimeMillis));
      revocations = BackupAttachment.decode(manifest).revocations();
    } else if (segments.getLast().fileBytes() > 0) {
      startSegment();
    }
  }

  public synchronized void recordConfirmation(BatchStream.Confirmation confirmation) {
    if (confirmation.revision() <= getRevision()) {
      confirmTime(() -> clock.toTimeMillis(confirmation.sendNanos()));
      recordTerm(confirmation.term());
    }
  }

  /** Reads {@code timeMillis} after the verification, which may accept a step of the clock. */
  private void confirmTime(LongSupplier timeMillis) {
    boolean isVerified = clock.verifyNotAhead();
    localConfirmationMillis = timeMillis.getAsLong();
    if (isVerified) {
      confirmedTimeMillis = localConfirmationMillis;
    }
  }

  /** Records that the cluster had this history in {@code leaderTerm}. */
  public synchronized void recordTerm(long leaderTerm) {
    term = Math.max(term, leaderTerm);
  }

  /** Call it before appending the batches that follow a change of the list. */
  public synchronized void recordRevocations(RevokedIdentities currentRevocations) {
    revocations = currentRevocations;
  }

  /** Returns whether the snapshot interval has passed, or the last revision needs a lost file. */
  public synchronized boolean isSnapshotDue() {
    Catalog catalog = savedCatalog;
    return catalog.getRestorableRevision() < catalog.getLastRevision()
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
      // Later blocks must not be appended to a damaged last segment.
      if (segment.lastRevision() > baseRevision || segment.equals(catalog.segments().getLast())) {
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
    if (!disk.exists(directory.resolve(LOCK_NAME))) {
      lock.close();
      disk.createDirectories(directory);
      lock = disk.acquireLock(directory.resolve(LOCK_NAME));
      checkFiles();
    }
    writeBlock();
    requireSameBackup();
    Catalog catalog = createCatalog();
    CatalogFile.writeCatalog(
        disk,
        directory,
        catalog,
        name -> {
          requireSameBackup();
          if (readCatalogState(name) != CatalogState.OWN) {
            quarantineFile(name);
          }
        });
    savedCatalog = catalog;
  }

  @Override
  public synchronized void close() throws IOException {
    lock.close();
  }

  /** Throws if another backup has appeared in the directory, as after a late mount. */
  private void requireSameBackup() throws IOException {
    Object currentKey = disk.getDirectoryKey(directory);
    if (!isDisplaced && !currentKey.equals(directoryKey)) {
      adoptDirectory();
      directoryKey = currentKey;
    }
    if (!isDisplaced && !listCatalogNames(CatalogState.FOREIGN).isEmpty()) {
      moveToSubdirectory();
      isDisplaced = true;
    }
    if (isDisplaced) {
      throw createForeignBackupFailure(directory);
    }
  }

  private static RevmirrorException createForeignBackupFailure(Path directory) {
    return Failures.fromCode(
        ErrorCode.PRECONDITION_FAILED,
        directory
            + " now holds another backup, as after a late mount; run the backup again to continue that one");
  }

  /** Throws if a directory that is new to this run lists other files than {@code savedCatalog}. */
  private void adoptDirectory() throws IOException {
    if (!CatalogFile.exists(disk, directory)) {
      return;
    }
    Catalog stored = CatalogFile.readCatalog(disk, directory);
    if (!stored.snapshots().equals(savedCatalog.snapshots())
        || !stored.segments().equals(savedCatalog.segments())) {
      throw createForeignBackupFailure(directory);
    }
    // In a copy of a running backup, one catalog can be later than the other. A displaced catalog
    // can supersede both.
    List<String> foreignNames = listCatalogNames(CatalogState.FOREIGN);
    if (foreignNames.size() == 1
        || stored.supersedesCatalog(
            CatalogFile.readFirstIntactCopy(disk, directory), disk, directory)) {
      for (String name : foreignNames) {
        quarantineFile(name);
      }
    }
  }

  /** Keeps this backup readable, and leaves the directory to the other one. */
  private void moveToSubdirectory() throws IOException {
    Path subdirectory = directory.resolve(generateDisplacedName());
    disk.createDirectories(subdirectory);
    CatalogFile.writeCatalog(disk, subdirectory, savedCatalog, _ -> {});
    for (String name : listCatalogNames(CatalogState.OWN)) {
      disk.delete(directory.resolve(name));
    }
    Set<String> ownNames = new TreeSet<>(savedCatalog.getFileBytesByName().keySet());
    try {
      ownNames.removeAll(CatalogFile.readCatalog(disk, directory).getFileBytesByName().keySet());
    } catch (IOException | RevmirrorException e) {
      ownNames.clear();
      LOGGER.error(
          "All data files stay in {}, whose catalog is unreadable: {}. Make it readable; if it is an earlier catalog of this backup, the next run continues from the displaced one.",
          directory,
          e.toString());
    }
    for (String name : ownNames) {
      if (disk.exists(directory.resolve(name))) {
        disk.rename(directory.resolve(name), subdirectory.resolve(name));
      }
    }
    disk.syncDirectory(subdirectory);
    disk.syncDirectory(directory);
    LOGGER.error("Another backup has replaced this one, which is now in {}", subdirectory);
  }

  /** Renames the file {@code name} if it exists, so that its content is not overwritten. */
  private void quarantineFile(String name) throws IOException {
    if (disk.exists(directory.resolve(name))) {
      Path target = directory.resolve(name + "." + generateDisplacedName());
      disk.rename(directory.resolve(name), target);
      LOGGER.warn("The file {} is damaged or not part of this backup, and is now {}", name, target);
    }
  }

  private static String generateDisplacedName() {
    return CatalogFile.DISPLACED_PREFIX + UUID.randomUUID();
  }

  private List<String> listCatalogNames(CatalogState state) {
    return CatalogFile.NAMES.stream().filter(name -> readCatalogState(name) == state).toList();
  }

  private CatalogState readCatalogState(String name) {
    try {
      return isOwnCatalog(CatalogFile.readCopy(disk, directory.resolve(name)))
          ? CatalogState.OWN
          : CatalogState.FOREIGN;
    } catch (AccessDeniedException _) {
      return CatalogState.FOREIGN;
    } catch (IOException | MalformedDataException _) {
      return CatalogState.ABSENT_OR_DAMAGED;
    }
  }

  /** Also accepts an earlier catalog that was put back. */
  private boolean isOwnCatalog(Catalog stored) {
    boolean hasSameOrigin =
        stored.snapshots().isEmpty()
            || !Collections.disjoint(stored.snapshots(), savedCatalog.snapshots())
            || !Collections.disjoint(stored.snapshots(), snapshots);
    return hasSameOrigin && stored.areSegmentsCoveredBy(segments);
  }

  private synchronized Catalog createCatalog() {
    return new Catalog(
        savedCatalog.clusterId(),
        schedule,
        confirmedTimeMillis,
        getUptimeMillis(),
        revocations,
        term,
        snapshots,
        segments,
        lostFileNames);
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
    requireSameBackup();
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
  }

  private synchronized void recordLoss(String fileName) {
    if (lostFileNames.add(fileName)) {
      LOGGER.error("The backup file {} is missing or damaged", directory.resolve(fileName));
    }
  }

  private void writeBlock() throws IOException {
    if (lastBatch == null) {
      return;
    }
    requireSameBackup();
    Segment last = segments.getLast();
    if (last.fileBytes() > 0
        && (lostFileNames.contains(last.getFileName())
            || !Catalog.hasLength(disk, directory.resolve(last.getFileName()), last.fileBytes()))) {
      recordLoss(last.getFileName());
      startSegment();
    }
    preserveUnlistedBytes();
    Segment segment = segments.getLast();
    interruptedSegmentName = segment.getFileName();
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
            Math.min(segment.minTimeMillis(), blockTimesMillis.getMin())));
    interruptedSegmentName = null;
    block.truncateTo(0);
    lastBatch = null;
    blockTimesMillis = new LongSummaryStatistics();
    if (fileBytes >= TARGET_SEGMENT_BYTES) {
      startSegment();
    }
  }

  /** Makes sure that the next block overwrites only bytes that this run has written. */
  private void preserveUnlistedBytes() throws IOException {
    Segment last = segments.getLast();
    if (last.getFileName().equals(interruptedSegmentName)) {
      return;
    }
    if (last.fileBytes() > 0
        && Catalog.hasLength(disk, directory.resolve(last.getFileName()), last.fileBytes() + 1)) {
      startSegment();
    }
    if (segments.getLast().fileBytes() == 0) {
      quarantineFile(segments.getLast().getFileName());
    }
  }

  private void startSegment() {
    Segment last = segments.getLast();
    segments.add(Segment.createEmpty(last.lastRevision(), last.historyHash()));
  }

  /** Deletes incomplete downloads, and reports the data files that the catalog does not list. */
  private void checkUnlistedFiles() throws IOException {
    Set<String> listedNames = createCatalog().getFileBytesByName().keySet();
    List<String> names = disk.listNames(directory);
    requireSameBackup();
    for (String name : names) {
      if (DOWNLOAD_FILE_NAME.matcher(name).matches()) {
        disk.delete(directory.resolve(name));
      } else if (DATA_FILE_NAME.matcher(name).matches() && !listedNames.contains(name)) {
        LOGGER.warn(
            "The file {} is from an interrupted write or another backup, and never expires",
            directory.resolve(name));
      }
    }
  }
}
