package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.HashMap;
import java.util.Map;

/** All entries ever written with the same index and term are equal. */
final class UniqueEntryPerPosition implements Invariant {
  private final Map<LogPosition, LogEntry> entriesByPosition = new HashMap<>();

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    if (output.write() != null) {
      for (LogEntry entry : output.write().entries()) {
        LogEntry firstEntry =
            entriesByPosition.computeIfAbsent(entry.getPosition(), position -> entry);
        Invariant.require(
            entry.equals(firstEntry), "different entries at one position", firstEntry, entry);
      }
    }
  }
}
