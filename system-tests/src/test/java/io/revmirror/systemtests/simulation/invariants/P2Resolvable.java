package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** Every answer to a resolution, from any process, is true and stays true. */
final class P2Resolvable extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    requireOutcomes(history.resolutions, history);
  }
}
