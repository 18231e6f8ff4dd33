package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Notification;
import io.revmirror.systemtests.simulation.model.ClientHistory.ScopedListener;
import io.revmirror.systemtests.simulation.model.ClientHistory.ScopedQuery;
import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.RowImage;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A partial mirror refuses exactly the queries that reach beyond its keyspaces, and its listener
 * gets exactly the changes inside them. {@link P4OneRevision} checks its answers.
 */
final class P13Scope extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (ScopedQuery query : history.scopedQueries) {
      requireEqual(!containsKey(query.keyspaces(), query.keyPrefix()), query.wasRefused(), query);
    }
    for (ScopedListener listener : history.scopedListeners) {
      List<Notification> notifications = listener.notifications();
      for (int index = 1; index < notifications.size(); index++) {
        if (notifications.get(index).changes() != null) {
          checkCommits(
              listener.keyspaces(),
              notifications.get(index - 1).revision(),
              notifications.get(index),
              model);
        }
      }
    }
  }

  private void checkCommits(
      List<String> keyspaces, long previousRevision, Notification next, StoreModel model) {
    if (next.revision() <= previousRevision) {
      throw createViolation(next + " follows revision " + previousRevision);
    }
    for (long revision = previousRevision + 1; revision <= next.revision(); revision++) {
      Map<String, Optional<RowImage>> changes =
          model.getState(revision).findChanges(model.getState(revision - 1));
      changes.keySet().removeIf(key -> !containsKey(keyspaces, Item.KEY_PREFIX + key));
      requireEqual(
          changes, revision == next.revision() ? next.changes() : Map.of(), keyspaces, revision);
    }
  }

  private static boolean containsKey(List<String> keyspaces, String key) {
    return keyspaces.stream().anyMatch(key::startsWith);
  }
}
