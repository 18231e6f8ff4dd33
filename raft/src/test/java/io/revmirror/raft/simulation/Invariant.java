package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.model.LogEntry;
import java.util.Arrays;

/** A property that must hold throughout every simulated run. */
interface Invariant {
  /** Called after each drain, before the messages are sent. */
  default void checkOutput(SimulatedNode node, RaftOutput output) {}

  default void checkApplied(SimulatedNode node, LogEntry entry) {}

  default void onStarted(SimulatedNode node) {}

  default void onReadRequested(SimulatedNode node, long readId) {}

  /** Fails with {@code description} and {@code values}; much cheaper than an AssertJ assertion. */
  static void require(boolean condition, String description, Object... values) {
    if (!condition) {
      throw new AssertionError(description + ": " + Arrays.toString(values));
    }
  }
}
