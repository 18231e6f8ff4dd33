package io.revmirror.bench.failover;

import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.network.EmulatedNetwork;
import io.revmirror.bench.network.LinkConditions;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Injects one fault after a third of a phase's measured part, and repairs it after two thirds. */
final class FaultInjector {
  private final TargetCluster cluster;
  private final EmulatedNetwork network;
  private volatile long faultOffsetNanos;
  private volatile long repairedOffsetNanos;

  FaultInjector(TargetCluster cluster, EmulatedNetwork network) {
    this.cluster = cluster;
    this.network = network;
  }

  void runFault(Fault fault, Phase phase) throws Exception {
    long thirdNanos = phase.getThirdSeconds() * Timing.NANOS_PER_SECOND;
    phase.sleepUntil(phase.getFaultOffsetNanos());
    int leaderId = cluster.findLeaderId();
    int nodeId = fault == Fault.KILL_FOLLOWER ? leaderId % TargetCluster.NODE_COUNT + 1 : leaderId;
    Tasks.Task repair = injectFault(fault, nodeId);
    faultOffsetNanos = phase.getElapsedNanos();
    if (fault != Fault.ROLLING_RESTART) {
      phase.sleepUntil(faultOffsetNanos + thirdNanos);
    }
    repair.run();
    repairedOffsetNanos = phase.getElapsedNanos();
  }

  /** Starts {@code fault} without waiting for its effect, and returns the task that ends it. */
  private Tasks.Task injectFault(Fault fault, int nodeId) throws IOException {
    ProcessHandle process = cluster.findProcess(nodeId).orElseThrow();
    return switch (fault) {
      case KILL_LEADER, KILL_FOLLOWER -> {
        process.destroyForcibly();
        yield cluster::startNodes;
      }
      case PAUSE_LEADER -> {
        Processes.pauseProcess(process);
        yield () -> Processes.resumeProcess(process);
      }
      case CUT_OFF_LEADER -> {
        network.getNodeLink(nodeId).setConditions(LinkConditions.CUT_OFF);
        yield () -> network.getNodeLink(nodeId).setConditions(LinkConditions.HEALTHY);
      }
      case ROLLING_RESTART -> this::restartNodes;
      case EXTERNAL ->
          throw new IllegalArgumentException("the fault " + fault + " is not injected here");
    };
  }

  private void restartNodes() throws Exception {
    for (int nodeId = 1; nodeId <= TargetCluster.NODE_COUNT; nodeId++) {
      ProcessHandle process = cluster.findProcess(nodeId).orElseThrow();
      process.destroy();
      process.onExit().get(1, TimeUnit.MINUTES);
      cluster.startNodes();
    }
  }

  long getFaultOffsetNanos() {
    return faultOffsetNanos;
  }

  long getRepairedOffsetNanos() {
    return repairedOffsetNanos;
  }
}
