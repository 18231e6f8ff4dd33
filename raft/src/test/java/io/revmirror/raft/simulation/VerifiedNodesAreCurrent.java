package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.HashMap;
import java.util.Map;

/**
 * A recovering process becomes verified only once it has every entry that was applied, and the term
 * of every leader that was elected, before the process started.
 */
final class VerifiedNodesAreCurrent implements Invariant {
  private record History(LogPosition appliedPosition, long leaderTerm) {}

  private final Map<RaftNode, History> historiesAtStart = new HashMap<>();
  private LogPosition appliedPosition = LogPosition.ZERO;
  private long leaderTerm;

  @Override
  public void onStarted(SimulatedNode node) {
    if (!node.getRaft().isVerified()) {
      historiesAtStart.put(node.getRaft(), new History(appliedPosition, leaderTerm));
    }
  }

  @Override
  public void checkApplied(SimulatedNode node, LogEntry entry) {
    if (entry.index() > appliedPosition.index()) {
      appliedPosition = entry.getPosition();
    }
  }

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftNode raft = node.getRaft();
    History history = raft.isVerified() ? historiesAtStart.remove(raft) : null;
    if (history != null) {
      boolean current =
          raft.getTerm() >= history.leaderTerm()
              && node.storage.disk.contains(history.appliedPosition());
      Invariant.require(current, "verified too early (node, history)", node.getId(), history);
    }
    if (raft.isLeader()) {
      leaderTerm = Math.max(leaderTerm, raft.getTerm());
    }
  }
}
