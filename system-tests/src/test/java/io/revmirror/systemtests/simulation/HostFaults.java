package io.revmirror.systemtests.simulation;

import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs store nodes that are not part of the cluster: former hosts, and a second cluster. */
final class HostFaults {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final NodeFaults nodeFaults;

  HostFaults(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      NodeFaults nodeFaults) {
    this.scheduler = scheduler;
    this.network = network;
    this.cluster = cluster;
    this.nodeFaults = nodeFaults;
  }

  /**
   * Moves {@code nodes} and their endpoints to new hosts, with or without their disks. During the
   * last quarter of {@code durationNanos}, former hosts run beside the new ones.
   */
  void moveNodes(List<SimulatedNode> nodes, long durationNanos) {
    Map<SimulatedNode, SimulatedNode> formerHosts = new LinkedHashMap<>();
    for (SimulatedNode node : nodes) {
      SimulatedNode formerHost = cluster.addOtherHost("former", node.id);
      formerHost.copyHost(node, scheduler.drawBoolean(0.8));
      formerHosts.put(node, formerHost);
      nodeFaults.crashNode(node, true, 0);
      if (scheduler.drawBoolean(0.3)) {
        nodeFaults.wipeDisk(node, 0);
      }
    }
    scheduler.schedule(durationNanos * 3 / 4, () -> runFormerHosts(formerHosts, durationNanos / 4));
  }

  /** A former host counts as an old disk of its node id. */
  private void runFormerHosts(Map<SimulatedNode, SimulatedNode> formerHosts, long durationNanos) {
    List<Machine> machines = new ArrayList<>();
    formerHosts.forEach(
        (node, formerHost) -> {
          if (cluster.getMembers().contains(node) && cluster.canDamage(node)) {
            node.markDuplicated();
            runHost(formerHost, durationNanos);
            machines.add(formerHost.machine);
            if (scheduler.drawBoolean(0.3)) {
              nodeFaults.crashNode(node, false, durationNanos);
            }
          }
        });
    if (scheduler.drawBoolean(0.5)) {
      isolateFromMembers(machines, durationNanos / 2);
    }
  }

  /** Wipes {@code node} while the only node that reaches it belongs to another cluster. */
  void exposeToSecondCluster(SimulatedNode node, long durationNanos) {
    SimulatedNode foreignNode = cluster.addOtherHost("foreign", cluster.drawMember().id);
    foreignNode.formatDisk(cluster.drawClusterId());
    runHost(foreignNode, durationNanos);
    nodeFaults.wipeDisk(node, 0);
    isolateFromMembers(List.of(node.machine), durationNanos);
  }

  private void runHost(SimulatedNode host, long durationNanos) {
    host.startNode();
    scheduler.schedule(durationNanos, host::retireNode);
  }

  private void isolateFromMembers(List<Machine> machines, long durationNanos) {
    List<Machine> members = cluster.getMembers().stream().map(node -> node.machine).toList();
    network.blockLinks(machines, members, durationNanos);
    network.blockLinks(members, machines, durationNanos);
  }
}
