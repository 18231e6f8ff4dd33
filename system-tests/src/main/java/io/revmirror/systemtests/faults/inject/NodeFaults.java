package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.testbed.ServerProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults of one store node. */
final class NodeFaults {
  private NodeFaults() {}

  static void killNode(FaultContext fault) throws IOException, InterruptedException {
    fault.getNode().getProcess().kill();
    Thread.sleep(fault.random().nextInt(1000));
    fault.getNode().start();
  }

  static void terminateNode(FaultContext fault) throws IOException {
    fault.getNode().getProcess().terminate();
    fault.getNode().start();
  }

  static void pauseNode(FaultContext fault) throws IOException, InterruptedException {
    fault.getNode().getProcess().pause();
    fault.sleepRandomTime();
    fault.getNode().getProcess().resume();
  }

  /** Cuts the node off from the other nodes. Clients still reach it. */
  static void isolateNode(FaultContext fault) throws IOException, InterruptedException {
    List<ServerProcess> peers = shufflePeers(fault);
    // The spare machine may run a node that is joining.
    fault.cluster().getMachines().stream()
        .filter(machine -> !machine.equals(fault.getNode()))
        .forEach(peers::add);
    fault.healAfterDelay(fault.separateNodes(fault.nodes(), peers));
  }

  static void blockOutput(FaultContext fault) throws IOException, InterruptedException {
    fault.healAfterDelay(fault.blockOutput(fault.getNode().getName()));
  }

  static void blockInput(FaultContext fault) throws IOException, InterruptedException {
    fault.healAfterDelay(fault.blockInput(fault.getNode().getName()));
  }

  static void cutTwoLinks(FaultContext fault) throws IOException, InterruptedException {
    fault.healAfterDelay(fault.separateNodes(fault.nodes(), shufflePeers(fault).subList(0, 2)));
  }

  static void rebootNode(FaultContext fault) throws IOException {
    ServerProcess node = fault.getNode();
    node.getProcess().kill();
    node.removeMarker();
    node.start();
  }

  static void wipeDisk(FaultContext fault) throws IOException {
    fault.getNode().getProcess().kill();
    fault.getNode().wipeDisk();
    startWithOrWithoutMarker(fault);
  }

  static void rollBackDisk(FaultContext fault) throws IOException, InterruptedException {
    ServerProcess node = fault.getNode();
    node.saveDiskImage();
    fault.sleepRandomTime();
    node.getProcess().kill();
    node.restoreDiskImage();
    startWithOrWithoutMarker(fault);
  }

  static void killDuringRecovery(FaultContext fault) throws IOException, InterruptedException {
    wipeDisk(fault);
    Thread.sleep(fault.random().nextInt(800, 3000));
    fault.getNode().getProcess().kill();
    fault.getNode().start();
  }

  static void startWithOrWithoutMarker(FaultContext fault) throws IOException {
    if (fault.random().nextBoolean()) {
      fault.getNode().removeMarker();
    }
    fault.getNode().start();
  }

  private static List<ServerProcess> shufflePeers(FaultContext fault) {
    List<ServerProcess> peers = new ArrayList<>(fault.cluster().getNodes());
    peers.remove(fault.getNode());
    Collections.shuffle(peers, fault.random());
    return peers;
  }
}
