package io.revmirror.bench.failover;

import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Injects one fault after a third of a phase's measured part, and repairs it after two thirds. */
final class FaultInjector {
  private final TargetCluster cluster;
  private final PeerLinks peerLinks;
  private volatile long faultOffsetNanos;
  private volatile long repairedOffsetNanos;

  FaultInjector(TargetCluster cluster, PeerLinks peerLinks) {
    this.cluster = cluster;
    this.peerLinks = peerLinks;
  }

  /** Returns the length of each third, in whole seconds. */
  static int getThirdSeconds(Phase phase) {
    return (int) phase.getMeasuredSeconds() / 3;
  }

  void runFault(Fault fault, Phase phase) throws Exception {
    long thirdNanos = getThirdSeconds(phase) * Timing.NANOS_PER_SECOND;
    phase.sleepUntil(phase.warmUpNanos() + thirdNanos);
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
  private Tasks.Task injectFault(Fault fault, int nodeId) throws IOException, InterruptedException {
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
        peerLinks.setNodeCutOff(nodeId, true);
        yield () -> peerLinks.setNodeCutOff(nodeId, false);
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
