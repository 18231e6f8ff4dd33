package io.revmirror.raft.simulation;

import io.revmirror.raft.model.LogEntry;
import java.util.HashMap;
import java.util.Map;

/** Every process that ever applies an index reaches the same state, so no commit is undone. */
final class IdenticalStateMachines implements Invariant {
  private final Map<Long, Long> stateHashesByIndex = new HashMap<>();

  @Override
  public void checkApplied(SimulatedNode node, LogEntry entry) {
    long stateHash = node.getDriver().getStateHash();
    long expectedHash = stateHashesByIndex.computeIfAbsent(entry.index(), index -> stateHash);
    Invariant.require(
        stateHash == expectedHash, "state diverged (node, entry)", node.getId(), entry);
  }
}
