package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.systemtests.simulation.invariants.Invariant;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.workload.Workload;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulationLog;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** One run: a workload under faults, then progress without faults, then the invariants. */
final class Simulation {
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final double FORK_PROBABILITY = 0.2;
  private static final long IDLE_DURATION_NANOS = SECONDS.toNanos(4);

  /**
   * The outcome of a run.
   *
   * @param failure null if the run passed
   */
  record Result(long fingerprint, Map<String, Long> counters, Throwable failure) {}

  private final Scheduler scheduler;
  private final ClientHistory history = new ClientHistory();
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Operator operator;

  private Simulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    network = new SimulatedNetwork(scheduler);
    cluster = new SimulatedCluster(scheduler, network);
    workload =
        new Workload(scheduler, history, cluster::getEndpoints, cluster::findMajorityClockMillis);
    operator = new Operator(scheduler, network, cluster, history);
  }

  static Result runSeed(long seed, SimulationLog.Verbosity verbosity) {
    Scheduler scheduler = new Scheduler(seed);
    try (SimulationLog log = SimulationLog.open(scheduler, verbosity)) {
      Throwable failure = null;
      try {
        new Simulation(scheduler).runPhases(log);
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        failure = e;
      }
      return new Result(scheduler.getFingerprint(), log.getCounters(), failure);
    }
  }

  private void runPhases(SimulationLog log) {
    try {
      cluster.formatAndStart(workload::startAdapter);
      workload.startApplications(network);
      new FaultInjector(scheduler, network, cluster, workload, operator)
          .runFaultPhase(scheduler.drawNanos(5000, 20_000));
      workload.stopOperations();
      requireProgress();
    } finally {
      // A logged exception is the likely cause of any other failure, so it takes precedence.
      cluster.requireExpectedExceptions(log);
    }
    Invariant.checkAll(history);
    if (scheduler.drawBoolean(FORK_PROBABILITY)) {
      runForkPhase();
      cluster.requireExpectedExceptions(log);
      Invariant.checkFork(history);
    }
  }

  /** Rolls all disks back to before commits that every application has seen (P12). */
  private void runForkPhase() {
    List<SimulatedNode> members = cluster.getMembers();
    members.forEach(node -> node.machine.losePower());
    List<SimulatedDisk.Image> images =
        members.stream().map(node -> node.machine.getDisk().copyImage()).toList();
    members.forEach(SimulatedNode::startNode);
    workload.startLostCommits();
    waitUntil("every client has made a commit to lose", workload::isIdle);

    for (int index = 0; index < members.size(); index++) {
      members.get(index).machine.losePower();
      members.get(index).machine.getDisk().restoreImage(images.get(index));
    }
    // The longer this lasts, the more likely the fork has passed the seen revisions.
    network.blockLinks(
        workload.getMachines(),
        members.stream().map(node -> node.machine).toList(),
        scheduler.drawNanos(1, 4000));
    members.forEach(SimulatedNode::startNode);
    Runnable writeSearch = workload.startForkAccesses(network);
    waitUntil("every former client reports the mismatch", workload::isIdle);
    writeSearch.run();
    waitUntil("the fork has been read", workload::isIdle);
  }

  private void requireProgress() {
    waitUntil("every operation has ended", () -> workload.isIdle() && operator.isIdle());
    workload.startFinalCommits();
    waitUntil("every client has committed", workload::isIdle);
    waitUntil(
        "every member is ready",
        () -> cluster.getMembers().stream().allMatch(SimulatedNode::isReady));
    waitUntil("every lease has ended", workload::haveAllLeasesEnded);
    workload.startKeyspaceCreation();
    waitUntil("every keyspace exists", workload::isIdle);
    workload.startFinalReads();
    operator.verifyReplicas();
    waitUntil("every replica has been read", () -> workload.isIdle() && operator.isIdle());
    workload.startFinalFeedPolls();
    waitUntil("every feed consumer is current", workload::isIdle);
    scheduler.runFor(IDLE_DURATION_NANOS);
    workload.startServingChecks();
    waitUntil("every mirror has served a read", workload::isIdle);
    workload.startExpiryCheck(cluster.findEarliestClockMillis() - 1000);
    workload.startOutcomeCollection();
    waitUntil("every outcome is known", workload::isIdle);
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    SimulationLog.recordEvent("progress check", description);
    if (!scheduler.runUntil(condition, PROGRESS_TIMEOUT_NANOS)) {
      throw new AssertionError("Progress: timed out without faults, waiting until " + description);
    }
  }
}
