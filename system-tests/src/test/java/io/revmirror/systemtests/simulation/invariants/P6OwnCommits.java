package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** A read includes every commit that its application made or resolved before it. */
final class P6OwnCommits extends RevisionOrder {
  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return !isRead(earlier) && isLaterReadOnSameHost(earlier, later);
  }
}
