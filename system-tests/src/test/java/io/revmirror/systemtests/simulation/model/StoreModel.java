package io.revmirror.systemtests.simulation.model;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Every state of the store, computed by applying the committed attempts in revision order. */
public final class StoreModel {
  private final NavigableMap<Long, Attempt> commits = new TreeMap<>();
  private final NavigableMap<Long, ModelState> states = new TreeMap<>();

  public StoreModel(ClientHistory history) {
    for (Attempt attempt : history.attempts) {
      long revision = history.getCommitRevision(attempt.markerKey());
      if (revision != 0 && commits.put(revision, attempt) != null) {
        throw new AssertionError("two attempts committed at revision " + revision);
      }
    }
    states.put(0L, ModelState.EMPTY);
    commits.forEach(
        (revision, attempt) ->
            states.put(revision, getState(revision).applyWrites(attempt.writes(), revision)));
  }

  public NavigableMap<Long, Attempt> getCommits() {
    return commits;
  }

  public ModelState getState(long revision) {
    return states.floorEntry(revision).getValue();
  }
}
