package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** A fresh read, like a commit, includes every revision that any process saw before it began. */
final class P7FreshReads extends RevisionOrder {
  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return (later.kind() == ClientHistory.CallKind.FRESH_READ
            || later.kind() == ClientHistory.CallKind.COMMIT)
        && earlier.endNanos() <= later.startNanos();
  }
}
