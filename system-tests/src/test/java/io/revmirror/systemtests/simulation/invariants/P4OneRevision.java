package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ModelState;
import io.revmirror.systemtests.simulation.model.StoreModel;
import io.revmirror.systemtests.simulation.model.ViewRecord;

/** Every result of a view, from rows or indexes, equals the model at the revision of that view. */
final class P4OneRevision extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (ViewRecord view : history.views) {
      ModelState state = model.getState(view.revision());
      view.results()
          .forEach(
              (query, result) -> {
                requireEqual(
                    state.evaluateQuery(query), result, query, view.host(), view.revision());
                if (query instanceof ItemQuery.Count count
                    && count.index() == ItemIndex.SERIAL
                    && (Long) result > 1) {
                  throw createViolation(
                      "the unique " + query + " is " + result + " at revision " + view.revision());
                }
              });
    }
  }
}
