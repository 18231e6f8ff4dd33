package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.List;

/** No process that has seen a lost commit reads or writes the fork that replaced it. */
final class P12OneHistory extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    requireEqual(List.of(), history.forkAccesses, "accesses to the fork");
  }
}
