package io.revmirror.cli.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.BackupClock;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Measures the continuous backup; see journal/history.md. {@code hour DIR} writes the backup of an
 * hour at 6,600 commits a second. {@code live DIR} follows an embedded node at 25,000 a second.
 */
public final class BackupDriver {
  private static final int HOUR_RATE = 6600;
  private static final int LIVE_RATE = 25_000;
  private static final int LIVE_SECONDS = 40;
  private static final int COMMITS_PER_BATCH = 4;

  /**
   * Every commit with a revision that is a multiple of this writes the key {@code devices/marked}.
   */
  private static final int MARK_INTERVAL = 1_000_000;

  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private BackupDriver() {}

  public static void main(String[] arguments) throws Exception {
    switch (arguments[0]) {
      case "hour" -> writeHour(Path.of(arguments[1]));
      case "live" -> followCluster(Path.of(arguments[1]));
      default -> throw new IllegalArgumentException("expected hour or live: " + arguments[0]);
    }
  }

  private static void writeHour(Path directory) throws IOException {
    Disk disk = new LocalDisk();
    UUID clusterId = UUID.randomUUID();
    long startMillis = System.currentTimeMillis();
    try (ArchiveWriter writer =
            ArchiveWriter.open(
                disk,
                directory,
                clusterId,
                _ -> BackupSchedule.DEFAULT,
                new BackupClock(System::currentTimeMillis, System::nanoTime, () -> true));
        Engine empty = OffHeapEngine.createEmpty(1, 0);
        EngineView view = empty.openView()) {
      Path downloadPath = writer.beginDownload();
      SnapshotFileWriter.writeView(disk, downloadPath, view, clusterId, Runnable::run, 1).join();
      try (SnapshotFile file = SnapshotFile.open(disk, downloadPath)) {
        writer.addSnapshot(file.getManifest());
      }
      List<CommitAuthor> authors =
          IntStream.range(10, 70)
              .mapToObj(index -> CommitAuthor.ofIdentity("api-" + index))
              .toList();
      OriginSection origins = new OriginSection();
      long historyHash = 0;
      long rawBytes = 0;
      long originBytes = 0;
      while (writer.getRevision() <= 3600L * HOUR_RATE) {
        ChangeBatchBuilder builder = new ChangeBatchBuilder(writer.getRevision(), historyHash);
        for (int index = 0; index < COMMITS_PER_BATCH; index++) {
          int authorIndex = RANDOM.nextInt(authors.size());
          long revision = builder.getRevision() + 1;
          builder
              .beginCommit(new TransactionId(authorIndex + 1L, revision / authors.size()))
              .putRow(
                  revision % MARK_INTERVAL == 0
                      ? Keys.fromString("devices/marked")
                      : createKey("devices/", 8_000_000),
                  createValue(),
                  2,
                  2)
              .putRow(createKey("routes/", 4_000_000), createValue(), 2, 2)
              .endCommit();
          origins.addCommit(authors.get(authorIndex));
        }
        byte[] section =
            origins.finishSection(startMillis + 1000 * builder.getRevision() / HOUR_RATE);
        ChangeBatch batch = builder.build(section);
        writer.appendBatch(batch);
        historyHash = batch.getHistoryHash();
        rawBytes += batch.getBytes().length;
        originBytes += section.length;
      }
      writer.saveCatalog();
      System.out.printf(
          "commits %d, raw bytes %d, origin bytes %d, milliseconds %d%n",
          writer.getRevision() - 1,
          rawBytes,
          originBytes,
          System.currentTimeMillis() - startMillis);
    }
  }

  private static void followCluster(Path directory) throws IOException, InterruptedException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      startBackup(cluster, directory.resolve("late")).close();
      try (ContinuousBackup backup = startBackup(cluster, directory.resolve("live"))) {
        generateLoad(client, backup);
      }
      long revision = client.readFresh(View::getRevision).value();
      long startNanos = System.nanoTime();
      try (ContinuousBackup backup = startBackup(cluster, directory.resolve("late"))) {
        while (backup.getSavedRevision() < revision) {
          Thread.sleep(10);
        }
        System.out.printf(
            "caught up with %d commits in %d ms, gaps %s%n",
            revision - 1, (System.nanoTime() - startNanos) / 1_000_000, backup.listGaps());
      }
    }
  }

  private static void generateLoad(StoreClient client, ContinuousBackup backup)
      throws InterruptedException {
    Semaphore permits = new Semaphore(2000);
    AtomicLong revision = new AtomicLong(1);
    long startNanos = System.nanoTime();
    long sentCount = 0;
    for (int second = 5; second <= LIVE_SECONDS; second += 5) {
      long startRevision = revision.get();
      long maxLag = 0;
      while (System.nanoTime() - startNanos < SECONDS.toNanos(second)) {
        long dueCount = (System.nanoTime() - startNanos) * LIVE_RATE / SECONDS.toNanos(1);
        for (; sentCount < dueCount && permits.tryAcquire(); sentCount++) {
          List<byte[]> keys =
              List.of(createKey("devices/", 500_000), createKey("routes/", 500_000));
          List<byte[]> values = List.of(createValue(), createValue());
          var _ =
              client
                  .transactAsync(
                      transaction -> {
                        transaction.put(keys.getFirst(), values.getFirst());
                        transaction.put(keys.getLast(), values.getLast());
                        return true;
                      })
                  .thenAccept(commit -> revision.accumulateAndGet(commit.revision(), Math::max))
                  .whenComplete((_, _) -> permits.release());
        }
        maxLag = Math.max(maxLag, revision.get() - backup.getSavedRevision());
        Thread.sleep(1);
      }
      System.out.printf(
          "second %d: %d commits/s, at most %d not yet synced%n",
          second, (revision.get() - startRevision) / 5, maxLag);
    }
  }

  private static ContinuousBackup startBackup(EmbeddedCluster cluster, Path directory)
      throws IOException {
    return ContinuousBackup.start(
        cluster.getEndpoints(), null, null, directory, BackupSchedule.DEFAULT);
  }

  private static byte[] createKey(String prefix, int keyCount) {
    return Keys.fromString(prefix + RANDOM.nextInt(keyCount));
  }

  private static byte[] createValue() {
    return Keys.fromString(
        "{\"owner\":\"owner-"
            + RANDOM.nextInt(50_000)
            + "\",\"status\":\"active\",\"year\":2024,\"token\":\""
            + Long.toHexString(RANDOM.nextLong())
            + "\"}");
  }
}
