package io.revmirror.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.systemtests.faults.check.Promise;
import io.revmirror.systemtests.faults.check.Verdict;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.inject.FaultInjector;
import io.revmirror.systemtests.faults.inject.FaultType;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.LoadSettings;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import io.revmirror.systemtests.faults.testbed.RunSettings;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import io.revmirror.systemtests.faults.testbed.WorkerProcess;
import io.revmirror.systemtests.faults.worker.WorkerCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One test for each of P1-P11, and a short run of overlapping faults, on five store processes and
 * the recording client processes. Each test injects the faults that threaten its promise under
 * load, and then checks the whole history.
 */
final class PromiseTest {
  private static final long SEED = 1;

  private static ProxiedCluster cluster;
  private static Fleet fleet;
  private static FaultInjector injector;
  private static Verdict previousVerdict = new Verdict();

  @BeforeAll
  static void startProcesses(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    RunSettings settings = new RunSettings(directory, SEED, null, false);
    cluster = new ProxiedCluster(settings);
    fleet =
        new Fleet(
            settings,
            new LoadSettings(2, 1, 1, 300, new KeySpace(1, 0), false),
            cluster.getAddress());
    cluster.startNodes();
    fleet.startWorkers();
    injector = new FaultInjector(cluster, fleet);
  }

  @AfterAll
  static void killProcesses() throws IOException {
    cluster.close();
    fleet.close();
  }

  @BeforeEach
  void startLoad() {
    fleet.broadcastCommand(WorkerCommand.START_LOAD);
  }

  @Test
  void p1SavedCommitsSurviveRebootOfAllNodesWithOldDisk() throws Exception {
    injector.injectFault(FaultType.REBOOT_ALL_NODES, SEED);
    assertPromiseHeld(Promise.P1_DURABLE, "transactions: COMMITTED");
  }

  @Test
  void p2AnotherProcessResolvesCommitsOfDeadClient() throws Exception {
    injector.injectFault(FaultType.KILL_CLIENT_BEFORE_REPLY, SEED);
    fleet.getInspector().resolveRecentAttempts(fleet.getWorkers().getFirst());
    assertPromiseHeld(Promise.P2_RESOLVABLE, "resolutions: COMMITTED");
  }

  @Test
  void p3DelayedCommitsAreValidated() throws Exception {
    injector.injectFault(FaultType.DELAY_REQUESTS, SEED);
    assertPromiseHeld(Promise.P3_SERIALIZABLE, "transactions: COMMITTED");
  }

  @Test
  void p4ReadsReflectOneRevisionDuringIndexBuildAndReload() throws Exception {
    fleet.getInspector().dropIndex(Items.COLOR);
    fleet.getInspector().buildIndex(Items.COLOR);
    injector.injectFault(FaultType.COMPACT_BEHIND_MIRRORS, SEED);
    assertPromiseHeld(Promise.P4_ONE_REVISION, "reads: DEFAULT");
  }

  @Test
  void p5RevisionsNeverDecreaseAcrossRestartFromOldCache() throws Exception {
    WorkerProcess mirror = fleet.getWorkers().getFirst();
    mirror.shutDown();
    mirror.start();
    mirror.executeCommand(WorkerCommand.PROVE_PROGRESS);
    mirror.getProcess().kill();
    mirror.start();
    mirror.executeCommand(WorkerCommand.PROVE_PROGRESS);
    assertPromiseHeld(Promise.P5_MONOTONIC, "reads: DEFAULT");
  }

  @Test
  void p6ReadsIncludeOwnCommitsWhileFollowersAreSilent() throws Exception {
    Set<String> followers =
        cluster.getNodes().stream()
            .map(ServerProcess::getName)
            .collect(Collectors.toCollection(HashSet::new));
    followers.remove(cluster.waitForLeader().getName());
    WorkerProcess mirror = fleet.getWorkers().getFirst();
    ProxyNetwork.Partition partition =
        new ProxyNetwork.Partition(followers, Set.of(mirror.getName()), true);
    cluster.getNetwork().addPartition(partition);
    Thread.sleep(Duration.ofSeconds(1));
    cluster.getNetwork().removePartition(partition);
    assertPromiseHeld(Promise.P6_OWN_COMMITS, "transactions: COMMITTED");
  }

  @Test
  void p7FreshReadsIgnoreDeposedLeader() throws Exception {
    injector.injectFault(FaultType.ISOLATE_LEADER_WITH_MIRROR, SEED);
    injector.injectFault(FaultType.ISOLATE_ALL_NODES, SEED);
    assertPromiseHeld(Promise.P7_FRESH_READS, "reads: FRESH");
  }

  @Test
  void p8DefaultReadsAreRefusedWhenStaleButNotWhenIdle() throws Exception {
    injector.injectFault(FaultType.PAUSE_MAJORITY, SEED);
    fleet.recordIdlePeriod();
    assertPromiseHeld(Promise.P8_BOUNDED_STALENESS, "errors: DEFAULT STALE");
  }

  @Test
  void p9WritesRefusedWithoutMajorityNeverTakeEffect() throws Exception {
    injector.injectFault(FaultType.OLD_DISK_JOINS_MINORITY, SEED);
    assertPromiseHeld(Promise.P9_NO_QUEUEING, "transactions without a majority: NOT_COMMITTED");
  }

  @Test
  void p10BarriersWaitForIsolatedMirror() throws Exception {
    Set<String> nodes =
        cluster.getNodes().stream().map(ServerProcess::getName).collect(Collectors.toSet());
    ProxyNetwork.Partition partition =
        new ProxyNetwork.Partition(nodes, Set.of(fleet.getWorkers().getFirst().getName()), false);
    cluster.getNetwork().addPartition(partition);
    Thread.sleep(Duration.ofSeconds(3));
    cluster.getNetwork().removePartition(partition);
    assertPromiseHeld(Promise.P10_REVOCATION_BARRIER, "barriers");
  }

  @Test
  void p11TransactionsOfIsolatedClientAreCurrent() throws Exception {
    injector.injectFault(FaultType.ISOLATE_CLIENT, SEED);
    assertPromiseHeld(Promise.P11_CURRENT_TRANSACTIONS, "reads: TRANSACTION");
  }

  @Test
  void p13PartialMirrorRefusesOtherKeysAcrossReloadAndRestart() throws Exception {
    injector.injectFault(FaultType.COMPACT_BEHIND_MIRRORS, SEED);
    WorkerProcess partialMirror = fleet.getWorkers().getLast();
    partialMirror.getProcess().kill();
    partialMirror.start();
    assertPromiseHeld(Promise.P13_SCOPE, "queries out of scope");
  }

  @Test
  void allPromisesHoldUnderOverlappingFaults() throws Exception {
    injector.injectFaults(
        FaultType.listFailures().stream().filter(type -> !type.needsFaketime()).toList(),
        12,
        Duration.ZERO,
        SEED);
    cluster.getNodes().forEach(cluster::waitUntilReady);
    assertPromiseHeld(Promise.COMPLETE_NOTIFICATIONS, "transactions: COMMITTED");
    cluster.verifyReplicas();
  }

  /** Also requires that the test added checks of {@code promise}, and raised {@code statistic}. */
  private static void assertPromiseHeld(Promise promise, String statistic) throws IOException {
    fleet.stopLoad();
    Verdict verdict = new Verdict();
    fleet.checkHistory(verdict);
    assertThat(verdict.isClean()).as("%s", verdict).isTrue();
    assertThat(verdict.getCheckCount(promise))
        .isGreaterThan(previousVerdict.getCheckCount(promise));
    assertThat(verdict.getStatistic(statistic))
        .as(statistic)
        .isGreaterThan(previousVerdict.getStatistic(statistic));
    previousVerdict = verdict;
  }
}
