package io.revmirror.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.systemtests.faults.check.Promise;
import io.revmirror.systemtests.faults.check.Verdict;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.inject.FaultInjector;
import io.revmirror.systemtests.faults.inject.FaultType;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.LoadSettings;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.RunSettings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's actions and forbidden requests, under load, on five store processes with TLS. */
final class OperationsTest {
  private static final long SEED = 1;

  @Test
  void promisesHoldDuringReplacementAndBackup(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    RunSettings settings = new RunSettings(directory, SEED, null, true);
    LoadSettings load = new LoadSettings(1, 1, 1, 200, new KeySpace(1, 30), false);
    Verdict verdict = new Verdict();
    try (ProxiedCluster cluster = new ProxiedCluster(settings);
        Fleet fleet = new Fleet(settings, load, cluster.getAddress())) {
      cluster.startNodes();
      fleet.startWorkers();
      FaultInjector injector = new FaultInjector(cluster, fleet);
      injector.injectFault(FaultType.REPLACE_RUNNING_NODE, SEED);
      injector.injectFault(FaultType.SEND_FORBIDDEN_REQUESTS, SEED);
      injector.injectFault(FaultType.BACK_UP_AND_RESTORE, SEED);
      fleet.stopLoad();
      cluster.verifyReplicas();
      fleet.checkHistory(verdict);
    }

    assertThat(verdict.isClean()).as("%s", verdict).isTrue();
    assertThat(verdict.getStatistic("errors: WRITE UNIQUE_VIOLATION")).isPositive();
    assertThat(List.of(Promise.UNIQUE_INDEXES, Promise.COMPLETE_BACKUPS, Promise.ACCESS_CONTROL))
        .allSatisfy(promise -> assertThat(verdict.getCheckCount(promise)).isPositive());
  }
}
