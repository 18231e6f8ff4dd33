package io.revmirror.bench.bulk;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.TemporaryDirectory;
import io.revmirror.bench.system.Timing;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.Mirror;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Samples the memory of one node, and of a mirror in this process, which also does the writing. */
@Command(
    name = "memory",
    description = "Measure memory under churn and after deleting 90%% of the rows.")
public final class MemoryCommand implements Callable<Integer> {
  private static final int CHURN_SAMPLE_COUNT = 60;
  private static final double DELETED_FRACTION = 0.9;
  private static final double BYTES_PER_MEGABYTE = 1e6;
  private static final int MAX_REPLACEMENTS_PER_RECORD = 10_000;

  /** A node keeps the row history of its last 1,000 revisions, however old they are. */
  private static final int SETTLING_COMMIT_COUNT = 1000;

  @Option(names = "--records", paramLabel = "N", description = "Rows in the table.")
  int recordCount = 2_000_000;

  @Option(
      names = "--replacements",
      paramLabel = "N",
      description = "Rows that are replaced by one with a new key.")
  int replacementCount = 21_600_000;

  @Option(names = "--rate", paramLabel = "N", description = "Maximum replacements a second.")
  int replacementRate = 6000;

  @Option(names = "--commit-rows", paramLabel = "N", description = "Replacements in one commit.")
  int commitRowCount = 30;

  @Option(
      names = "--settle-seconds",
      paramLabel = "S",
      description = "Wait after the deletion. A node keeps a minute of row history.")
  int settleSeconds = 90;

  @Mixin OutputOptions output = new OutputOptions();

  private final List<Report> samples = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ScenarioOptions.requireAtLeast("--replacements", replacementCount, 0);
    ScenarioOptions.requireAtLeast(
        "--records", recordCount, 1 + replacementCount / MAX_REPLACEMENTS_PER_RECORD);
    ScenarioOptions.requireAtLeast("--rate", replacementRate, 1);
    ScenarioOptions.requireAtLeast("--commit-rows", commitRowCount, 1);
    Report report = new Report();
    try (TemporaryDirectory directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.create(directory.getPath().resolve("cluster"), 1);
      try {
        cluster.startAll();
        measurePhases(cluster, report);
      } finally {
        cluster.destroy();
      }
    }
    report.putValue("samples", samples);
    output.printReport(report);
    return 0;
  }

  private void measurePhases(LocalCluster cluster, Report report)
      throws IOException, InterruptedException {
    ChurnTable table;
    try (Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect()) {
      table = new ChurnTable(mirror, recordCount);
      table.loadRows();
      addSample("loaded", cluster, mirror);
      runChurn(table, cluster, mirror);
      report.putNumber("data_mb", table.verifyRows(mirror) / BYTES_PER_MEGABYTE);
      table.deleteRandomRows(DELETED_FRACTION);
      addSample("deleted", cluster, mirror);
      table.rewriteOneRow(SETTLING_COMMIT_COUNT);
      Thread.sleep(Duration.ofSeconds(settleSeconds));
      report.putNumber("remaining_data_mb", table.verifyRows(mirror) / BYTES_PER_MEGABYTE);
      addSample("settled", cluster, mirror);
      report.putValue("full_reloads", mirror.getStatistics().reloadCount());
    }
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.compact(Duration.ofMinutes(5)).join();
    }
    cluster.stopAll();
    cluster.startAll();
    try (Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect()) {
      table.verifyRows(mirror);
      addSample("reloaded", cluster, mirror);
    }
  }

  private void runChurn(ChurnTable table, LocalCluster cluster, Mirror mirror)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long replacedCount = 0;
    for (long sample = 1; replacedCount < replacementCount; sample++) {
      for (;
          replacedCount < Math.ceilDiv(replacementCount * sample, CHURN_SAMPLE_COUNT);
          replacedCount += commitRowCount) {
        Timing.sleepUntil(startNanos + replacedCount * Timing.NANOS_PER_SECOND / replacementRate);
        table.replaceRows(commitRowCount);
      }
      addSample("churn_" + sample, cluster, mirror);
    }
  }

  private void addSample(String phase, LocalCluster cluster, Mirror mirror) throws IOException {
    Report sample = new Report();
    sample.putValue("phase", phase);
    putMemory(sample, "mirror", mirror.getStatistics().memoryBytes(), ProcessHandle.current());
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      var status =
          requireNonNull(
              DefaultNodeReport.getStatus(admin.waitForLeader(Duration.ofMinutes(1)).join()));
      putMemory(
          sample,
          "node",
          status.replica().memoryBytes(),
          ProcessHandle.of(cluster.getPid(1)).orElseThrow());
    }
    samples.add(sample);
    Progress.printLine(sample.formatJson());
  }

  private static void putMemory(
      Report sample, String name, long reservedBytes, ProcessHandle process) throws IOException {
    sample.putNumber(name + "_reserved_mb", reservedBytes / BYTES_PER_MEGABYTE);
    sample.putNumber(
        name + "_resident_mb",
        Processes.readResidentMemory(process).currentBytes() / BYTES_PER_MEGABYTE);
  }
}
