package io.revmirror.systemtests.faults.check;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Outcome;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what clients were told about their commits with the receipts in the final state. */
final class OutcomeChecker {
  private final History history;
  private final Verdict verdict;

  OutcomeChecker(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
  }

  void checkOutcomes() {
    history.getEvents(Event.Write.class).forEach(this::checkWrite);
    history.getEvents(Event.BulkWrite.class).forEach(this::checkBulkWrite);
    history.getEvents(Event.Resolution.class).forEach(this::checkResolution);
    checkAmbiguousAttempts();
    for (Event.SchemaObservation rows : history.getEvents(Event.SchemaObservation.class)) {
      verdict.recordCheck(
          Promise.P14_SCHEMA, rows.satisfiesSchema(), "a row violates its schema", rows);
    }
    for (Event.ExpiryObservation row : history.getEvents(Event.ExpiryObservation.class)) {
      verdict.recordCheck(Promise.P15_EXPIRY, row.wasDue(), "a row expired before its time", row);
    }
    for (Event.LeaseObservation lease : history.getEvents(Event.LeaseObservation.class)) {
      verdict.recordCheck(
          Promise.P16_LEASE,
          lease.isPresent() || lease.endNanos() >= lease.deadlineNanos(),
          "a lease ended before its time",
          lease);
    }
    for (Event.RestoredFeed feed : history.getEvents(Event.RestoredFeed.class)) {
      verdict.recordCheck(
          Promise.COMPLETE_NOTIFICATIONS,
          feed.answer().equals("HISTORY_MISMATCH"),
          "a restored cluster did not refuse a feed position of the original one",
          feed);
    }
    for (Event.ForbiddenRequest request : history.getEvents(Event.ForbiddenRequest.class)) {
      verdict.recordCheck(
          Promise.ACCESS_CONTROL, request.wasDenied(), "a forbidden request succeeded", request);
    }
  }

  private void checkWrite(Event.Write write) {
    verdict.addStatistic("transactions: " + write.outcome(), 1);
    for (String receiptKey : write.receiptKeys()) {
      long revision = history.getCommitRevision(receiptKey);
      boolean wasRetried = !receiptKey.equals(write.receiptKeys().getLast());
      if (wasRetried || write.outcome() == Outcome.NOT_COMMITTED) {
        verdict.recordCheck(
            Promise.P9_NO_QUEUEING,
            revision == 0,
            "a refused or retried attempt took effect",
            receiptKey,
            revision,
            write);
      } else if (write.outcome() == Outcome.COMMITTED) {
        verdict.recordCheck(
            Promise.P1_DURABLE,
            revision == write.revision(),
            "a saved commit is missing or has another revision",
            revision,
            write);
      }
    }
  }

  private void checkBulkWrite(Event.BulkWrite write) {
    verdict.addStatistic("bulk rows saved", write.savedKeys().size());
    for (String key : write.savedKeys()) {
      long revision = history.getCommitRevision(key);
      verdict.recordCheck(
          Promise.P1_DURABLE,
          revision != 0 && (write.revision() == 0 || revision <= write.revision()),
          "a saved bulk row is missing at the reported revision",
          key,
          revision,
          write.revision());
    }
    verdict.addStatistic("bulk rows refused", write.refusedKeys().size());
    for (String key : write.refusedKeys()) {
      verdict.recordCheck(
          Promise.P9_NO_QUEUEING,
          history.getCommitRevision(key) == 0,
          "a bulk row outside the saved ranges took effect",
          key);
    }
  }

  private void checkResolution(Event.Resolution resolution) {
    verdict.addStatistic("resolutions: " + resolution.outcome(), 1);
    if (resolution.outcome() != Outcome.UNKNOWN) {
      long revision = history.getCommitRevision(resolution.receiptKey());
      verdict.recordCheck(
          Promise.P2_RESOLVABLE,
          revision == resolution.revision()
              && (revision != 0) == (resolution.outcome() == Outcome.COMMITTED),
          "a resolution differs from the final state",
          revision,
          resolution);
    }
  }

  private void checkAmbiguousAttempts() {
    Set<String> resolvedKeys =
        history.getEvents(Event.Resolution.class).stream()
            .filter(resolution -> resolution.outcome() != Outcome.UNKNOWN)
            .map(Event.Resolution::receiptKey)
            .collect(Collectors.toSet());
    for (Event.Attempt attempt : history.findAmbiguousAttempts()) {
      verdict.addStatistic("ambiguous attempts", 1);
      verdict.recordCheck(
          Promise.P2_RESOLVABLE,
          resolvedKeys.contains(attempt.receiptKey()),
          "an ambiguous commit could not be resolved",
          attempt);
    }
  }
}
