package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Notification;
import io.revmirror.systemtests.simulation.model.ModelState;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.List;
import java.util.Set;

/**
 * A change listener gets a reload first, then each commit once and in order, or a reload that
 * covers it.
 */
final class CompleteNotifications extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (List<Notification> notifications : history.notificationsByListener) {
      if (!notifications.isEmpty() && notifications.getFirst().changes() != null) {
        throw createViolation("the first notification is no reload: " + notifications.getFirst());
      }
      for (int index = 1; index < notifications.size(); index++) {
        checkSuccessor(notifications.get(index - 1).revision(), notifications.get(index), model);
      }
    }
  }

  private void checkSuccessor(long previousRevision, Notification next, StoreModel model) {
    boolean isReload = next.changes() == null;
    if (next.revision() < previousRevision + (isReload ? 0 : 1)) {
      throw createViolation(next + " follows revision " + previousRevision);
    }
    if (!isReload) {
      requireEqual(
          Set.of(),
          model.getCommits().subMap(previousRevision + 1, next.revision()).keySet(),
          "skipped commits");
      ModelState state = model.getState(next.revision());
      next.changes()
          .forEach(
              (key, row) ->
                  requireEqual(state.findRow(key), row.orElse(null), key, next.revision()));
    }
  }
}
