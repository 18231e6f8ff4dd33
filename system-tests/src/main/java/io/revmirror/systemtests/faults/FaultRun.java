package io.revmirror.systemtests.faults;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.systemtests.faults.check.Verdict;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.inject.FaultInjector;
import io.revmirror.systemtests.faults.inject.FaultType;
import io.revmirror.systemtests.faults.testbed.ClusterAddress;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.LoadSettings;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.RunSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** One run: start the clients, let faults happen, and check what the clients recorded. */
final class FaultRun {
  private FaultRun() {}

  /** Starts a local cluster, and injects {@code faultCount} faults of the given {@code types}. */
  static void runOnLocalCluster(
      RunSettings settings,
      LoadSettings load,
      List<FaultType> types,
      int faultCount,
      Duration faultDelay,
      Verdict verdict)
      throws IOException, InterruptedException {
    try (ProxiedCluster cluster = new ProxiedCluster(settings);
        Fleet fleet = new Fleet(settings, load, cluster.getAddress())) {
      cluster.startNodes();
      fleet.startWorkers();
      FaultInjector injector = new FaultInjector(cluster, fleet);
      long startNanos = System.nanoTime();
      try {
        injector.injectFaults(types, faultCount, faultDelay, settings.seed());
        verdict.addStatistic(
            "seconds under faults", NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        cluster.getNodes().forEach(cluster::waitUntilReady);
        fleet.recordIdlePeriod();
        fleet.stopLoad();
        cluster.verifyReplicas();
      } catch (ExecutionException | RuntimeException e) {
        // The history up to a crash or a loss of progress may show its cause.
        fleet.getInspector().getHistory().appendDefect(e);
        fleet.killWorkers();
        cluster.undoFaults();
      }
      injector
          .getFaultCounts()
          .forEach(
              (type, count) -> {
                verdict.addStatistic("faults", count);
                verdict.addStatistic("faults: " + type, count);
              });
      fleet.checkHistory(verdict);
    }
  }

  /** Records clients for {@code duration}, while someone else injects faults into the cluster. */
  static void runOnExternalCluster(
      RunSettings settings,
      LoadSettings load,
      ClusterAddress address,
      Duration duration,
      Verdict verdict)
      throws IOException, InterruptedException {
    try (Fleet fleet = new Fleet(settings, load, address)) {
      fleet.startWorkers();
      System.err.println("Recording for " + duration.toSeconds() + " s; inject faults now.");
      Thread.sleep(duration);
      fleet.stopLoad();
      fleet.checkHistory(verdict);
      fleet.getPermanentFields().forEach(fleet.getInspector()::dropIndex);
      fleet.getInspector().dropIndex(Items.COLOR);
      fleet.getKeyspaces().forEach(fleet.getInspector()::dropKeyspace);
    }
  }
}
