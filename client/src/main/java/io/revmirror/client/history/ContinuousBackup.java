package io.revmirror.client.history;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.BatchStream;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.client.internal.history.SnapshotEntry;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves every commit of a cluster into a directory, with periodic snapshots, until it is closed. It
 * needs the role {@code admin}. {@link BackupArchive} reads the directory.
 *
 * <p>It resumes where an earlier run ended or crashed, and outlasts outages of the cluster. If the
 * cluster has dropped commits that it has not saved, it logs an error, records a {@link HistoryGap}
 * and continues from a new snapshot.
 */
public final class ContinuousBackup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuousBackup.class);
  private static final long SAVE_INTERVAL_MILLIS = 200;
  private static final long RECONNECT_DELAY_MILLIS = 500;
  private static final long SNAPSHOT_RETRY_MILLIS = 60_000;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(10);

  /** The only node that still has the history may just be reconnecting. */
  private static final int REFUSALS_BEFORE_GAP = 3;

  private final Environment environment;
  private final AdminClient admin;
  private final ClusterSelector selector;
  private final ArchiveWriter writer;
  private final BackupSchedule schedule;
  private final CompletableFuture<@Nullable Void> closeRequest = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private @Nullable CompletableFuture<SnapshotManifest> download;
  private long minSnapshotTimeMillis;

  private ContinuousBackup(
      Environment environment,
      AdminClient admin,
      ClusterSelector selector,
      ArchiveWriter writer,
      BackupSchedule schedule) {
    this.environment = environment;
    this.admin = admin;
    this.selector = selector;
    this.writer = writer;
    this.schedule = schedule;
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
    ZstdLibrary.requireLoaded();
    UUID clusterId;
    try (AdminClient admin = AdminClient.create(endpoints, tlsConfig, expectedClusterId)) {
      clusterId =
          requireNonNull(
                  DefaultNodeReport.getStatus(
                      Futures.joinFuture(admin.waitForLeader(CONNECT_TIMEOUT))))
              .clusterId();
    }
    ArchiveWriter writer = ArchiveWriter.open(new LocalDisk(), directory, clusterId, schedule);
    ContinuousBackup backup =
        new ContinuousBackup(
            SystemEnvironment.create(tlsConfig),
            AdminClient.create(endpoints, tlsConfig, clusterId),
            new ClusterSelector(endpoints, clusterId),
            writer,
            schedule);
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
    Disk disk = new LocalDisk();
    return disk.exists(directory.resolve(Catalog.FILE_NAME))
        ? Catalog.readFile(disk, directory).schedule()
        : BackupSchedule.DEFAULT;
  }

  /** Returns the last revision that is synced to the directory. */
  public long getSavedRevision() {
    return writer.getSavedCatalog().getLastRevision();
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

  private void runUntilClosed() {
    try (Closeable _ = this::releaseResources) {
      int refusalCount = 0;
      while (!closeRequest.isDone()) {
        long startRevision = writer.getRevision();
        try {
          if (refusalCount >= REFUSALS_BEFORE_GAP) {
            continueFromSnapshot();
          }
          followStream();
        } catch (RevmirrorException e) {
          requireRetryable(e);
          refusalCount =
              e.getCode() == ErrorCode.COMPACTED && writer.getRevision() == startRevision
                  ? refusalCount + 1
                  : 0;
          LOGGER.warn(
              "The backup cannot continue after revision {}, and tries again: {}",
              writer.getRevision(),
              e.getMessage());
          waitUnlessClosed(
              e.getCode() == ErrorCode.COMPACTED
                  ? RECONNECT_DELAY_MILLIS
                  : 10 * RECONNECT_DELAY_MILLIS);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      LOGGER.error("The backup has stopped: {}", e.toString());
      completion.completeExceptionally(e);
    }
    completion.complete(null);
  }

  private static void requireRetryable(RevmirrorException failure) {
    if (!(failure instanceof UnavailableException)
        && failure.getCode() != ErrorCode.COMPACTED
        && failure.getCode() != ErrorCode.SNAPSHOT_UNAVAILABLE
        && failure.getCode() != ErrorCode.CLOSED) {
      throw failure;
    }
  }

  private void followStream() throws IOException {
    CompletableFuture<?> streamEnd;
    try (BatchStream stream =
        new BatchStream(environment, writer.getRevision(), _ -> {}, this::appendBatch)) {
      streamEnd = stream.start(selector);
      while (!streamEnd.isDone() && !closeRequest.isDone()) {
        BatchStream.Confirmation confirmation = stream.getConfirmation();
        writer.confirmRevision(confirmation.revision(), confirmation.timeMillis());
        advancePeriodicSnapshot();
        writer.expireHistory(environment.currentTimeMillis());
        writer.saveCatalog();
        waitUnlessClosed(SAVE_INTERVAL_MILLIS);
      }
    }
    writer.saveCatalog();
    Futures.joinFuture(streamEnd);
  }

  private boolean appendBatch(ChangeBatch batch) {
    try {
      writer.appendBatch(batch);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A snapshot is added once the stream has passed it, so that it starts no gap. */
  private void advancePeriodicSnapshot() throws IOException {
    long nowMillis = environment.currentTimeMillis();
    SnapshotEntry newest = writer.getSavedCatalog().snapshots().getLast();
    if (download == null) {
      long dueMillis =
          Math.max(
              minSnapshotTimeMillis, newest.timeMillis() + schedule.snapshotInterval().toMillis());
      if (nowMillis >= dueMillis && writer.getRevision() > newest.revision()) {
        download = admin.backup(writer.getDownloadPath(), SNAPSHOT_TIMEOUT);
      }
    } else if (download.isCompletedExceptionally()) {
      LOGGER.error(
          "The backup's periodic snapshot failed, and is repeated in a minute: {}",
          download.exceptionNow().toString());
      minSnapshotTimeMillis = nowMillis + SNAPSHOT_RETRY_MILLIS;
      download = null;
    } else if (download.isDone() && download.resultNow().revision() <= writer.getRevision()) {
      writer.addSnapshot(download.resultNow(), nowMillis);
      download = null;
    }
  }

  private void continueFromSnapshot() throws IOException {
    // A periodic download uses the same file, so it must end first.
    CompletableFuture<?> previous = download == null ? CompletableFuture.allOf() : download;
    download = null;
    CompletableFuture<SnapshotManifest> snapshot =
        previous
            .handle((_, _) -> writer.getDownloadPath())
            .thenCompose(path -> admin.backup(path, SNAPSHOT_TIMEOUT));
    Futures.joinFuture(CompletableFuture.anyOf(snapshot, closeRequest));
    if (snapshot.isDone()) {
      long previousRevision = writer.getRevision();
      writer.addSnapshot(Futures.joinFuture(snapshot), environment.currentTimeMillis());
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
    closeRequest.copy().completeOnTimeout(null, delayMillis, MILLISECONDS).join();
  }

  private void releaseResources() throws IOException {
    admin.close();
    environment.close();
    writer.close();
  }
}
