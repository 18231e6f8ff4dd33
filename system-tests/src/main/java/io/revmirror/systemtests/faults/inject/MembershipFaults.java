package io.revmirror.systemtests.faults.inject;

import io.revmirror.protocol.cluster.Member;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import java.io.IOException;

/** Changes of the membership and the leadership, in the steps that docs/operations.md gives. */
final class MembershipFaults {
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

  static void completeReplacement(FaultContext fault, ServerProcess newNode) {
    fault.cluster().completeReplacement(fault.getNode(), newNode);
    fault.nodes().set(0, newNode);
  }

  private static Member toMember(ServerProcess node, boolean isVoter) {
    return new Member(node.getNodeId(), node.getPeerEndpoint(), isVoter);
  }
}
