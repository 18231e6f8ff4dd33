package io.revmirror.systemtests.faults.inject;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;

/** Every fault that the test injects. A fault undoes itself before it returns. */
public enum FaultType {
  KILL_NODE(Scope.NODE, NodeFaults::killNode),
  TERMINATE_NODE(Scope.NODE, NodeFaults::terminateNode),
  PAUSE_NODE(Scope.NODE, NodeFaults::pauseNode),
  ISOLATE_NODE(Scope.NODE, NodeFaults::isolateNode),
  BLOCK_NODE_OUTPUT(Scope.NODE, NodeFaults::blockOutput),
  BLOCK_NODE_INPUT(Scope.NODE, NodeFaults::blockInput),
  CUT_TWO_LINKS(Scope.NODE, NodeFaults::cutTwoLinks),
  DEGRADE_NODE_LINK(
      Scope.NODE, fault -> SlowMachineFaults.degradeLink(fault, fault.getNode().getProcess())),
  STALL_NODE_REPEATEDLY(
      Scope.NODE, fault -> SlowMachineFaults.stallRepeatedly(fault, fault.getNode().getProcess())),
  REBOOT_NODE(Scope.NODE, NodeFaults::rebootNode),
  WIPE_DISK(Scope.NODE, NodeFaults::wipeDisk),
  ROLL_BACK_DISK(Scope.NODE, NodeFaults::rollBackDisk),
  KILL_DURING_RECOVERY(Scope.NODE, NodeFaults::killDuringRecovery),
  STEP_NODE_CLOCK(Scope.NODE, fault -> fault.stepClock(fault.getNode().getProcess())),

  KILL_CLIENT(Scope.CLIENT, ClientFaults::killClient),
  RESTART_CLIENT(Scope.CLIENT, ClientFaults::restartClient),
  PAUSE_CLIENT(Scope.CLIENT, ClientFaults::pauseClient),
  ISOLATE_CLIENT(Scope.CLIENT, ClientFaults::isolateClient),
  DEGRADE_CLIENT_LINK(
      Scope.CLIENT, fault -> SlowMachineFaults.degradeLink(fault, fault.getWorker().getProcess())),
  STALL_CLIENT_REPEATEDLY(
      Scope.CLIENT,
      fault -> SlowMachineFaults.stallRepeatedly(fault, fault.getWorker().getProcess())),
  LOSE_REPLIES(Scope.CLIENT, ClientFaults::loseReplies),
  DELAY_REQUESTS(Scope.CLIENT, ClientFaults::delayRequests),
  KILL_CLIENT_BEFORE_REPLY(Scope.CLIENT, ClientFaults::killBeforeReply),
  STEP_CLIENT_CLOCK(Scope.CLIENT, fault -> fault.stepClock(fault.getWorker().getProcess())),

  COMPACT_BEHIND_MIRRORS(Scope.ALL_CLIENTS, ClientFaults::compactBehindMirrors),

  ISOLATE_LEADER_WITH_MIRROR(Scope.ALL_NODES, ClusterFaults::isolateLeaderWithMirror),
  ISOLATE_ALL_NODES(Scope.ALL_NODES, ClusterFaults::isolateAllNodes),
  PAUSE_MAJORITY(Scope.ALL_NODES, ClusterFaults::pauseMajority),
  KILL_MAJORITY(Scope.ALL_NODES, ClusterFaults::killMajority),
  REBOOT_ALL_NODES(Scope.ALL_NODES, ClusterFaults::rebootAllNodes),
  OLD_DISK_JOINS_MINORITY(Scope.ALL_NODES, ClusterFaults::joinOldDiskToMinority),
  TRANSFER_LEADERSHIP(Scope.NODE, MembershipFaults::transferLeadership),
  REPLACE_RUNNING_NODE(Scope.NODE, MembershipFaults::replaceRunningNode),
  REPLACE_DEAD_NODE(Scope.NODE, MembershipFaults::replaceDeadNode),
  FAIL_REPLICA(Scope.NONE, MembershipFaults::failReplica),
  FORMER_HOST_JOINS_MINORITY(Scope.ALL_NODES, ClusterFaults::joinFormerHostToMinority),
  RECOVER_WITHOUT_NODE(Scope.ALL_PROCESSES, RecoveryFault::recoverWithoutNode),
  BACK_UP_AND_RESTORE(Scope.NONE, BackupRecorder::backUpAndRestore),
  SEND_FORBIDDEN_REQUESTS(Scope.NONE, ForbiddenRequests::sendRequests);

  /** The processes that a fault needs for itself. */
  enum Scope {
    NONE,
    NODE,
    ALL_NODES,
    CLIENT,
    ALL_CLIENTS,
    ALL_PROCESSES
  }

  /** The steps of a fault. */
  interface Action {
    void injectFault(FaultContext fault) throws IOException, InterruptedException;
  }

  final Scope scope;

  @SuppressWarnings("ImmutableEnumChecker") // Actions are stateless.
  final Action action;

  FaultType(Scope scope, Action action) {
    this.scope = scope;
    this.action = action;
  }

  /** Returns the failures of processes, disks, links and clocks, without an operator's actions. */
  public static List<FaultType> listFailures() {
    return List.copyOf(EnumSet.range(KILL_NODE, OLD_DISK_JOINS_MINORITY));
  }

  public boolean needsTls() {
    return this == SEND_FORBIDDEN_REQUESTS;
  }

  public boolean needsFaketime() {
    return this == STEP_NODE_CLOCK || this == STEP_CLIENT_CLOCK;
  }

  boolean targetsNodes() {
    return scope == Scope.NODE || targetsAllNodes();
  }

  boolean targetsAllNodes() {
    return scope == Scope.ALL_NODES || scope == Scope.ALL_PROCESSES;
  }
}
