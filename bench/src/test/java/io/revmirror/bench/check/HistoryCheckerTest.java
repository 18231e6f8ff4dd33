package io.revmirror.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each test but the first plants one kind of wrong answer. The store starts with two rows. */
class HistoryCheckerTest {
  private static final long BASE = 10;
  private static final int ENTRY = 0;
  private static final int OTHER_ENTRY = 1;
  private static final int ABSENT_ROW = 1;

  private final Dataset dataset = new Dataset(1, 100);
  private final TableLayout devices = dataset.getTable(RecordType.DEVICE);
  private final byte[] initialValue = devices.createValue(ENTRY, 1);
  private final byte[] newValue = devices.createValue(ENTRY, 2);
  private final Operation unrelatedPut =
      Operation.ofPut(8, OTHER_ENTRY, devices.createValue(OTHER_ENTRY, 3));
  private final List<HistoryRecord> records = new ArrayList<>();
  private boolean undoneInsertsAllowed;

  @Test
  void acceptsLongCorrectHistoryInAnyOrder() {
    byte[] previous = initialValue;
    for (long revision = BASE + 1; revision <= BASE + 5_000; revision++) {
      byte[] next = devices.createValue(ENTRY, revision);
      addCommit(
          revision,
          revision - 1,
          Operation.ofGet(0, previous),
          Operation.ofCount(ENTRY, 2),
          Operation.ofPut(0, ENTRY, next));
      addRead(revision, Operation.ofGet(ABSENT_ROW, null), createFind(1, next, 0));
      previous = next;
    }
    addRead(BASE, createFind(10, initialValue, 0, 2));
    Collections.shuffle(records, new SplittableRandom(1));
    assertThat(checkHistory(BASE + 5_000)).isEmpty();
  }

  @Test
  void reportsLostUpdate() {
    addCommit(11, BASE, Operation.ofPut(0, ENTRY, newValue));
    addCommit(12, BASE, Operation.ofGet(0, initialValue), unrelatedPut);
    assertViolation(12, "commit 12", "GET");
  }

  @Test
  void reportsPhantomInCountedEntry() {
    addCommit(11, BASE, Operation.ofPut(ABSENT_ROW, ENTRY, newValue));
    addCommit(12, BASE, Operation.ofCount(ENTRY, 2), unrelatedPut);
    assertViolation(12, "commit 12", "COUNT");
  }

  @Test
  void reportsChangesThatWereUndone() {
    addCommit(11, BASE, Operation.ofPut(ABSENT_ROW, ENTRY, newValue));
    addCommit(12, BASE, Operation.ofDelete(ABSENT_ROW));
    addCommit(
        13, BASE, Operation.ofGet(ABSENT_ROW, null), Operation.ofCount(ENTRY, 2), unrelatedPut);
    assertThat(checkHistory(13))
        .hasSize(2)
        .allMatch(violation -> violation.contains("conflicts with revision 12"));

    undoneInsertsAllowed = true;
    assertViolation(13, "COUNT", "conflicts with revision 12");
  }

  @Test
  void reportsUndonePhantomInWhollyFoundEntry() {
    addCommit(11, BASE, Operation.ofPut(3, ENTRY, newValue));
    addCommit(12, BASE, Operation.ofDelete(3));
    addCommit(
        13, BASE, createFind(1, initialValue, 0), createFind(10, initialValue, 0, 2), unrelatedPut);

    assertViolation(13, "argument=10", "conflicts with revision 12");
  }

  @Test
  void reportsReadOfAnotherRevisionThanReported() {
    addCommit(11, BASE, Operation.ofPut(0, ENTRY, newValue));
    addRead(BASE, Operation.ofGet(0, newValue));
    addRead(11, Operation.ofGet(0, initialValue));
    assertThat(checkHistory(11)).hasSize(2);
  }

  @Test
  void reportsMissedIndexRemoval() {
    addCommit(11, BASE, Operation.ofDelete(2));
    addRead(11, createFind(10, initialValue, 0, 2));
    assertViolation(11, "read at revision 11", "FIND");
  }

  @Test
  void reportsLookupInWrongOrder() {
    addRead(BASE, createFind(10, initialValue, 2, 0));
    assertViolation(BASE, "FIND");
  }

  @Test
  void reportsUnacknowledgedRevisions() {
    addCommit(12, BASE, unrelatedPut);
    assertThat(checkHistory(14))
        .containsExactly(
            "no acknowledged commit has revisions 11 to 11",
            "no acknowledged commit has revisions 13 to 14");
  }

  @Test
  void reportsDuplicateRevision() {
    addCommit(11, BASE, unrelatedPut);
    addCommit(11, BASE, unrelatedPut);
    assertViolation(11, "two commits");
  }

  @Test
  void reportsLostCommit() {
    addCommit(11, BASE, unrelatedPut);
    assertViolation(BASE, "outside the phase");
  }

  private Operation createFind(int limit, byte[] value, int... rowIds) {
    long digest = Digests.ABSENT;
    for (int rowId : rowIds) {
      digest = Digests.appendRow(digest, devices.createKey(rowId), value);
    }
    return Operation.ofFind(ENTRY, limit, digest);
  }

  private void addCommit(long revision, long readRevision, Operation... operations) {
    records.add(new HistoryRecord(revision, readRevision, List.of(operations)));
  }

  private void addRead(long revision, Operation... operations) {
    addCommit(HistoryRecord.NO_COMMIT, revision, operations);
  }

  private void assertViolation(long finalRevision, String... expectedParts) {
    assertThat(checkHistory(finalRevision)).singleElement().asString().contains(expectedParts);
  }

  private List<String> checkHistory(long finalRevision) {
    StoreModel model = new StoreModel(dataset);
    model.setInitialRow(0, initialValue);
    model.setInitialRow(2, initialValue);
    HistoryLog log = new HistoryLog();
    records.forEach(log::appendRecord);
    Violations violations = new Violations();
    HistoryChecker checker = new HistoryChecker(model, BASE);
    checker.setUndoneInsertsAllowed(undoneInsertsAllowed);
    checker.checkPhase(log.getChunks(), finalRevision, violations);
    return violations.getSummary().examples();
  }
}
