package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A property of every run. */
public abstract class Invariant {

  /** Throws an {@link AssertionError} that names the first violated invariant. */
  public static void checkAll(ClientHistory history) {
    StoreModel model = new StoreModel(history);
    Stream.of(
            new P1Durable(),
            new P2Resolvable(),
            new P9NoQueueing(),
            new P9NoLateWrites(),
            new P4OneRevision(),
            new P3Serializable(),
            new P5Monotonic(),
            new P6OwnCommits(),
            new P7FreshReads(),
            new P8BoundedStaleness(),
            new P10RevocationBarrier(),
            new P11CurrentTransactions(),
            new P13Scope(),
            new P14Schema(),
            new P15Expiry(),
            new P16Lease(),
            new CompleteNotifications(),
            new CompleteFeeds())
        .forEach(invariant -> invariant.checkHistory(history, model));
  }

  /** Checks the phase that follows {@link #checkAll}, whose rollback breaks the premise of P1. */
  public static void checkFork(ClientHistory history) {
    new P12OneHistory().checkHistory(history, new StoreModel(history));
  }

  abstract void checkHistory(ClientHistory history, StoreModel model);

  final void requireEqual(Object expected, Object actual, Object... context) {
    if (!Objects.equals(expected, actual)) {
      throw createViolation(
          "expected " + expected + ", but was " + actual + ": " + Arrays.toString(context));
    }
  }

  /** Requires the final content of the store to agree with each of {@code outcomes}. */
  final void requireOutcomes(List<ClientHistory.Outcome> outcomes, ClientHistory history) {
    outcomes.forEach(
        outcome ->
            requireEqual(
                outcome.revision(), history.getCommitRevision(outcome.markerKey()), outcome));
  }

  final AssertionError createViolation(String detail) {
    return new AssertionError(getClass().getSimpleName() + ": " + detail);
  }
}
