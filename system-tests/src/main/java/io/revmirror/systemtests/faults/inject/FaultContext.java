package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.testbed.ChildProcess;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import io.revmirror.systemtests.faults.testbed.WorkerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One fault in progress.
 *
 * @param nodes the nodes that no other fault stops or pauses meanwhile, in random order. A fault
 *     that replaces a node also replaces it in this list.
 * @param workers the same for workers
 */
record FaultContext(
    ProxiedCluster cluster,
    Fleet fleet,
    Random random,
    List<ServerProcess> nodes,
    List<WorkerProcess> workers) {
  private static final List<Duration> CLOCK_STEPS =
      List.of(Duration.ofSeconds(5), Duration.ofHours(1), Duration.ofDays(2));

  ServerProcess getNode() {
    return nodes.getFirst();
  }

  WorkerProcess getWorker() {
    return workers.getFirst();
  }

  ProxyNetwork getNetwork() {
    return cluster.getNetwork();
  }

  static Set<String> getNames(List<ServerProcess> nodes) {
    return nodes.stream().map(ServerProcess::getName).collect(Collectors.toSet());
  }

  /** Returns the names of all nodes and workers except {@code names}. */
  Set<String> getOtherNames(Set<String> names) {
    return Stream.concat(
            getNames(cluster.getMachines()).stream(),
            fleet.getWorkers().stream().map(WorkerProcess::getName))
        .filter(name -> !names.contains(name))
        .collect(Collectors.toSet());
  }

  ProxyNetwork.Partition isolateProcesses(Set<String> names) {
    return addPartition(new ProxyNetwork.Partition(names, getOtherNames(names), false));
  }

  ProxyNetwork.Partition blockOutput(String name) {
    return addPartition(
        new ProxyNetwork.Partition(Set.of(name), getOtherNames(Set.of(name)), true));
  }

  ProxyNetwork.Partition blockInput(String name) {
    return addPartition(
        new ProxyNetwork.Partition(getOtherNames(Set.of(name)), Set.of(name), true));
  }

  ProxyNetwork.Partition separateNodes(List<ServerProcess> side, List<ServerProcess> otherSide) {
    return addPartition(new ProxyNetwork.Partition(getNames(side), getNames(otherSide), false));
  }

  /** Ends {@code partition}. The bytes that it held are either delivered late or lost. */
  void healPartition(ProxyNetwork.Partition partition) throws IOException {
    if (random.nextBoolean()) {
      getNetwork().resetConnections(partition);
    }
    getNetwork().removePartition(partition);
  }

  void healAfterDelay(ProxyNetwork.Partition partition) throws IOException, InterruptedException {
    sleepRandomTime();
    healPartition(partition);
  }

  /** Sleeps for a time around the election timeout or, less often, past the staleness bound. */
  void sleepRandomTime() throws InterruptedException {
    if (random.nextInt(3) == 0) {
      sleepPastStalenessBound();
    } else {
      Thread.sleep(random.nextInt(50, 1500));
    }
  }

  void sleepPastStalenessBound() throws InterruptedException {
    Thread.sleep(random.nextInt(3000, 4000));
  }

  /** Records an interval in which, as the caller has ensured, no majority exists. */
  void recordQuorumLoss() throws InterruptedException {
    long startNanos = System.nanoTime();
    sleepPastStalenessBound();
    recordEvent(new Event.QuorumLoss(startNanos, System.nanoTime()));
  }

  void recordEvent(Event event) {
    fleet.getInspector().getHistory().appendEvent(event);
  }

  /** Steps the wall clock of {@code process} forward or backward, and later back to real time. */
  void stepClock(ChildProcess process) throws IOException, InterruptedException {
    Duration step = CLOCK_STEPS.get(random.nextInt(CLOCK_STEPS.size()));
    process.setClockOffset(random.nextBoolean() ? step : step.negated());
    Thread.sleep(2500);
    process.setClockOffset(Duration.ZERO);
  }

  private ProxyNetwork.Partition addPartition(ProxyNetwork.Partition partition) {
    getNetwork().addPartition(partition);
    return partition;
  }
}
