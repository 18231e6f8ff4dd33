package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** The reads of an application never go backward, across its clients and its restarts. */
final class P5Monotonic extends RevisionOrder {
  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return isRead(earlier) && isLaterReadOnSameHost(earlier, later);
  }
}
