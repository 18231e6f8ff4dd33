package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.CountGuard;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.OwnerGuard;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the attempts that have a receipt to a {@link ReferenceStore} in revision order, and
 * compares every recorded result with the model at the revision that it reported.
 */
final class ReplayChecker {
  private record ViewResult(
      Promise promise, String process, long revision, List<Observation> observations) {}

  private record CommitChecksums(long ofChanges, long withPreviousRows) {}

  private final History history;
  private final Verdict verdict;
  private final Deque<ViewResult> pendingViews;
  private final ReferenceStore store;

  /** For the keyspaces of each listener, the checksums of the commits that change them. */
  private final Map<List<String>, NavigableMap<Long, CommitChecksums>> commitChecksums =
      new HashMap<>();

  /** The rows before the commit that is being recorded. */
  private final Map<String, RowState> previousRows = new HashMap<>();

  ReplayChecker(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
    pendingViews =
        streamViews(history)
            .sorted(Comparator.comparingLong(ViewResult::revision))
            .collect(Collectors.toCollection(ArrayDeque::new));
    store = new ReferenceStore(Set.of("", Items.OWNER, Items.COLOR, Items.SERIAL));
    for (Event.Notifications received : history.getEvents(Event.Notifications.class)) {
      commitChecksums.putIfAbsent(history.getKeyspaces(received.process()), new TreeMap<>());
    }
    for (Event.FeedCommits received : history.getEvents(Event.FeedCommits.class)) {
      commitChecksums.putIfAbsent(history.getKeyspaces(received.process()), new TreeMap<>());
    }
  }

  void replayCommits() {
    NavigableMap<Long, List<Event.Attempt>> commits =
        history.getEvents(Event.Attempt.class).stream()
            .collect(
                Collectors.groupingBy(
                    attempt -> history.getCommitRevision(attempt.receiptKey()),
                    TreeMap::new,
                    Collectors.toList()));
    long replayedRevision = 0;
    for (Event.Recovery recovery : history.getEvents(Event.Recovery.class)) {
      commits
          .subMap(replayedRevision, false, recovery.lastRevision(), true)
          .forEach(this::replayCommit);
      replayedRevision = recovery.lastRevision();
      replayRenumbering(recovery, commits);
    }
    commits.tailMap(replayedRevision, false).forEach(this::replayCommit);
    checkViewsBefore(Long.MAX_VALUE);
    checkFinalState();
    history.getEvents(Event.Notifications.class).forEach(this::checkNotifications);
    history.getEvents(Event.FeedCommits.class).forEach(this::checkFeedCommits);
  }

  private static Stream<ViewResult> streamViews(History history) {
    return history.getEvents(Event.class).stream()
        .mapMulti(
            (event, views) -> {
              switch (event) {
                case Event.Read read ->
                    views.accept(
                        new ViewResult(
                            Promise.P4_ONE_REVISION,
                            read.process(),
                            read.revision(),
                            read.observations()));
                case Event.Attempt attempt ->
                    views.accept(
                        new ViewResult(
                            Promise.P4_ONE_REVISION,
                            attempt.process(),
                            attempt.readRevision(),
                            attempt.reads()));
                case Event.Backup backup ->
                    views.accept(
                        new ViewResult(
                            Promise.COMPLETE_BACKUPS,
                            backup.process(),
                            backup.revision(),
                            backup.observations()));
                default -> {}
              }
            });
  }

  /** Only the rows of a bulk job, each an attempt with a single write, may share a revision. */
  private void replayCommit(long revision, List<Event.Attempt> attempts) {
    checkViewsBefore(revision);
    verdict.recordCheck(
        Promise.P3_SERIALIZABLE,
        attempts.size() == 1 || attempts.stream().allMatch(attempt -> attempt.writes().size() == 1),
        "two transactions have the same revision",
        revision,
        attempts);
    List<RowState> changes = new ArrayList<>();
    for (Event.Attempt attempt : attempts) {
      checkPreconditions(attempt, revision);
      changes.addAll(store.applyWrites(attempt.writes(), revision));
      for (Mutation write : attempt.writes()) {
        verdict.addStatistic("committed writes: " + write.type(), 1);
      }
      for (CountGuard guard : attempt.countGuards()) {
        verdict.recordCheck(
            Promise.P3_SERIALIZABLE,
            store.evaluateSelection(guard.selection()).rowCount() <= guard.maxCount(),
            "a commit exceeds its count guard",
            revision,
            attempt);
      }
    }
    changes.stream().filter(row -> row.version() > 0).forEach(this::checkUniqueSerial);
    recordChanges(revision, changes);
  }

  private void recordChanges(long revision, List<RowState> changes) {
    commitChecksums.forEach(
        (keyspaces, checksums) -> {
          List<RowState> visibleChanges =
              changes.stream().filter(row -> containsKey(keyspaces, row.key())).toList();
          if (!visibleChanges.isEmpty()) {
            List<RowState> replacedRows =
                visibleChanges.stream()
                    .flatMap(row -> Stream.ofNullable(previousRows.get(row.key())))
                    .toList();
            checksums.put(
                revision,
                new CommitChecksums(
                    Checksums.hashCommit(visibleChanges),
                    Checksums.hashCommit(visibleChanges, replacedRows)));
          }
        });
    changes.forEach(
        row -> previousRows.compute(row.key(), (_, _) -> row.version() > 0 ? row : null));
  }

  private static boolean containsKey(List<String> keyspaces, String key) {
    return keyspaces.stream().anyMatch(key::startsWith);
  }

  /**
   * Exactly the rows of the tail get a new revision, once and before the next of {@code commits},
   * and keep their values.
   */
  private void replayRenumbering(
      Event.Recovery recovery, NavigableMap<Long, List<Event.Attempt>> commits) {
    List<String> expectedKeys =
        store.getRows().values().stream()
            .filter(row -> recovery.isInTail(row.modRevision()))
            .map(RowState::key)
            .sorted()
            .toList();
    List<String> actualKeys =
        recovery.renumberedKeys().values().stream().flatMap(List::stream).sorted().toList();
    verdict.addStatistic("renumbered rows", actualKeys.size());
    verdict.recordCheck(
        Promise.P3_SERIALIZABLE,
        actualKeys.equals(expectedKeys),
        "a recovery renumbered other rows than those of its tail (expected, actual)",
        expectedKeys,
        actualKeys);
    recovery
        .renumberedKeys()
        .forEach(
            (revision, keys) -> {
              verdict.recordCheck(
                  Promise.P3_SERIALIZABLE,
                  commits.subMap(recovery.lastRevision(), false, revision, true).isEmpty(),
                  "a commit after a recovery does not follow the renumbering at this revision",
                  revision);
              checkViewsBefore(revision);
              List<RowState> changes =
                  keys.stream()
                      .flatMap(key -> Stream.ofNullable(store.getRows().get(key)))
                      .map(row -> store.renumberRow(row, recovery, revision))
                      .toList();
              recordChanges(revision, changes);
            });
  }

  private void checkUniqueSerial(RowState row) {
    for (DecodedItem.IndexEntry entry : DecodedItem.listEntries(row, Items.SERIAL)) {
      verdict.recordCheck(
          Promise.UNIQUE_INDEXES,
          store.evaluateSelection(Selection.ofEntry(Items.SERIAL, entry.value())).rowCount() == 1,
          "a commit put a second row into a unique entry",
          row);
    }
  }

  private void checkPreconditions(Event.Attempt attempt, long revision) {
    for (Observation read : attempt.reads()) {
      verdict.recordCheck(
          Promise.P3_SERIALIZABLE,
          store.evaluateSelection(read.selection()).equals(read)
              && store.getLastChangeRevision(read.selection()) <= attempt.readRevision(),
          "a commit read something that changed before it",
          revision,
          read,
          attempt);
    }
    for (Observation comparison : attempt.comparisons()) {
      verdict.recordCheck(
          Promise.P3_SERIALIZABLE,
          store.evaluateSelection(comparison.selection()).equals(comparison),
          "a commit has a false comparison",
          revision,
          attempt);
    }
    for (OwnerGuard guard : attempt.ownerGuards()) {
      RowState row = store.getRows().get(guard.key());
      verdict.addStatistic("commits with a value guard", 1);
      verdict.recordCheck(
          Promise.P3_SERIALIZABLE,
          row != null
              && DecodedItem.listEntries(row, Items.OWNER).stream()
                  .anyMatch(entry -> entry.value().equals(guard.owner())),
          "a commit has a false value guard",
          revision,
          attempt);
    }
  }

  private void checkViewsBefore(long revision) {
    while (!pendingViews.isEmpty() && pendingViews.getFirst().revision() < revision) {
      ViewResult view = pendingViews.removeFirst();
      for (Observation actual : view.observations()) {
        checkScope(view.process(), actual);
        if (actual.wasRefused()) {
          continue;
        }
        Observation expected = store.evaluateSelection(actual.selection());
        verdict.recordCheck(
            view.promise(),
            expected.equals(actual),
            "a result differs from the model (process, revision, expected, actual)",
            view.process(),
            view.revision(),
            expected,
            actual);
      }
    }
  }

  /** A query is refused exactly if it reaches beyond the keyspaces of its process. */
  private void checkScope(String process, Observation actual) {
    List<String> keyspaces = history.getKeyspaces(process);
    Selection selection = actual.selection();
    boolean isInScope =
        containsKey(
            keyspaces, selection.field().isEmpty() ? selection.operand() : Items.KEY_PREFIX);
    if (actual.wasRefused() || !keyspaces.contains("")) {
      verdict.addStatistic("queries out of scope", isInScope ? 0 : 1);
      verdict.recordCheck(
          Promise.P13_SCOPE,
          actual.wasRefused() != isInScope,
          "a query was answered outside the keyspaces, or refused inside them",
          process,
          keyspaces,
          actual);
    }
  }

  private void checkFinalState() {
    Set<String> keys = new HashSet<>(store.getRows().keySet());
    keys.addAll(history.getFinalRows().keySet());
    for (String key : keys) {
      Optional<RowState> expected = Optional.ofNullable(store.getRows().get(key));
      Optional<RowState> actual = Optional.ofNullable(history.getFinalRows().get(key));
      verdict.recordCheck(
          Promise.P1_DURABLE,
          expected.equals(actual),
          "a final row differs from the model (expected, actual)",
          expected,
          actual);
    }
  }

  private void checkNotifications(Event.Notifications received) {
    long expected =
        chainChecksums(
            received.process(),
            received.afterRevision(),
            received.lastRevision(),
            CommitChecksums::ofChanges);
    verdict.recordCheck(
        Promise.COMPLETE_NOTIFICATIONS,
        expected == received.checksum(),
        "a listener missed, repeated, reordered or altered a commit",
        received);
  }

  private void checkFeedCommits(Event.FeedCommits received) {
    long expected =
        chainChecksums(
            received.process(),
            received.afterRevision(),
            received.lastRevision(),
            CommitChecksums::withPreviousRows);
    verdict.addStatistic("checked ranges of change feeds", 1);
    verdict.addStatistic(
        "checked ranges of change feeds across a recovery",
        history.getEvents(Event.Recovery.class).stream()
            .filter(recovery -> received.afterRevision() <= recovery.lastRevision())
            .filter(recovery -> received.lastRevision() > recovery.lastRevision())
            .count());
    verdict.recordCheck(
        Promise.COMPLETE_NOTIFICATIONS,
        expected == received.checksum(),
        "a change feed missed, repeated, reordered or altered a commit or a previous row",
        received);
  }

  private long chainChecksums(
      String process,
      long afterRevision,
      long lastRevision,
      ToLongFunction<CommitChecksums> getter) {
    long chain = 0;
    if (afterRevision < lastRevision) {
      for (CommitChecksums checksums :
          requireNonNull(commitChecksums.get(history.getKeyspaces(process)))
              .subMap(afterRevision, false, lastRevision, true)
              .values()) {
        chain = Checksums.chainValue(chain, getter.applyAsLong(checksums));
      }
    }
    return chain;
  }
}
