package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** No read of any process is below the revision of a barrier that returned before it began. */
final class P10RevocationBarrier extends RevisionOrder {
  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return earlier.kind() == ClientHistory.CallKind.BARRIER
        && isRead(later)
        && later.kind() != ClientHistory.CallKind.STALE_READ
        && earlier.endNanos() <= later.startNanos();
  }
}
