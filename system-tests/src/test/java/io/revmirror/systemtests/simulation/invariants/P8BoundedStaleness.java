package io.revmirror.systemtests.simulation.invariants;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.systemtests.simulation.model.ClientHistory;

/** A read includes every revision that any process saw more than 2 s earlier. */
final class P8BoundedStaleness extends RevisionOrder {
  private static final long MAX_STALENESS_NANOS = SECONDS.toNanos(2);

  @Override
  boolean mustInclude(ClientHistory.Call earlier, ClientHistory.Call later) {
    return isRead(later) && later.freshAtNanos() - earlier.endNanos() > MAX_STALENESS_NANOS;
  }
}
