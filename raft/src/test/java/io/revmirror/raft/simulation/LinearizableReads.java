package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.model.LogEntry;
import java.util.HashMap;
import java.util.Map;

/** A read index includes everything that any node had applied when the read began. */
final class LinearizableReads implements Invariant {
  private record Read(RaftNode process, long readId) {}

  private final Map<Read, Long> minimumIndexes = new HashMap<>();
  private long maxAppliedIndex;

  @Override
  public void checkApplied(SimulatedNode node, LogEntry entry) {
    maxAppliedIndex = Math.max(maxAppliedIndex, entry.index());
  }

  @Override
  public void onReadRequested(SimulatedNode node, long readId) {
    minimumIndexes.put(new Read(node.getRaft(), readId), maxAppliedIndex);
  }

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftOutput.ReadIndex result = output.readIndex();
    if (result != null) {
      Long minimumIndex = minimumIndexes.get(new Read(node.getRaft(), result.readId()));
      Invariant.require(
          minimumIndex != null && result.index() >= minimumIndex,
          "stale read (node, result, minimumIndex)",
          node.getId(),
          result,
          minimumIndex);
      Invariant.require(node.getRaft().isVerified(), "read on a recovering node", node.getId());
    }
  }
}
