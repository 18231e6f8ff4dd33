package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;

/** While a schema is in force, every row under its prefix satisfies it. */
final class P14Schema extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (Event.SchemaObservation observation : history.schemaObservations) {
      requireEqual(true, observation.satisfiesSchema(), observation);
    }
  }
}
