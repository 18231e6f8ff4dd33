package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.systemtests.simulation.workload.Workload;
import io.revmirror.testkit.Degradation;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Injects overlapping faults at random times. Every fault ends by the end of the fault phase. */
final class FaultInjector {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Operator operator;
  private final NodeFaults nodeFaults;
  private final HostFaults hostFaults;
  private final List<FaultType> enabledTypes = new ArrayList<>();
  private final long meanGapNanos;

  FaultInjector(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      Workload workload,
      Operator operator) {
    this.scheduler = scheduler;
    this.network = network;
    this.cluster = cluster;
    this.workload = workload;
    this.operator = operator;
    nodeFaults = new NodeFaults(scheduler, cluster);
    hostFaults = new HostFaults(scheduler, network, cluster, nodeFaults);
    meanGapNanos = scheduler.drawNanos(150, 1500);
    while (enabledTypes.isEmpty()) {
      Arrays.stream(FaultType.values())
          .filter(_ -> scheduler.drawBoolean(0.35))
          .forEach(enabledTypes::add);
    }
  }

  void runFaultPhase(long durationNanos) {
    long endNanos = scheduler.getNowNanos() + durationNanos;
    if (enabledTypes.contains(FaultType.REPLICA_ADDITION)) {
      operator.addReplica(); // Most faults should find one.
    }
    while (true) {
      nodeFaults.saveDiskImage(cluster.drawMember());
      scheduler.runFor(
          scheduler
              .getRandom()
              .nextLong(scheduler.drawBoolean(0.2) ? meanGapNanos / 20 : 2 * meanGapNanos));
      long remainingNanos = endNanos - scheduler.getNowNanos();
      if (remainingNanos <= 0) {
        return;
      }
      FaultType type = scheduler.drawElement(enabledTypes);
      long faultNanos =
          type == FaultType.LATE_REQUESTS
              ? scheduler.drawNanos(1000, 20_000)
              : scheduler.drawNanos(30, 8000);
      injectFault(type, Math.min(remainingNanos, faultNanos));
    }
  }

  private void injectFault(FaultType type, long durationNanos) {
    SimulatedNode node = cluster.drawMember();
    Machine application = scheduler.drawElement(workload.getMachines());
    Machine anyMachine = scheduler.drawBoolean(0.6) ? node.machine : application;
    SimulationLog.recordEvent(
        "fault " + type,
        "node "
            + node
            + ", application "
            + application.getHost()
            + ", machine "
            + anyMachine.getHost()
            + ", "
            + NANOSECONDS.toMillis(durationNanos)
            + " ms");
    switch (type) {
      case ISOLATION -> blockBothWays(List.of(anyMachine), network.getMachines(), durationNanos);
      case PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION -> partitionNetwork(type, durationNanos);
      case DELAY ->
          network.delayLinks(
              drawSubset(network.getMachines()),
              drawSubset(network.getMachines()),
              scheduler.drawNanos(10, 3000),
              durationNanos);
      case SLOW_NODE -> degradeMachine(node.machine, durationNanos);
      case SLOW_APPLICATION -> degradeMachine(application, durationNanos);
      case LATE_REQUESTS -> holdRequests(application, durationNanos);
      case CONNECTION_RESET -> applyToProcess(anyMachine, network::resetConnections);
      case PAUSE -> applyToProcess(anyMachine, process -> process.pauseFor(durationNanos));
      case WALL_CLOCK_STEP ->
          anyMachine.stepWallClock(
              NANOSECONDS.toMillis(scheduler.drawNanos(1e3, 1e10))
                  * (scheduler.drawBoolean(0.5) ? 1 : -1));
      case KILL -> nodeFaults.crashNode(node, false, durationNanos);
      case POWER_LOSS -> nodeFaults.crashNode(node, true, durationNanos);
      case KILL_ALL -> nodeFaults.crashAllNodes(false, durationNanos);
      case TOTAL_POWER_LOSS -> nodeFaults.crashAllNodes(true, durationNanos);
      case GRACEFUL_RESTART -> node.restartGracefully();
      case CRASH_DURING_IO -> nodeFaults.crashDuringIo(node, durationNanos);
      case DISK_STALL ->
          applyToProcess(anyMachine, process -> process.stallWorkersFor(durationNanos));
      case FULL_DISK -> nodeFaults.fillDisk(node, durationNanos);
      case FAILED_SYNC -> nodeFaults.failSync(node);
      case DISK_ROLLBACK -> nodeFaults.rollBackDisk(node, durationNanos);
      case DISK_WIPE -> nodeFaults.wipeDisk(node, durationNanos);
      case DISK_ROLLBACK_WITH_OUTDATED_MAJORITY -> formOutdatedMajority(durationNanos);
      case DISK_CORRUPTION -> nodeFaults.corruptDisk(node, durationNanos);
      case APPLICATION_KILL ->
          crashApplication(application, application::killProcess, durationNanos);
      case APPLICATION_POWER_LOSS ->
          crashApplication(application, application::losePower, durationNanos);
      case APPLICATION_DEPLOY -> workload.redeployApplication(application);
      case CACHE_CORRUPTION -> application.getDisk().corruptRandomByte();
      case COMPACTION -> operator.compactHistory();
      case COMPACTION_DURING_ISOLATION -> {
        blockBothWays(List.of(anyMachine), network.getMachines(), durationNanos);
        scheduler.schedule(durationNanos / 2, operator::compactHistory);
      }
      case BACKUP -> operator.takeBackup();
      case LEADERSHIP_TRANSFER -> operator.transferLeadership(node);
      case MEMBER_REPLACEMENT -> operator.replaceMember(node);
      case GROWTH -> operator.growCluster();
      case REPLICA_ADDITION -> operator.addReplica();
      case HOST_MOVE -> hostFaults.moveNodes(List.of(node), durationNanos);
      case MOVE_AND_GROWTH -> {
        hostFaults.moveNodes(cluster.getMembers(), durationNanos);
        operator.growCluster();
      }
      case SECOND_CLUSTER -> hostFaults.exposeToSecondCluster(node, durationNanos);
    }
  }

  /**
   * Delivers what {@code application} sends only after {@code durationNanos}, by when it may be
   * paused or killed.
   */
  private void holdRequests(Machine application, long durationNanos) {
    network.blockLinks(List.of(application), network.getMachines(), durationNanos);
    if (scheduler.drawBoolean(0.6)) {
      long delayNanos = Math.min(durationNanos, scheduler.drawNanos(50, 1000));
      Runnable crash =
          scheduler.drawBoolean(0.7)
              ? application::killProcess
              : () ->
                  applyToProcess(
                      application, process -> process.pauseFor(durationNanos - delayNanos));
      scheduler.schedule(
          delayNanos, () -> crashApplication(application, crash, durationNanos - delayNanos));
    }
  }

  private void degradeMachine(Machine machine, long durationNanos) {
    Degradation degradation = scheduler.drawElement(List.of(Degradation.values()));
    SimulationLog.recordEvent("degradation " + degradation, machine.getHost());
    degradation.degradeMachine(machine, durationNanos);
  }

  private void partitionNetwork(FaultType type, long durationNanos) {
    List<Machine> side = drawSubset(network.getMachines());
    List<Machine> others =
        network.getMachines().stream().filter(machine -> !side.contains(machine)).toList();
    if (type == FaultType.ONE_WAY_PARTITION) {
      network.blockLinks(side, others, durationNanos);
    } else {
      blockBothWays(side, type == FaultType.PARTITION ? others : drawSubset(others), durationNanos);
    }
  }

  /**
   * Isolates a minority while the rest commit. Then one of the rest returns to its earlier disk and
   * joins that minority, which makes a majority that lacks those commits.
   */
  private void formOutdatedMajority(long durationNanos) {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getMembers());
    Collections.shuffle(nodes, scheduler.getRandom());
    List<Machine> machines = nodes.stream().map(node -> node.machine).toList();
    int middle = nodes.size() / 2;
    SimulatedDisk.Image image = machines.get(middle).getDisk().copyImage();
    blockBothWays(machines.subList(0, middle), machines, durationNanos / 4);
    scheduler.schedule(
        durationNanos / 4,
        () -> {
          nodeFaults.replaceDisk(nodes.get(middle), image, 0);
          blockBothWays(
              machines.subList(middle + 1, machines.size()), machines, durationNanos * 3 / 4);
          if (scheduler.drawBoolean(0.3)) {
            nodeFaults.crashAllNodes(scheduler.drawBoolean(0.5), durationNanos);
          }
        });
  }

  private void blockBothWays(List<Machine> side, List<Machine> otherSide, long durationNanos) {
    network.blockLinks(side, otherSide, durationNanos);
    network.blockLinks(otherSide, side, durationNanos);
  }

  private void crashApplication(Machine machine, Runnable crash, long durationNanos) {
    crash.run();
    scheduler.schedule(durationNanos, () -> workload.startApplication(machine));
  }

  private List<Machine> drawSubset(List<Machine> machines) {
    return machines.stream().filter(_ -> scheduler.drawBoolean(0.5)).toList();
  }

  private static void applyToProcess(Machine machine, Consumer<SimulatedProcess> fault) {
    if (machine.isRunning()) {
      fault.accept(machine.getProcess());
    }
  }
}
