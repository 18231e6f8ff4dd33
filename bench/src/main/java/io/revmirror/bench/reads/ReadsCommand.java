package io.revmirror.bench.reads;

import static io.revmirror.bench.reads.DeviceRows.TYPE;

import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.Timing;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Loads each data set into a one-node store and runs the contenders' trials alternately. */
@Command(
    name = "reads",
    description =
        "Time a mirror's reads beside ConcurrentHashMap, a skip-list index and CQEngine."
            + " Each metric is [median, worst]; times are per call on one thread.")
public final class ReadsCommand implements Callable<Integer> {
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(1);

  @Option(names = "--records", split = ",", paramLabel = "N", description = "Data set sizes.")
  private List<Integer> recordCounts = new ArrayList<>(List.of(2_000_000));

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
    for (int recordCount : recordCounts) {
      datasetReports.add(measureDataset(recordCount));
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

  private Report measureDataset(int recordCount) throws Exception {
    DeviceRows rows = new DeviceRows(recordCount, seed);
    Report report = new Report();
    report.putValue("rows", rows.getRowCount());
    try (ResourceStack resources = new ResourceStack()) {
      LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("revmirror-reads-"), 1);
      resources.<AutoCloseable>addResource(cluster::destroy);
      cluster.startAll();
      String endpoint = cluster.getEndpoints().getFirst().toString();
      loadStore(endpoint, rows);
      runTrials(recordCount, endpoint).writeTo(report);
    }
    return report;
  }

  private TrialResults runTrials(int recordCount, String endpoint) throws Exception {
    long durationNanos = (long) (seconds * Timing.NANOS_PER_SECOND);
    TrialResults results = new TrialResults();
    for (int repeat = 1; repeat <= repeatCount; repeat++) {
      for (Contender contender : contenders) {
        Progress.printLine("trial " + repeat + " of " + contender);
        Trial.Result result =
            new Trial(contender, recordCount, seed, endpoint, threadCounts, durationNanos)
                .runInChildProcess(jvmOptions);
        wrongAnswerCount += result.wrongAnswerCount();
        results.addMetrics(contender, result.metrics());
      }
    }
    return results;
  }

  static void loadStore(String endpoint, DeviceRows rows) {
    Progress.printLine("loading " + rows.getRowCount() + " rows");
    try (StoreClient store = StoreClient.builder().endpoints(endpoint).connect();
        BulkWriter writer = store.openBulkWriter()) {
      IndexField field = IndexField.ofJson("/" + TYPE.getIndexedField());
      store.createIndex(IndexSpec.of(TYPE.getIndexName(), TYPE.getKeyPrefix(), field));
      store.waitForIndex(TYPE.getIndexName(), INDEX_TIMEOUT);
      for (int row = 0; row < rows.getRowCount(); row++) {
        writer.put(rows.createKey(row), rows.createValue(row));
      }
    }
  }
}
