package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** A transaction that writes nothing, or throws, includes every revision seen before its call. */
final class P11CurrentTransactions extends RevisionOrder {
  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return later.kind() == ClientHistory.CallKind.UNCOMMITTED_TRANSACTION
        && earlier.endNanos() <= later.startNanos();
  }
}
