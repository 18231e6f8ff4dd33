package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.FeedHistory;
import io.revmirror.systemtests.simulation.model.FeedHistory.Change;
import io.revmirror.systemtests.simulation.model.FeedHistory.Entry;
import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.ModelState;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.Comparator;
import java.util.List;

/**
 * A feed consumer that resumes after its stored position gets each commit to its items whole, once
 * and in order, with the previous rows, and no change of a key outside its subscription.
 */
final class CompleteFeeds extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (FeedHistory feed : history.feeds) {
      long previousRevision = feed.startRevision();
      for (Entry entry : feed.entries()) {
        checkEntry(feed, previousRevision, entry, model);
        previousRevision = entry.revision();
      }
    }
  }

  private void checkEntry(FeedHistory feed, long previousRevision, Entry entry, StoreModel model) {
    if (entry.revision() <= previousRevision) {
      throw createViolation(entry + " follows revision " + previousRevision);
    }
    for (long revision :
        model.getCommits().subMap(previousRevision + 1, entry.revision()).keySet()) {
      requireEqual(List.of(), computeChanges(feed, revision, model), "skipped commit", revision);
    }
    requireEqual(
        List.of(),
        entry.changes().stream().filter(change -> !feed.containsKey(change.rawKey())).toList(),
        "changes outside the subscription",
        entry.revision());
    requireEqual(
        computeChanges(feed, entry.revision(), model),
        entry.changes().stream()
            .filter(change -> change.rawKey().startsWith(Item.KEY_PREFIX))
            .sorted(Comparator.comparing(Change::rawKey))
            .toList(),
        "changes of revision",
        entry.revision());
  }

  /** Returns the changes of the subscribed items at {@code revision}, in key order. */
  private static List<Change> computeChanges(FeedHistory feed, long revision, StoreModel model) {
    ModelState previous = model.getState(revision - 1);
    return model.getState(revision).findChanges(previous).entrySet().stream()
        .map(
            change ->
                new Change(
                    Item.KEY_PREFIX + change.getKey(),
                    feed.includesPreviousRows() ? previous.findRow(change.getKey()) : null,
                    change.getValue().orElse(null)))
        .filter(change -> feed.containsKey(change.rawKey()))
        .toList();
  }
}
