package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** An attempt that was refused, rejected or followed by a rerun never takes effect. */
final class P9NoQueueing extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    requireOutcomes(history.refusals, history);
  }
}
