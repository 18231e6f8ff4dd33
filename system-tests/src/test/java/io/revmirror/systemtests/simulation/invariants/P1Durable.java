package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** Every acknowledged commit is in the final store, at the revision that was reported. */
final class P1Durable extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    requireOutcomes(history.acknowledgements, history);
  }
}
