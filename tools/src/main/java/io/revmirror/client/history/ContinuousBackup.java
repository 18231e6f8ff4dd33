package io.revmirror.client.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.BackupAdmin;
import io.revmirror.client.internal.history.BackupClock;
import io.revmirror.client.internal.history.BackupDirectory;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamFeed;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves every commit of a cluster into a directory, with periodic snapshots, until it is closed. It
 * needs the role {@code admin}. {@link BackupArchive} reads the directory.
 *
 * <p>It resumes where an earlier run ended or crashed, outlasts outages of the cluster, and follows
 * a recovery that has kept its commits. If the cluster has dropped commits that it has not saved,
 * it logs an error, records a {@link HistoryGap} and continues from a new snapshot. It does the
 * same if files vanish. On a full disk it keeps expiring old files and tries again. It fails with
 * {@code HISTORY_MISMATCH} if the cluster has lost a saved commit, or if that cannot be checked.
 */
public final class ContinuousBackup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuousBackup.class);
  private static final long SAVE_INTERVAL_MILLIS = 200;
  private static final long RECONNECT_DELAY_MILLIS = 500;
  private static final long RETRY_DELAY_MILLIS = 5000;
  private static final long SNAPSHOT_RETRY_MILLIS = 60_000;
  private static final long MIN_CHECK_INTERVAL_MILLIS = 1000;
  private static final long CHECK_INTERVAL_MILLIS_PER_SEGMENT = 10;

  /** The only node that still has the history may just be reconnecting. */
  private static final int REFUSALS_BEFORE_GAP = 3;

  private static final Set<ErrorCode> RETRYABLE_CODES =
      Set.of(ErrorCode.COMPACTED, ErrorCode.SNAPSHOT_UNAVAILABLE, ErrorCode.CLOSED);

  private final Environment environment;
  private final BackupAdmin admin;
  private final ChangeStream stream;
  private final ArchiveWriter writer;
  private final BackupClock clock;
  private final Path directory;
  private final CompletableFuture<@Nullable Void> closeRequest = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private @Nullable CompletableFuture<SnapshotManifest> download;
  private long snapshotFailureMillis = -SNAPSHOT_RETRY_MILLIS;
  private long nextCheckMillis;
  private int refusalCount;

  private ContinuousBackup(
      Environment environment,
      BackupAdmin admin,
      List<Endpoint> endpoints,
      ArchiveWriter writer,
      BackupClock clock,
      Path directory) {
    this.environment = environment;
    this.admin = admin;
    this.writer = writer;
    this.clock = clock;
    this.directory = directory;
    Catalog catalog = writer.getSavedCatalog();
    stream =
        new ChangeStream(
            environment,
            new ClusterSelector(endpoints, catalog.clusterId()),
            catalog.findPosition(catalog.getLastRevision()),
            MirrorStatus.BACKUP_NAME,
            () -> writer.getSavedCatalog().getRestorableRevision());
  }

  /**
   * Starts a backup, and blocks until {@code directory} has a snapshot.
   *
   * @param tlsConfig null for nodes on loopback without TLS
   * @param expectedClusterId null for the cluster that has a majority of {@code endpoints}
   * @param directory absent, empty, or an earlier continuous backup of the same cluster
   */
  public static ContinuousBackup start(
      List<Endpoint> endpoints,
      @Nullable TlsConfig tlsConfig,
      @Nullable UUID expectedClusterId,
      Path directory,
      BackupSchedule schedule)
      throws IOException {
    return startWithStoredSchedule(
        endpoints, tlsConfig, expectedClusterId, directory, _ -> schedule);
  }

  /**
   * Like {@link #start}, with the schedule that {@code directory} has once it is locked. An earlier
   * {@link #readSchedule} returns the default if the directory's volume is not mounted yet.
   *
   * @param scheduleUpdate maps that schedule to the one of this run. It must be idempotent.
   */
  public static ContinuousBackup startWithStoredSchedule(
      List<Endpoint> endpoints,
      @Nullable TlsConfig tlsConfig,
      @Nullable UUID expectedClusterId,
      Path directory,
      UnaryOperator<BackupSchedule> scheduleUpdate)
      throws IOException {
    ZstdLibrary.requireLoaded();
    StreamPosition current =
        readPosition(new ClusterSelector(endpoints, expectedClusterId), tlsConfig, directory);
    UUID clusterId =
        findCatalog(directory)
            .map(Catalog::clusterId)
            .filter(current.history().predecessorIds()::contains)
            .orElse(current.clusterId());
    BackupAdmin admin =
        new BackupAdmin(new ClusterSelector(endpoints, current.clusterId()), tlsConfig);
    BackupClock clock =
        new BackupClock(System::currentTimeMillis, System::nanoTime, admin::verifyLocalClock);
    ArchiveWriter writer;
    try {
      writer = ArchiveWriter.open(new LocalDisk(), directory, clusterId, scheduleUpdate, clock);
    } catch (IOException | RuntimeException e) {
      admin.close();
      throw e;
    }
    ContinuousBackup backup =
        new ContinuousBackup(
            SystemEnvironment.create(tlsConfig), admin, endpoints, writer, clock, directory);
    try {
      if (writer.getRevision() == 0) {
        backup.continueFromSnapshot();
      }
    } catch (IOException | RuntimeException e) {
      backup.releaseResources();
      throw e;
    }
    Thread.ofPlatform().daemon().name("revmirror-continuous-backup").start(backup::runUntilClosed);
    return backup;
  }

  /**
   * Returns the schedule of the last run in {@code directory}, or the default if there was none.
   */
  public static BackupSchedule readSchedule(Path directory) throws IOException {
    return findCatalog(directory).map(Catalog::schedule).orElse(BackupSchedule.DEFAULT);
  }

  /**
   * Returns the last revision that can be restored from the directory, or 0 if lost files leave
   * none.
   */
  public long getSavedRevision() {
    Catalog catalog = writer.getSavedCatalog();
    StreamPosition saved = catalog.findPosition(catalog.getRestorableRevision());
    if (saved != null) {
      ProcessHistory.DEFAULT.raiseMinReadRevision(
          saved.clusterId(), saved.history(), saved.revision());
    }
    return catalog.getRestorableRevision();
  }

  /** Returns the gaps in the directory, including those of earlier runs. */
  public List<HistoryGap> listGaps() {
    return writer.getSavedCatalog().listGaps();
  }

  /** Returns a future that completes after {@link #close}, or fails if the backup cannot go on. */
  public CompletableFuture<@Nullable Void> getCompletion() {
    return completion.copy();
  }

  /** Saves what has been received and stops. {@link #getCompletion} reports a failure. */
  @Override
  public void close() {
    closeRequest.complete(null);
    completion.exceptionally(_ -> null).join();
  }

  /** During an outage, a backup that has a snapshot continues with its recorded cluster. */
  private static StreamPosition readPosition(
      ClusterSelector selector, @Nullable TlsConfig tlsConfig, Path directory) throws IOException {
    try (Environment environment = SystemEnvironment.create(tlsConfig);
        ChangeStream stream = new ChangeStream(environment, selector)) {
      return Futures.joinFuture(stream.readCurrentPosition());
    } catch (UnavailableException e) {
      Catalog catalog =
          findCatalog(directory)
              .filter(stored -> stored.getLastRevision() > 0)
              .orElseThrow(() -> e);
      UUID expectedId = selector.expectedClusterId();
      return new StreamPosition(
          expectedId == null || catalog.hasClusterId(expectedId) ? catalog.clusterId() : expectedId,
          ClusterHistory.EMPTY,
          0);
    }
  }

  private static Optional<Catalog> findCatalog(Path directory) throws IOException {
    return BackupDirectory.list(new LocalDisk(), directory).findCatalog();
  }

  private void runUntilClosed() {
    try (Closeable _ = this::releaseResources) {
      while (!closeRequest.isDone()) {
        runUntilFailure();
      }
      writer.verifyLastRevision();
      writer.saveCatalog();
      if (getSavedRevision() < writer.getRevision()) {
        throw Failures.fromCode(
            ErrorCode.CORRUPT_DATA,
            "revision %d cannot be restored from %s, which has lost files; run the backup again"
                .formatted(writer.getRevision(), directory));
      }
    } catch (IOException | RuntimeException | Error e) {
      LOGGER.error("The backup has stopped: {}", e.toString());
      completion.completeExceptionally(e);
    }
    completion.complete(null);
  }

  /** Returns on a close request, or when it is time to retry after a failure. */
  private void runUntilFailure() throws IOException {
    long startRevision = writer.getRevision();
    try {
      saveProgress();
      if (refusalCount >= REFUSALS_BEFORE_GAP) {
        writer
            .getSavedCatalog()
            .requirePosition(
                writer.getRevision(), "use a new directory, and keep this one to read or restore");
        continueFromSnapshot();
      }
      followStream();
    } catch (IOException | RuntimeException e) {
      if (!isRetryable(e)) {
        throw e;
      }
      boolean isCompacted =
          e instanceof RevmirrorException failure && failure.getCode() == ErrorCode.COMPACTED;
      refusalCount = isCompacted && writer.getRevision() == startRevision ? refusalCount + 1 : 0;
      LOGGER.warn(
          "The backup cannot continue after revision {}, and tries again: {}",
          writer.getRevision(),
          e.getMessage());
      waitUnlessClosed(isCompacted ? RECONNECT_DELAY_MILLIS : RETRY_DELAY_MILLIS);
    }
  }

  private boolean isRetryable(@Nullable Throwable error) {
    return switch (error) {
      case null -> false;
      case UnavailableException _ -> true;
      case RevmirrorException failure when RETRYABLE_CODES.contains(failure.getCode()) -> true;
      case IOException _ ->
          Files.notExists(directory)
              || (Files.isReadable(directory) && Files.isWritable(directory));
      default -> isRetryable(error.getCause());
    };
  }

  private void followStream() throws IOException {
    CompletableFuture<?> feedEnd;
    try (StreamFeed feed =
        stream.follow(
            writer.getRevision(), OptionalLong.of(writer.getHistoryHash()), new WriterListener())) {
      feedEnd = feed.getCompletion();
      while (!feedEnd.isDone() && !closeRequest.isDone()) {
        advancePeriodicSnapshot();
        waitUnlessClosed(SAVE_INTERVAL_MILLIS);
        admin.setSelector(stream.getSelector());
        saveProgress();
      }
    }
    Futures.joinFuture(feedEnd);
  }

  private void saveProgress() throws IOException {
    if (clock.getElapsedMillis() >= nextCheckMillis) {
      writer.checkFiles();
      nextCheckMillis =
          clock.getElapsedMillis()
              + MIN_CHECK_INTERVAL_MILLIS
              + CHECK_INTERVAL_MILLIS_PER_SEGMENT * writer.getSavedCatalog().segments().size();
    }
    writer.expireHistory();
    writer.saveCatalog();
  }

  /** A snapshot is added once the stream has passed it, so that it starts no gap. */
  private void advancePeriodicSnapshot() throws IOException {
    if (download == null) {
      boolean isRestorable = getSavedRevision() == writer.getSavedCatalog().getLastRevision();
      long delayMillis = isRestorable ? SNAPSHOT_RETRY_MILLIS : RETRY_DELAY_MILLIS;
      if (clock.getElapsedMillis() - snapshotFailureMillis >= delayMillis
          && writer.isSnapshotDue()) {
        download = admin.downloadSnapshot(writer.beginDownload());
      }
    } else if (download.isCompletedExceptionally()) {
      LOGGER.error(
          "The backup's snapshot failed, and is repeated within a minute: {}",
          download.exceptionNow().toString());
      snapshotFailureMillis = clock.getElapsedMillis();
      download = null;
    } else if (download.isDone() && download.resultNow().revision() <= writer.getRevision()) {
      SnapshotManifest manifest = download.resultNow();
      download = null;
      writer.addSnapshot(manifest);
    }
  }

  private void continueFromSnapshot() throws IOException {
    long previousRevision = writer.getRevision();
    UUID clusterId = Futures.joinFuture(stream.readCurrentPosition()).clusterId();
    admin.setSelector(stream.getSelector());
    // A periodic download uses the same file, so it must end first.
    CompletableFuture<?> previous = download == null ? CompletableFuture.allOf() : download;
    download = null;
    CompletableFuture<SnapshotManifest> snapshot =
        previous.handle((_, _) -> writer.beginDownload()).thenCompose(admin::downloadSnapshot);
    Futures.joinFuture(CompletableFuture.anyOf(snapshot, closeRequest));
    if (snapshot.isDone()) {
      SnapshotManifest manifest = Futures.joinFuture(snapshot);
      // No history hash spans a gap, so the stream checks the cluster before and after the
      // download.
      StreamPosition current = Futures.joinFuture(stream.readCurrentPosition());
      if (!current.clusterId().equals(clusterId) || current.revision() < manifest.revision()) {
        throw Failures.fromCode(
            ErrorCode.SNAPSHOT_UNAVAILABLE, "the cluster was recovered during the download");
      }
      writer.addSnapshot(manifest);
      writer.recordHistory(clusterId, current.history());
      writer.saveCatalog();
      if (previousRevision > 0) {
        LOGGER.error(
            "The backup has a gap: the cluster dropped revisions {} to {} before they were saved. It continues from a new snapshot.",
            previousRevision + 1,
            writer.getRevision());
      }
    }
  }

  private void waitUnlessClosed(long delayMillis) {
    Futures.waitForSuccess(closeRequest, delayMillis);
  }

  private void releaseResources() throws IOException {
    stream.close();
    admin.close();
    environment.close();
    writer.close();
  }

  private final class WriterListener implements StreamListener {
    @Override
    public boolean onBatch(ChangeBatch batch) {
      try {
        writer.appendBatch(batch);
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onConfirmed(long nanos) {
      writer.recordConfirmation(nanos);
    }

    @Override
    public void onHistory(UUID clusterId, ClusterHistory history) {
      writer.recordHistory(clusterId, history);
    }

    @Override
    public void onRevocations(RevokedIdentities revocations) {
      writer.recordRevocations(revocations);
    }
  }
}
