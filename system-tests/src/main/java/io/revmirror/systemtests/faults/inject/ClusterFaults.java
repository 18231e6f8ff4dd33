package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import io.revmirror.systemtests.faults.testbed.WorkerProcess;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults that involve more than two nodes. */
final class ClusterFaults {
  private ClusterFaults() {}

  /** Leaves a mirror with a deposed leader and one follower, while the majority commits. */
  static void isolateLeaderWithMirror(FaultContext fault) throws IOException, InterruptedException {
    List<WorkerProcess> mirrors =
        fault.fleet().getWorkers().stream().filter(WorkerProcess::isMirror).toList();
    Set<String> minority = new HashSet<>();
    minority.add(fault.cluster().waitForLeader().getName());
    minority.add(fault.getNode().getName());
    minority.add(mirrors.get(fault.random().nextInt(mirrors.size())).getName());
    ProxyNetwork.Partition partition = fault.isolateProcesses(minority);
    fault.sleepPastStalenessBound();
    fault.healPartition(partition);
  }

  /** Ends the majority at a known instant, while the leader still believes that it leads. */
  static void isolateAllNodes(FaultContext fault) throws IOException, InterruptedException {
    ProxyNetwork.Partition partition = fault.separateNodes(fault.nodes(), fault.nodes());
    fault.recordQuorumLoss();
    fault.healPartition(partition);
  }

  static void pauseMajority(FaultContext fault) throws IOException, InterruptedException {
    List<ServerProcess> majority = fault.nodes().subList(0, 3);
    for (ServerProcess node : majority) {
      node.getProcess().pause();
    }
    fault.recordQuorumLoss();
    for (ServerProcess node : majority) {
      node.getProcess().resume();
    }
  }

  static void killMajority(FaultContext fault) throws IOException, InterruptedException {
    List<ServerProcess> majority = fault.nodes().subList(0, fault.random().nextInt(3, 6));
    majority.parallelStream().forEach(node -> node.getProcess().kill());
    fault.recordQuorumLoss();
    for (ServerProcess node : majority) {
      node.start();
    }
  }

  /** Restarts all nodes without markers, one with an old disk and sometimes one with none. */
  static void rebootAllNodes(FaultContext fault) throws IOException, InterruptedException {
    fault.getNode().saveDiskImage();
    Thread.sleep(1000);
    fault.nodes().parallelStream().forEach(node -> node.getProcess().kill());
    fault.getNode().restoreDiskImage();
    if (fault.random().nextBoolean()) {
      fault.nodes().getLast().wipeDisk();
    }
    for (ServerProcess node : fault.nodes()) {
      node.removeMarker();
      node.start();
    }
  }

  /**
   * Three nodes commit without the other two. One of the three then returns with an old disk and
   * reaches only those two. If it voted, they would elect a leader that lacks saved commits.
   */
  static void joinOldDiskToMinority(FaultContext fault) throws IOException, InterruptedException {
    fault.getNode().saveDiskImage();
    joinMinorityAfter(
        fault, _ -> fault.getNode().restoreDiskImage(), NodeFaults::startWithOrWithoutMarker);
  }

  /** The same for a node that has moved to another host, and returns to its former one. */
  static void joinFormerHostToMinority(FaultContext fault)
      throws IOException, InterruptedException {
    ServerProcess node = fault.getNode();
    node.getProcess().kill();
    node.moveToNewHost();
    node.start();
    fault.cluster().waitUntilReady(node);
    joinMinorityAfter(fault, _ -> node.returnToFormerHost(), _ -> node.start());
  }

  private static void joinMinorityAfter(
      FaultContext fault, FaultType.Action rollback, FaultType.Action restart)
      throws IOException, InterruptedException {
    List<ServerProcess> nodes = fault.nodes();
    ServerProcess rolledBack = fault.getNode();
    List<ServerProcess> lagging = nodes.subList(1, 3);
    List<ServerProcess> current = nodes.subList(3, 5);

    ProxyNetwork.Partition betweenSides = fault.separateNodes(lagging, current);
    ProxyNetwork.Partition fromLagging = fault.separateNodes(List.of(rolledBack), lagging);
    Thread.sleep(2000);
    rolledBack.getProcess().kill();
    rollback.injectFault(fault);
    ProxyNetwork.Partition fromCurrent = fault.separateNodes(List.of(rolledBack), current);
    fault.getNetwork().resetConnections(fromLagging);
    fault.getNetwork().removePartition(fromLagging);
    restart.injectFault(fault);
    fault.cluster().waitUntilStarted(rolledBack);
    fault.recordQuorumLoss();
    fault.healPartition(betweenSides);
    fault.healPartition(fromCurrent);
  }
}
