package io.revmirror.bench.coordinator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.bench.check.HistoryChecker;
import io.revmirror.bench.check.StoreModel;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Brings the store and the checker's model to the same initial state. An empty store is loaded in
 * parallel. A store that an earlier run has loaded with the same data set is scanned instead, and
 * any other store is refused unchanged.
 */
public final class DatasetLoader {
  /** Names the data set; written last, so that it marks a complete load. */
  private static final byte[] MARKER_KEY = "bench/dataset".getBytes(US_ASCII);

  private static final int THREAD_COUNT = 8;
  private static final int RECORDS_PER_COMMIT = 1_000;
  private static final int RECORDS_PER_SCAN = 20_000;
  private static final Duration COMMIT_RETRY_TIMEOUT = Duration.ofMinutes(2);

  private record RowRange(TableLayout table, int firstRowId, int endRowId) {}

  private final Dataset dataset;
  private final TargetWriter writer;
  private final StoreModel model;
  private final String marker;

  public DatasetLoader(Dataset dataset, TargetWriter writer) {
    this.dataset = dataset;
    this.writer = writer;
    model = new StoreModel(dataset);
    marker = "--seed %d --records %d".formatted(dataset.getSeed(), dataset.getRecordCount());
  }

  /** Loads or scans the store, and returns a checker that starts at the store's revision. */
  public HistoryChecker prepareStore() throws Exception {
    if (isLoaded()) {
      Progress.printLine("reading the loaded data set");
      Tasks.runForEach(splitRows(RECORDS_PER_SCAN), THREAD_COUNT, this::scanRange);
    } else {
      requireEmptyStore();
      Progress.printLine("loading " + dataset.getRecordCount() + " records");
      writer.createIndexes();
      Tasks.runForEach(splitRows(RECORDS_PER_COMMIT), THREAD_COUNT, this::loadRange);
      commitWithRetries(transaction -> transaction.putRow(MARKER_KEY, marker.getBytes(US_ASCII)));
    }
    return new HistoryChecker(model, writer.readStoreRevision());
  }

  private boolean isLoaded() {
    List<String> markers = new ArrayList<>();
    writer.scanRows(
        MARKER_KEY,
        Arrays.copyOf(MARKER_KEY, MARKER_KEY.length + 1),
        (_, value) -> markers.add(new String(value, US_ASCII)));
    if (!markers.isEmpty() && !markers.contains(marker)) {
      throw new IllegalArgumentException(
          "the store holds the data set of '%s', not of '%s'"
              .formatted(markers.getFirst(), marker));
    }
    return !markers.isEmpty();
  }

  private void requireEmptyStore() {
    writer.scanRows(
        new byte[] {0},
        new byte[] {(byte) 0xff},
        (key, _) -> {
          throw new IllegalArgumentException(
              "the store must be empty or hold a complete benchmark data set, but it has the key "
                  + new String(key, UTF_8));
        });
  }

  private List<RowRange> splitRows(int recordsPerRange) {
    List<RowRange> ranges = new ArrayList<>();
    for (TableLayout table : dataset.getTables()) {
      for (int rowId = table.getFirstRowId();
          rowId < table.getEndRowId();
          rowId += 2 * recordsPerRange) {
        ranges.add(
            new RowRange(table, rowId, Math.min(rowId + 2 * recordsPerRange, table.getEndRowId())));
      }
    }
    return ranges;
  }

  private void scanRange(RowRange range) {
    TableLayout table = range.table();
    writer.scanRows(
        table.createKey(range.firstRowId()),
        table.createKey(range.endRowId()),
        (key, value) -> model.setInitialRow(table.parseRowId(key), value));
  }

  private void loadRange(RowRange range) throws Exception {
    commitWithRetries(
        transaction -> {
          for (int rowId = range.firstRowId(); rowId < range.endRowId(); rowId += 2) {
            byte[] value = range.table().createInitialValue(rowId);
            transaction.putRow(range.table().createKey(rowId), value);
            model.setInitialRow(rowId, value);
          }
        });
  }

  private void commitWithRetries(Consumer<TargetTransaction> body) throws Exception {
    Timing.waitUntil(
        "a commit of the initial load",
        COMMIT_RETRY_TIMEOUT,
        () -> {
          try {
            writer.commitTransaction(body).get();
            return true;
          } catch (ExecutionException failure) {
            if (failure.getCause() instanceof CommitFailedException commitFailure) {
              Progress.printLine(
                  "retrying a commit of the initial load after " + commitFailure.getCode());
              return commitFailure.resolveOutcome().isPresent();
            }
            throw failure;
          }
        });
  }
}
