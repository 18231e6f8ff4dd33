package io.revmirror.bench.drivers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.engine.store.OffHeapEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;

/**
 * Writes a backup file of a data set, and loads one with and without compression. See
 * journal/value-compression.md.
 *
 * <pre>
 * CompressionDriver write FILE fleet|uuid|random ROW_COUNT
 * CompressionDriver write FILE text SOURCE_FILE SEPARATOR_REGEX
 * CompressionDriver load FILE plain|compressed [CACHE_FILE_TO_WRITE]
 * </pre>
 */
public final class CompressionDriver {
  private static final int ROWS_PER_BATCH = 1000;
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final ForkJoinPool WORKERS = new ForkJoinPool(THREAD_COUNT);

  private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final SplittableRandom random = new SplittableRandom(1);
  private ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0).beginCommit(TransactionId.NONE);
  private int indexId;
  private int rowCount;

  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[1]);
    if (arguments[0].equals("load")) {
      try (Engine loaded =
          measureLoad(
              path,
              arguments[2].equals("plain") ? CompressionPolicy.NONE : CompressionPolicy.ALWAYS)) {
        if (arguments.length > 3) {
          measureCacheWrite(loaded, Path.of(arguments[3]));
        }
      }
      return;
    }
    CompressionDriver driver = new CompressionDriver();
    switch (arguments[2]) {
      case "fleet" -> driver.addFleetRows(Integer.parseInt(arguments[3]));
      case "text" -> driver.addTextRows(Path.of(arguments[3]), arguments[4]);
      default -> driver.addSessionRows(Integer.parseInt(arguments[3]), arguments[2].equals("uuid"));
    }
    driver.applyBatch();
    try (EngineView view = driver.engine.openView()) {
      SnapshotFileWriter.writeView(
              new LocalDisk(), path, view, UUID.randomUUID(), WORKERS, THREAD_COUNT)
          .join();
    }
  }

  private static Engine measureLoad(Path path, CompressionPolicy policy) throws IOException {
    long startNanos = System.nanoTime();
    try (SnapshotFile file = SnapshotFile.openCache(new LocalDisk(), path)) {
      Engine loaded = file.loadEngine(WORKERS, THREAD_COUNT, policy).join();
      double rowCount = loaded.getWriterView().getRowCount();
      System.out.printf(
          "%.0f rows of %.1f bytes take %.1f in the file and %.1f in memory, with %d tables; %.2f s, %.2f CPU s%n",
          rowCount,
          loaded.getWriterView().getDataBytes() / rowCount,
          Files.size(path) / rowCount,
          loaded.getMemoryUsage().allocatedBytes() / rowCount,
          loaded.getMemoryUsage().symbolTableCount(),
          (System.nanoTime() - startNanos) / 1e9,
          getCpuSeconds());
      return loaded;
    }
  }

  private static void measureCacheWrite(Engine source, Path path) {
    double startSeconds = getCpuSeconds();
    try (EngineView view = source.openView()) {
      SnapshotFileWriter.writeView(
              () -> SnapshotFileWriter.createUnlocked(new LocalDisk(), path),
              () -> SnapshotWriter.createCoded(view, () -> false),
              UUID.randomUUID(),
              new byte[0],
              WORKERS,
              THREAD_COUNT)
          .join();
    }
    System.out.printf("wrote the cache in %.2f CPU s%n", getCpuSeconds() - startSeconds);
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private void addFleetRows(int count) {
    for (TableLayout table : new Dataset(1, count).getTables()) {
      addIndex(table.getType().getKeyPrefix(), table.getType().getIndexedField());
      for (int rowId = table.getFirstRowId(); rowId < table.getEndRowId(); rowId += 2) {
        addRow(
            table.createKey(rowId),
            table.createInitialValue(rowId),
            table.getEntryName(table.getInitialEntryId(rowId)));
      }
    }
  }

  /** Each owner has about 20 rows. Random values have no index, since they have no fields. */
  private void addSessionRows(int count, boolean isJson) {
    if (isJson) {
      addIndex("sessions/", "owner");
    }
    for (int index = 0; index < count; index++) {
      SplittableRandom ownerBits = new SplittableRandom(random.nextInt(count / 20));
      String owner = new UUID(ownerBits.nextLong(), ownerBits.nextLong()).toString();
      byte[] bytes = new byte[isJson ? 18 : 126];
      random.nextBytes(bytes);
      addRow(
          Keys.fromString("sessions/%012d".formatted(index)),
          isJson ? createSession(owner, bytes) : bytes,
          owner);
    }
  }

  private byte[] createSession(String owner, byte[] token) {
    return Keys.fromString(
        String.format(
            Locale.ROOT,
            "{\"id\":\"%s\",\"owner\":\"%s\",\"seen\":\"%s\",\"lat\":%.6f,\"lon\":%.6f,\"token\":\"%s\"}",
            new UUID(random.nextLong(), random.nextLong()),
            owner,
            Instant.ofEpochMilli(1_760_000_000_000L + random.nextLong(30_000_000_000L)),
            random.nextDouble(-90, 90),
            random.nextDouble(-180, 180),
            Base64.getEncoder().encodeToString(token)));
  }

  private void addTextRows(Path source, String separator) throws IOException {
    for (String record : Files.readString(source, ISO_8859_1).split(separator, -1)) {
      addRow(Keys.fromString("records/%012d".formatted(rowCount)), record.getBytes(ISO_8859_1), "");
    }
  }

  private void addIndex(String prefix, String field) {
    IndexSpec spec = IndexSpec.of("by_" + field, prefix, IndexField.ofJson("/" + field));
    builder.putIndex(IndexDefinition.ofReady(++indexId, spec));
  }

  private void addRow(byte[] key, byte[] value, String entryName) {
    builder.putRow(key, value, engine.getRevision() + 1, 1);
    if (indexId > 0) {
      builder.addIndexEntry(indexId, new IndexKeyBuilder().appendString(entryName).build(), key);
    }
    if (++rowCount % ROWS_PER_BATCH == 0) {
      applyBatch();
    }
  }

  private void applyBatch() {
    engine.apply(builder.endCommit().build());
    engine.publish();
    builder =
        new ChangeBatchBuilder(engine.getRevision(), engine.getWriterView().getHistoryHash())
            .beginCommit(TransactionId.NONE);
  }
}
