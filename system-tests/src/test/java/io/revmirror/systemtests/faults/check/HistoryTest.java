package io.revmirror.systemtests.faults.check;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.CountGuard;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.OwnerGuard;
import io.revmirror.systemtests.faults.history.ReadMode;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each check can fail: every test adds one anomaly to a correct history. */
final class HistoryTest {
  private static final String WRITER = "writer.1";
  private static final String MIRROR = "mirror.1";
  private static final String KEY = "items/a";
  private static final String VALUE = Items.formatValue("acme", "red", 1);
  private static final RowState ROW = new RowState(KEY, VALUE, 2, 2, 1);
  private static final Selection ENTRY = Selection.ofEntry(Items.OWNER, "acme");
  private static final long SECOND = 1_000_000_000L;

  private final List<Event> events = new ArrayList<>();
  private final List<RowState> finalRows = new ArrayList<>(List.of(ROW));

  /** Attempt {@code first} puts {@code ROW} at revision 2, and returns after one second. */
  @BeforeEach
  void recordFirstCommit() {
    addCommit("first", 2, Mutation.ofPut(KEY, VALUE));
    addWrite(Outcome.COMMITTED, 2, "first");
  }

  @Test
  void acceptsCorrectHistory() {
    addRead(MIRROR, ReadMode.DEFAULT, 2, 1, Observation.ofRows(ENTRY, List.of()));
    addRead(MIRROR, ReadMode.FRESH, 4, 2, Observation.ofRows(ENTRY, List.of(ROW)));
    addCommit("insert", 3, Mutation.ofPut("items/b", VALUE));
    addCommit("delete", 4, Mutation.ofDelete("items/b"));
    addReadingCommit(5, 2, Observation.ofRows(ENTRY.withLimit(1, false), List.of(ROW)));
    events.add(new Event.Resolution(WRITER, SECOND, "first", Outcome.COMMITTED, 2));
    assertViolations();
  }

  @Test
  void detectsLostCommit() {
    addWrite(Outcome.COMMITTED, 3, "lost");
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsLostRow() {
    finalRows.remove(ROW);
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsLostBulkRow() {
    events.add(new Event.BulkWrite(WRITER, SECOND, 2, List.of("items/lost"), List.of()));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsCommitAppliedTwice() {
    finalRows.set(1, new RowState("first", "", 2, 3, 2));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsLostRevision() {
    addRead(MIRROR, ReadMode.DEFAULT, 2, 101);
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsWrongResolution() {
    events.add(new Event.Resolution(MIRROR, SECOND, "first", Outcome.NOT_COMMITTED, 0));
    assertViolations(Promise.P2_RESOLVABLE);
  }

  @Test
  void detectsExpiredUnknownOutcome() {
    addAnnouncedAttempt("unknown");
    addWrite(Outcome.UNKNOWN, 0, "unknown");
    events.add(new Event.Resolution(MIRROR, SECOND, "unknown", Outcome.UNKNOWN, 0));
    assertViolations(Promise.P2_RESOLVABLE);
  }

  @Test
  void detectsUnresolvedCommitOfDeadClient() {
    addAnnouncedAttempt("unanswered");
    assertViolations(Promise.P2_RESOLVABLE);
  }

  @Test
  void detectsCommitAcceptedAfterItsTimeout() {
    addTimedCommit("delayed", 0, 5);
    addTimedCommit("before the timeout", Event.Attempt.TIMEOUT.toNanos(), 3);
    assertViolations();

    addTimedCommit("after the timeout", Event.Attempt.TIMEOUT.toNanos() + 1, 4);
    assertViolations(Promise.P9_NO_QUEUEING);
  }

  @Test
  void detectsPhantom() {
    addReadingCommit(3, 1, Observation.ofRows(ENTRY, List.of()));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsLostUpdate() {
    addCommit("update", 3, Mutation.ofPut(KEY, VALUE));
    finalRows.set(0, new RowState(KEY, VALUE, 2, 3, 2));
    addReadingCommit(4, 2, Observation.ofRows(Selection.ofKey(KEY), List.of(ROW)));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsChangeThatWasUndone() {
    addCommit("delete", 3, Mutation.ofDelete(KEY));
    finalRows.remove(ROW);
    addReadingCommit(4, 1, Observation.ofCount(ENTRY.asCount(), 0));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsFalseComparison() {
    addAttempt(
        "guarded",
        3,
        0,
        List.of(),
        List.of(Observation.ofRows(Selection.ofKey(KEY), List.of())),
        List.of());
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsValueGuardOnAnotherOwner() {
    addGuardedCommit("true guard", 3, new OwnerGuard(KEY, "acme"));
    assertViolations();
    addGuardedCommit("false guard", 4, new OwnerGuard(KEY, "globex"));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsValueGuardOnAbsentRow() {
    addGuardedCommit("false guard", 3, new OwnerGuard("items/absent", "acme"));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsPartThatWasAddedTwice() {
    String part = "{\"color\":\"red\",\"size\":2}";
    addCommit("add", 3, new Mutation(Mutation.Type.ADD_PART, "items/b", part));
    addCommit(
        "add again",
        4,
        new Mutation(Mutation.Type.ADD_PART, "items/b", "{\"size\":2,\"color\":\"red\"}"));
    finalRows.add(new RowState("items/b", "{\"parts\":[" + part + "]}", 3, 4, 2));
    assertViolations();

    finalRows.removeLast();
    finalRows.add(new RowState("items/b", "{\"parts\":[" + part + "," + part + "]}", 3, 4, 2));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsPartThatWasNotRemoved() {
    addCommit("remove", 3, new Mutation(Mutation.Type.REMOVE_PART, KEY, "{\"color\":\"red\"}"));
    finalRows.set(0, new RowState(KEY, "{\"owner\":\"acme\",\"parts\":[],\"nonce\":1}", 2, 3, 2));
    assertViolations();

    finalRows.set(0, new RowState(KEY, VALUE, 2, 3, 2));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsRefusedBulkRowThatTookEffect() {
    events.add(new Event.BulkWrite(WRITER, SECOND, 0, List.of(), List.of("items/absent")));
    assertViolations();
    events.add(new Event.BulkWrite(WRITER, SECOND, 0, List.of(), List.of(KEY)));
    assertViolations(Promise.P9_NO_QUEUEING);
  }

  @Test
  void detectsExceededCountGuard() {
    addAttempt("guarded", 3, 0, List.of(), List.of(), List.of(new CountGuard(ENTRY, 0)));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsSharedRevision() {
    addCommit("second", 2);
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsIndexThatLagsBehindRows() {
    addRead(MIRROR, ReadMode.DEFAULT, 2, 2, Observation.ofRows(ENTRY, List.of()));
    assertViolations(Promise.P4_ONE_REVISION);
  }

  @Test
  void detectsRowFromLaterRevision() {
    addRead(MIRROR, ReadMode.DEFAULT, 2, 1, Observation.ofRows(Selection.ofKey(KEY), List.of(ROW)));
    assertViolations(Promise.P4_ONE_REVISION);
  }

  @Test
  void detectsOlderRevisionAfterRestart() {
    addRead(MIRROR, ReadMode.DEFAULT, 1, 2);
    addRead("mirror.2", ReadMode.DEFAULT, 2, 1);
    assertViolations(Promise.P5_MONOTONIC);
  }

  @Test
  void detectsMissingOwnCommit() {
    addRead(WRITER, ReadMode.DEFAULT, 2, 1);
    assertViolations(Promise.P6_OWN_COMMITS);
  }

  @Test
  void detectsStaleFreshRead() {
    addRead(MIRROR, ReadMode.FRESH, 2, 1);
    assertViolations(Promise.P7_FRESH_READS);
  }

  @Test
  void detectsReadBelowRequestedRevision() {
    events.add(new Event.Read(MIRROR, ReadMode.AT_LEAST, 0, 0, 0, 2, 1, List.of()));
    assertViolations(Promise.P7_FRESH_READS);
  }

  @Test
  void detectsFreshReadWithoutMajority() {
    events.add(new Event.QuorumLoss(2 * SECOND, 4 * SECOND));
    addRead(MIRROR, ReadMode.FRESH, 3, 2);
    assertViolations(Promise.P7_FRESH_READS);
  }

  @Test
  void detectsTransactionOnStaleView() {
    addRead(MIRROR, ReadMode.TRANSACTION, 2, 1);
    assertViolations(Promise.P11_CURRENT_TRANSACTIONS);
  }

  @Test
  void detectsTransactionWithoutMajority() {
    events.add(new Event.QuorumLoss(2 * SECOND, 4 * SECOND));
    addRead(MIRROR, ReadMode.TRANSACTION, 3, 2);
    assertViolations(Promise.P11_CURRENT_TRANSACTIONS);
  }

  @Test
  void detectsReadPastStalenessBound() {
    addRead(MIRROR, ReadMode.DEFAULT, 4, 1);
    assertViolations(Promise.P8_BOUNDED_STALENESS);
  }

  @Test
  void detectsRefusedReadOfIdleStore() {
    events.add(new Event.IdlePeriod(2 * SECOND, 6 * SECOND));
    events.add(new Event.Failure(MIRROR, ReadMode.DEFAULT.name(), 5 * SECOND, "STALE"));
    assertViolations(Promise.P8_BOUNDED_STALENESS);
  }

  @Test
  void detectsRefusedWriteThatTookEffect() {
    addCommit("refused", 3);
    addWrite(Outcome.NOT_COMMITTED, 0, "refused");
    assertViolations(Promise.P9_NO_QUEUEING);
  }

  @Test
  void detectsRerunOfCommittedAttempt() {
    addCommit("original", 3);
    addCommit("rerun", 4);
    addWrite(Outcome.COMMITTED, 4, "original", "rerun");
    assertViolations(Promise.P9_NO_QUEUEING);
  }

  @Test
  void detectsCommitWithoutMajority() {
    events.add(new Event.QuorumLoss(-SECOND, 2 * SECOND));
    assertViolations(Promise.P9_NO_QUEUEING);
  }

  @Test
  void detectsReadBelowBarrier() {
    events.add(new Event.Barrier(WRITER, SECOND, 3 * SECOND / 2, 2));
    addRead(MIRROR, ReadMode.DEFAULT, 1, 1);
    assertViolations();
    addRead(MIRROR, ReadMode.DEFAULT, 2, 1);
    assertViolations(Promise.P10_REVOCATION_BARRIER);
  }

  @Test
  void detectsBarrierWithoutMajority() {
    events.add(new Event.QuorumLoss(2 * SECOND, 5 * SECOND));
    events.add(new Event.Barrier(WRITER, 3 * SECOND, 4 * SECOND, 2));
    assertViolations(Promise.P10_REVOCATION_BARRIER);
  }

  @Test
  void detectsMissedNotification() {
    addCommit("second", 3);
    long checksum = Checksums.chainValue(0, Checksums.hashCommit(List.of(finalRows.getLast())));
    events.add(new Event.Notifications(MIRROR, 2, 3, checksum));
    assertViolations();
    events.add(new Event.Notifications(MIRROR, 1, 3, checksum));
    assertViolations(Promise.COMPLETE_NOTIFICATIONS);
  }

  @Test
  void detectsFeedCommitWithoutItsPreviousRow() {
    addCommit("second", 3, Mutation.ofPut(ROW.key(), ROW.value()));
    RowState updated = new RowState(ROW.key(), ROW.value(), 2, 3, 2);
    List<RowState> changes = List.of(updated, finalRows.getLast());
    finalRows.set(finalRows.indexOf(ROW), updated);
    events.add(
        new Event.FeedCommits(
            MIRROR, 2, 3, Checksums.chainValue(0, Checksums.hashCommit(changes, List.of(ROW)))));
    assertViolations();
    events.add(
        new Event.FeedCommits(
            MIRROR, 2, 3, Checksums.chainValue(0, Checksums.hashCommit(changes, List.of()))));
    assertViolations(Promise.COMPLETE_NOTIFICATIONS);
  }

  @Test
  void detectsLeaseThatEndsEarly() {
    events.add(new Event.LeaseObservation(1, true, 10, 9));
    events.add(new Event.LeaseObservation(1, false, 10, 10));
    assertViolations();
    events.add(new Event.LeaseObservation(1, false, 10, 9));
    assertViolations(Promise.P16_LEASE);
  }

  @Test
  void detectsLeaseRenewalWithoutMajority() {
    events.add(new Event.QuorumLoss(2 * SECOND, 5 * SECOND));
    events.add(new Event.LeaseRenewal(1, SECOND, 3 * SECOND));
    events.add(new Event.LeaseRenewal(1, 4 * SECOND, 6 * SECOND));
    assertViolations();
    events.add(new Event.LeaseRenewal(1, 3 * SECOND, 4 * SECOND));
    assertViolations(Promise.P16_LEASE);
  }

  @Test
  void detectsFeedThatResumesOnRestoredCluster() {
    events.add(new Event.RestoredFeed("position", "HISTORY_MISMATCH"));
    assertViolations();
    events.add(new Event.RestoredFeed("position", "ACCEPTED"));
    assertViolations(Promise.COMPLETE_NOTIFICATIONS);
  }

  @Test
  void detectsRowAboveTheMaximumOfItsSchema() {
    events.add(new Event.SchemaObservation(2, 5, List.of(0, 5)));
    assertViolations();
    events.add(new Event.SchemaObservation(2, 5, List.of(0, 6)));
    assertViolations(Promise.P14_SCHEMA);
  }

  @Test
  void detectsRowThatExpiresEarly() {
    events.add(new Event.ExpiryObservation(KEY, 10, 10));
    assertViolations();
    events.add(new Event.ExpiryObservation(KEY, 10, 9));
    assertViolations(Promise.P15_EXPIRY);
  }

  @Test
  void detectsUnmirroredKeyThatReadsAsAbsent() {
    Selection absentKey = Selection.ofKey("other/absent");
    events.add(new Event.Scope(MIRROR, List.of(Items.KEY_PREFIX)));
    addRead(
        MIRROR,
        ReadMode.DEFAULT,
        2,
        2,
        Observation.ofRefusal(absentKey),
        Observation.ofRows(ENTRY, List.of(ROW)));
    assertViolations();

    addRead(MIRROR, ReadMode.DEFAULT, 2, 2, Observation.ofRows(absentKey, List.of()));
    assertViolations(Promise.P13_SCOPE);
  }

  @Test
  void detectsRefusalInsideTheKeyspaces() {
    events.add(new Event.Scope(MIRROR, List.of(Items.KEY_PREFIX)));
    addRead(MIRROR, ReadMode.DEFAULT, 2, 2, Observation.ofRefusal(ENTRY));
    assertViolations(Promise.P13_SCOPE);
  }

  @Test
  void detectsNotificationOfRowOutsideTheKeyspaces() {
    events.add(new Event.Scope(MIRROR, List.of(Items.KEY_PREFIX)));
    events.add(
        new Event.Notifications(
            MIRROR, 1, 2, Checksums.chainValue(0, Checksums.hashCommit(List.of(ROW)))));
    assertViolations();

    events.add(
        new Event.Notifications(
            MIRROR, 1, 2, Checksums.chainValue(0, Checksums.hashCommit(finalRows))));
    assertViolations(Promise.COMPLETE_NOTIFICATIONS);
  }

  @Test
  void detectsSecondRowInUniqueEntry() {
    String value = "{\"parts\":[{\"serial\":\"7\"}]}";
    addCommit("insert", 3, Mutation.ofPut("items/b", value));
    addCommit("move", 4, Mutation.ofPut("items/c", value), Mutation.ofDelete("items/b"));
    finalRows.add(new RowState("items/c", value, 4, 4, 1));
    assertViolations();

    addCommit("duplicate", 5, Mutation.ofPut("items/d", value));
    finalRows.add(new RowState("items/d", value, 5, 5, 1));
    assertViolations(Promise.UNIQUE_INDEXES);
  }

  @Test
  void detectsBackupThatLacksRow() {
    addBackup(2, 101, ROW);
    assertViolations();

    addBackup(2, 101);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsBackupOlderThanSavedCommit() {
    addBackup(1, 101);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsRestoreThatReusesRevision() {
    addBackup(2, 100, ROW);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsRestoreThatReusesRevisionBeforeRecovery() {
    addRecovery(10, Map.of());
    addBackup(2, 11, ROW);
    assertViolations();

    addBackup(2, 10, ROW);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsRestoreThatReusesRevisionAfterRecovery() {
    addRecovery(10, Map.of());
    addBackup(60, 101, ROW);
    assertViolations();

    addBackup(60, 100, ROW);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsRestoreOfLaterBackupIntoSkippedRevisions() {
    addRecovery(10, Map.of());
    addBackup(60, 11, ROW);
    assertViolations(Promise.COMPLETE_BACKUPS);
  }

  @Test
  void detectsTailRowThatWasNotRenumbered() {
    addCommit("tail", 10);
    addRecovery(9, Map.of());
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsRenumberedRowOutsideTail() {
    addRecovery(9, Map.of(51L, List.of(KEY)));
    finalRows.set(0, new RowState(KEY, VALUE, 2, 51, 1));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsRowThatWasRenumberedTwice() {
    addCommit("tail", 10);
    addRecovery(9, Map.of(51L, List.of("tail"), 52L, List.of("tail")));
    finalRows.set(2, new RowState("tail", "", 51, 52, 1));
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsRenumberingThatChangedValue() {
    addRenumberedTail();
    assertViolations();

    finalRows.set(2, new RowState("tail", "changed", 51, 51, 1));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void detectsCommitBeforeRenumbering() {
    addRenumberedTail();
    addCommit("after", 52);
    assertViolations();

    addCommit("before", 50);
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsCommitThatSharesRevisionWithRenumbering() {
    addRenumberedTail();
    addCommit("shared", 51);
    assertViolations(Promise.P3_SERIALIZABLE);
  }

  @Test
  void detectsForbiddenRequestThatSucceeded() {
    events.add(new Event.ForbiddenRequest("write by a reader", false));
    assertViolations(Promise.ACCESS_CONTROL);
  }

  @Test
  void detectsDeniedWriteThatTookEffect() {
    events.add(new Event.ForbiddenRequest("write by a reader", true));
    finalRows.add(new RowState("forbidden", "", 3, 3, 1));
    assertViolations(Promise.P1_DURABLE);
  }

  @Test
  void reportsRateOfSavedTransactionsOnly() {
    addWrite(Outcome.NOT_COMMITTED, 0, "refused");
    events.add(new Event.FaultStart(SECOND + 1));
    assertThat(checkHistory().toString()).containsPattern("before a fault +1 +1 +1 +1\n");

    events.add(new Event.FaultStart(3 * SECOND));
    events.add(new Event.FaultStart(4 * SECOND));
    assertThat(checkHistory().toString()).containsPattern("before a fault +0 +0 +1 +1\n");
  }

  @Test
  void failsOnDefect() {
    events.add(new Event.Defect(MIRROR, "no progress"));
    assertThat(checkHistory().isClean()).isFalse();
  }

  @Test
  void checkerUsesNoProductCode() {
    String[] packages = {History.class.getPackageName(), Event.class.getPackageName()};
    classes()
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(packages).or(resideOutsideOfPackage("io.revmirror..")))
        .check(new ClassFileImporter().importPackages(packages));
  }

  private void addCommit(String receiptKey, long revision, Mutation... writes) {
    addAttempt(receiptKey, revision, 0, List.of(), List.of(), List.of(), writes);
  }

  private void addReadingCommit(long revision, long readRevision, Observation read) {
    addAttempt("reader", revision, readRevision, List.of(read), List.of(), List.of());
  }

  private void addAttempt(
      String receiptKey,
      long revision,
      long readRevision,
      List<Observation> reads,
      List<Observation> comparisons,
      List<CountGuard> guards,
      Mutation... writes) {
    List<Mutation> allWrites = new ArrayList<>(List.of(writes));
    allWrites.add(Mutation.ofPut(receiptKey, ""));
    events.add(
        new Event.Attempt(
            WRITER,
            0,
            receiptKey,
            null,
            readRevision,
            reads,
            comparisons,
            guards,
            List.of(),
            allWrites));
    finalRows.add(new RowState(receiptKey, "", revision, revision, 1));
  }

  private void addGuardedCommit(String receiptKey, long revision, OwnerGuard guard) {
    List<Mutation> writes = List.of(Mutation.ofPut(receiptKey, ""));
    events.add(
        new Event.Attempt(
            WRITER,
            0,
            receiptKey,
            null,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(guard),
            writes));
    finalRows.add(new RowState(receiptKey, "", revision, revision, 1));
  }

  private void addTimedCommit(String receiptKey, long timeNanos, long revision) {
    List<Mutation> writes = List.of(Mutation.ofPut(receiptKey, ""));
    events.add(
        new Event.Attempt(
            WRITER,
            timeNanos,
            receiptKey,
            "id",
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            writes));
    events.add(new Event.Resolution(WRITER, 4 * SECOND, receiptKey, Outcome.COMMITTED, revision));
    finalRows.add(new RowState(receiptKey, "", revision, revision, 1));
  }

  private void addAnnouncedAttempt(String receiptKey) {
    events.add(
        new Event.Attempt(
            WRITER, 0, receiptKey, "id", 0, List.of(), List.of(), List.of(), List.of(), List.of()));
  }

  private void addWrite(Outcome outcome, long revision, String... receiptKeys) {
    events.add(new Event.Write(WRITER, 0, SECOND, outcome, revision, List.of(receiptKeys)));
  }

  private void addRead(
      String process, ReadMode mode, int second, long revision, Observation... results) {
    long nanos = second * SECOND;
    events.add(new Event.Read(process, mode, nanos, nanos, nanos, 0, revision, List.of(results)));
  }

  private void addBackup(long revision, long restoredRevision, RowState... rows) {
    events.add(
        new Event.Backup(
            MIRROR,
            2 * SECOND,
            3 * SECOND,
            revision,
            restoredRevision,
            List.of(Observation.ofRows(ENTRY, List.of(rows)))));
  }

  /** Adds a recovery whose tail ends at revision 10, and which skips to revision 50. */
  private void addRecovery(long committedRevision, Map<Long, List<String>> renumberedKeys) {
    events.add(
        new Event.Recovery(
            committedRevision, 10, 50, Map.of("tail", 10L), new TreeMap<>(renumberedKeys)));
  }

  /** Attempt {@code tail} commits at revision 10, and a recovery renumbers its receipt to 51. */
  private void addRenumberedTail() {
    addCommit("tail", 10);
    addRecovery(9, Map.of(51L, List.of("tail")));
    finalRows.set(2, new RowState("tail", "", 51, 51, 1));
  }

  private Verdict checkHistory() {
    Verdict verdict = new Verdict();
    new History(
            Stream.concat(events.stream(), Stream.of(new Event.FinalRows(100, finalRows))).toList())
        .checkPromises(verdict);
    return verdict;
  }

  private void assertViolations(Promise... expected) {
    Verdict verdict = checkHistory();
    assertThat(verdict.getViolatedPromises()).as("%s", verdict).containsExactlyInAnyOrder(expected);
    assertThat(verdict.isClean()).isEqualTo(expected.length == 0);
  }
}
