package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Lifetime;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.Comparator;

/**
 * No leader accepts an attempt after its timeout. Leaders accept commits in revision order, so an
 * attempt was accepted after every body with a lower revision had run.
 */
final class P9NoLateWrites extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    Lifetime latest = null;
    for (Lifetime attempt :
        history.lifetimes.stream()
            .filter(lifetime -> history.getCommitRevision(lifetime.markerKey()) != 0)
            .sorted(
                Comparator.comparingLong(
                    lifetime -> history.getCommitRevision(lifetime.markerKey())))
            .toList()) {
      if (latest == null || attempt.bodyNanos() > latest.bodyNanos()) {
        latest = attempt;
      }
      if (latest.bodyNanos() > attempt.deadlineNanos()) {
        throw createViolation(attempt + " was accepted after the body of " + latest);
      }
    }
  }
}
