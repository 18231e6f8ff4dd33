package io.revmirror.bench.reads;

import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.Timing;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexSpec;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ObjIntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Loads each data set into a one-node store and runs the contenders' trials alternately. */
@Command(
    name = "reads",
    description =
        "Time each client operation, beside ConcurrentHashMap, a skip-list index and CQEngine."
            + " Each metric is [median, worst]; times are per call on one thread.")
public final class ReadsCommand implements Callable<Integer> {
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(1);

  @Option(names = "--records", split = ",", paramLabel = "N", description = "Data set sizes.")
  private List<Integer> recordCounts = new ArrayList<>(List.of(2_000_000));

  @Option(names = "--shapes", split = ",", description = "Of: ${COMPLETION-CANDIDATES}.")
  private List<Shape> shapes = new ArrayList<>(List.of(Shape.FLEET));

  @Option(names = "--contenders", split = ",", description = "Of: ${COMPLETION-CANDIDATES}.")
  private List<Contender> contenders = new ArrayList<>(List.of(Contender.values()));

  @Option(names = "--threads", split = ",", paramLabel = "N", description = "Reader thread counts.")
  private List<Integer> threadCounts = new ArrayList<>(List.of(1));

  @Option(names = "--repeats", paramLabel = "N", description = "Trials of each contender.")
  private int repeatCount = 3;

  @Option(names = "--seconds", description = "Duration of each warm-up and each measurement.")
  private double seconds = 1;

  @Option(names = "--seed", description = "Seed of the data and the queries.")
  private long seed = 1;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For each trial's JVM.")
  private List<String> jvmOptions = new ArrayList<>();

  @Mixin private final OutputOptions output = new OutputOptions();

  private long wrongAnswerCount;

  @Override
  public Integer call() throws Exception {
    if (repeatCount < 1 || !(seconds > 0) || threadCounts.stream().anyMatch(count -> count < 1)) {
      throw new IllegalArgumentException(
          "--repeats %d, --seconds %s and --threads %s must all be positive"
              .formatted(repeatCount, seconds, threadCounts));
    }
    List<Report> datasetReports = new ArrayList<>();
    for (Shape shape : shapes) {
      for (int recordCount : recordCounts) {
        datasetReports.add(measureDataset(shape, recordCount));
      }
    }
    Report report = new Report();
    report.putValue("scenario", "reads");
    report.putValue("cores", Runtime.getRuntime().availableProcessors());
    report.putValue("jvm_options", jvmOptions);
    report.putValue("repeats", repeatCount);
    report.putValue("wrong_answers", wrongAnswerCount);
    if (wrongAnswerCount == 0) {
      report.putValue("datasets", datasetReports);
    }
    output.printReport(report);
    return wrongAnswerCount == 0 ? 0 : 1;
  }

  private Report measureDataset(Shape shape, int recordCount) throws Exception {
    DeviceRows rows = new DeviceRows(shape, recordCount, seed);
    Report report = new Report();
    report.putValue("shape", shape.name().toLowerCase(Locale.ROOT));
    report.putValue("rows", rows.getRowCount());
    try (ResourceStack resources = new ResourceStack()) {
      LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("revmirror-reads-"), 1);
      resources.<AutoCloseable>addResource(cluster::destroy);
      cluster.startAll();
      String endpoint = cluster.getEndpoints().getFirst().toString();
      StoreClient store =
          resources.addResource(StoreClient.builder().endpoints(endpoint).connect());
      Progress.printLine("loading " + rows.getRowCount() + " rows of shape " + shape);
      report.putNumber("bulk_puts_per_second", loadStore(store, rows));
      runTrials(shape, recordCount, endpoint).writeTo(report);
      report.putNumber("bulk_deletes_per_second", deleteRows(store, rows));
    }
    return report;
  }

  private TrialResults runTrials(Shape shape, int recordCount, String endpoint) throws Exception {
    long durationNanos = (long) (seconds * Timing.NANOS_PER_SECOND);
    TrialResults results = new TrialResults();
    for (int repeat = 1; repeat <= repeatCount; repeat++) {
      for (Contender contender : contenders) {
        Progress.printLine("trial " + repeat + " of " + contender);
        Trial.Result result =
            new Trial(contender, shape, recordCount, seed, endpoint, threadCounts, durationNanos)
                .runInChildProcess(jvmOptions);
        wrongAnswerCount += result.wrongAnswerCount();
        results.addMetrics(contender, result.metrics());
      }
    }
    return results;
  }

  private static double loadStore(StoreClient store, DeviceRows rows) {
    for (IndexSpec spec : rows.createIndexSpecs()) {
      store.createIndex(spec);
      store.waitForIndex(spec.name(), INDEX_TIMEOUT);
    }
    return measureRowsPerSecond(
        store,
        rows.getRowCount(),
        (writer, row) -> writer.put(rows.createKey(row), rows.createValue(row)));
  }

  /** Deletes a tenth of the rows. */
  private double deleteRows(StoreClient store, DeviceRows rows) {
    int deletedCount = Math.ceilDiv(rows.getRowCount(), 10);
    double rowsPerSecond =
        measureRowsPerSecond(
            store, deletedCount, (writer, row) -> writer.delete(rows.createKey(row)));
    long remainingCount = store.read(view -> view.count(Table.RAW.selectAll())).value();
    wrongAnswerCount += remainingCount == rows.getRowCount() - deletedCount ? 0 : 1;
    return rowsPerSecond;
  }

  private static double measureRowsPerSecond(
      StoreClient store, int rowCount, ObjIntConsumer<BulkWriter> writeRow) {
    long startNanos = System.nanoTime();
    try (BulkWriter writer = store.openBulkWriter()) {
      for (int row = 0; row < rowCount; row++) {
        writeRow.accept(writer, row);
      }
    }
    return rowCount / Timing.getSecondsSince(startNanos);
  }
}
