package io.revmirror.systemtests.faults.inject;

import io.revmirror.protocol.cluster.Member;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import java.io.IOException;
import java.util.List;

/** Changes of the membership and the leadership, in the steps that docs/operations.md gives. */
final class MembershipFaults {
  private static final int REPLICA_FAULT_COUNT = 3;
  private static final List<FaultType> REPLICA_FAULTS =
      List.of(
          FaultType.KILL_NODE,
          FaultType.PAUSE_NODE,
          FaultType.ISOLATE_NODE,
          FaultType.BLOCK_NODE_OUTPUT,
          FaultType.BLOCK_NODE_INPUT,
          FaultType.REBOOT_NODE,
          FaultType.WIPE_DISK,
          FaultType.ROLL_BACK_DISK);

  private MembershipFaults() {}

  static void transferLeadership(FaultContext fault) {
    fault
        .cluster()
        .runAdminOperation(
            "a leadership transfer",
            (admin, timeout) -> admin.transferLeadership(fault.getNode().getNodeId(), timeout));
  }

  /**
   * Adds a learner, sometimes kills it, promotes it and removes the old node. That node keeps
   * running for a while, so clients that use it must notice that it has fallen behind.
   */
  static void replaceRunningNode(FaultContext fault) throws IOException, InterruptedException {
    ServerProcess oldNode = fault.getNode();
    ServerProcess newNode = fault.cluster().startSpareNode();
    fault
        .cluster()
        .runAdminOperation(
            "the addition of a learner",
            (admin, timeout) -> admin.addMember(toMember(newNode, false), timeout));
    fault.sleepRandomTime();
    if (fault.random().nextBoolean()) {
      newNode.getProcess().kill();
      newNode.start();
    }
    fault
        .cluster()
        .runAdminOperation(
            "the promotion of a learner",
            (admin, timeout) -> admin.addMember(toMember(newNode, true), timeout));
    fault
        .cluster()
        .runAdminOperation(
            "the removal of a voter",
            (admin, timeout) -> admin.removeMember(oldNode.getNodeId(), timeout));
    fault.sleepPastStalenessBound();
    oldNode.getProcess().kill();
    completeReplacement(fault, newNode);
  }

  static void replaceDeadNode(FaultContext fault) throws IOException, InterruptedException {
    ServerProcess oldNode = fault.getNode();
    ServerProcess newNode = fault.cluster().startSpareNode();
    oldNode.getProcess().kill();
    fault
        .cluster()
        .runAdminOperation(
            "the replacement of a dead node",
            (admin, timeout) ->
                admin.replaceMember(oldNode.getNodeId(), toMember(newNode, true), timeout));
    completeReplacement(fault, newNode);
  }

  /**
   * Adds a replica, which the mirrors move to, and injects faults into it while the voters have
   * their own. It keeps running for a while after its removal.
   */
  static void failReplica(FaultContext fault) throws IOException, InterruptedException {
    ProxiedCluster cluster = fault.cluster();
    ServerProcess replica = cluster.startSpareNode();
    Member member = new Member(replica.getNodeId(), replica.getPeerEndpoint(), Member.Kind.REPLICA);
    cluster.runAdminOperation(
        "the addition of a replica", (admin, timeout) -> admin.addMember(member, timeout));
    FaultContext replicaFault =
        new FaultContext(cluster, fault.fleet(), fault.random(), List.of(replica), List.of());
    for (int count = 0; count < REPLICA_FAULT_COUNT; count++) {
      cluster.waitUntilReady(replica);
      fault.sleepPastStalenessBound();
      FaultType type = REPLICA_FAULTS.get(fault.random().nextInt(REPLICA_FAULTS.size()));
      type.action.injectFault(replicaFault);
    }
    cluster.runAdminOperation(
        "the removal of a replica", (admin, timeout) -> admin.removeMember(member.id(), timeout));
    fault.sleepPastStalenessBound();
    replica.getProcess().kill();
    cluster.releaseSpareNode(replica);
  }

  static void completeReplacement(FaultContext fault, ServerProcess newNode) {
    fault.cluster().completeReplacement(fault.getNode(), newNode);
    fault.nodes().set(0, newNode);
  }

  private static Member toMember(ServerProcess node, boolean isVoter) {
    return new Member(node.getNodeId(), node.getPeerEndpoint(), isVoter);
  }
}
