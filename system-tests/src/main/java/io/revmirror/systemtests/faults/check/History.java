package io.revmirror.systemtests.faults.check;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.RowState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The events of one cluster, with lookups by type and by receipt. */
public final class History {
  private final Map<Class<?>, List<Event>> eventsByClass;

  private final Map<String, RowState> finalRows = new HashMap<>();

  private final Map<String, Long> tailRevisionsByKey = new HashMap<>();
  private final Map<String, List<String>> keyspacesByProcess = new HashMap<>();

  public History(List<Event> events) {
    eventsByClass =
        events.stream()
            .collect(
                Collectors.groupingBy(Event::getClass, LinkedHashMap::new, Collectors.toList()));
    for (Event.FinalRows part : getEvents(Event.FinalRows.class)) {
      part.rows().forEach(row -> finalRows.put(row.key(), row));
    }
    for (Event.Scope scope : getEvents(Event.Scope.class)) {
      keyspacesByProcess.put(scope.process(), scope.keyspaces());
    }
    for (Event.Recovery recovery : getEvents(Event.Recovery.class)) {
      recovery.firstRevisionsByKey().forEach(tailRevisionsByKey::putIfAbsent);
    }
  }

  /** Runs every check, and adds the results to {@code verdict}. */
  public void checkPromises(Verdict verdict) {
    new OutcomeChecker(this, verdict).checkOutcomes();
    new ReplayChecker(this, verdict).replayCommits();
    new RealTimeChecker(this, verdict).checkTimes();
    CommitRates.addSamples(this, verdict);
    getEvents(Event.Defect.class).forEach(verdict::recordDefect);
    for (Event.Failure failure : getEvents(Event.Failure.class)) {
      verdict.addStatistic("errors: " + failure.operation() + " " + failure.code(), 1);
    }
  }

  /** Returns the attempts with a transaction id whose caller recorded no definite outcome. */
  public List<Event.Attempt> findAmbiguousAttempts() {
    Set<String> settledKeys = new HashSet<>();
    for (Event.Write write : getEvents(Event.Write.class)) {
      settledKeys.addAll(write.receiptKeys());
      if (write.outcome() == Outcome.UNKNOWN) {
        settledKeys.remove(write.receiptKeys().getLast());
      }
    }
    return getEvents(Event.Attempt.class).stream()
        .filter(attempt -> attempt.transactionId() != null)
        .filter(attempt -> !settledKeys.contains(attempt.receiptKey()))
        .toList();
  }

  /** Events of the same class keep their order. */
  public <T extends Event> List<T> getEvents(Class<T> type) {
    return eventsByClass.entrySet().stream()
        .filter(entry -> type.isAssignableFrom(entry.getKey()))
        .flatMap(entry -> entry.getValue().stream())
        .map(type::cast)
        .toList();
  }

  /** Returns the key prefixes that {@code process} can read, which for most is the empty one. */
  List<String> getKeyspaces(String process) {
    return keyspacesByProcess.getOrDefault(process, List.of(""));
  }

  Map<String, RowState> getFinalRows() {
    return finalRows;
  }

  long getFinalRevision() {
    return getEvents(Event.FinalRows.class).getFirst().revision();
  }

  /**
   * Returns the last revision of the cluster that ran when {@code backup} was restored. A recovery
   * after both the backup and its restore ends that cluster, and skips to a later time itself.
   */
  long findLastRevisionBefore(Event.Backup backup) {
    long latestRevision = Math.max(backup.revision(), backup.restoredRevision());
    return getEvents(Event.Recovery.class).stream()
        .filter(recovery -> recovery.skippedToRevision() > latestRevision)
        .findFirst()
        .map(Event.Recovery::lastRevision)
        .orElseGet(this::getFinalRevision);
  }

  /** Returns the revision at which an attempt took effect, or 0 if it did not. */
  long getCommitRevision(String receiptKey) {
    RowState receipt = finalRows.get(receiptKey);
    return receipt == null
        ? 0
        : tailRevisionsByKey.getOrDefault(receiptKey, receipt.createRevision());
  }
}
