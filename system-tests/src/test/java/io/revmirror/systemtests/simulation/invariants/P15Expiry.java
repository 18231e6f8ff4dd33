package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** No row is deleted before a majority's clocks have shown the time of its last renewal. */
final class P15Expiry extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (Event.ExpiryObservation observation : history.expiryObservations) {
      requireEqual(true, observation.wasDue(), observation);
    }
  }
}
