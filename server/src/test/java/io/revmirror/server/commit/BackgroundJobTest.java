package io.revmirror.server.commit;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each job of the leader under each restriction. */
class BackgroundJobTest {
  private static final List<String> KEYS =
      IntStream.range(0, 1000).mapToObj(row -> "a/%0198d".formatted(row)).toList();
  private static final String VALUE = "{'at':'1970-01-01T00:00:00Z'}";
  private static final IndexField TIME = IndexField.ofJson("/at", FieldType.INSTANT);
  private static final IndexSpec COMPOUND_INDEX =
      IndexSpec.of("compound", "a/", TIME, IndexField.ofJson("/absent"));
  private static final long LEASE_ID = 7;

  enum Job {
    ROW_EXPIRY,
    LEASE_EXPIRY,
    SCHEMA_CHECK,
    INDEX_BUILD,
    INDEX_REPAIR
  }

  private final TestLeader leader = new TestLeader(TestLeader.CONFIG);

  @AfterEach
  void closeLeader() {
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
    leader.close();
  }

  @ParameterizedTest
  @EnumSource
  void jobLogsNothingOnAFullDiskAndReportsThatUntilItResumes(Job job) {
    startJob(job);
    long proposedBytes = leader.getProposedBytes();

    runJobs(createDiskRestriction(false, 200 << 10));

    assertThat(leader.getProposedBytes()).isEqualTo(proposedBytes);
    assertStalledUntilLifted(job, job == Job.INDEX_BUILD ? "quota" : "free space");
  }

  @ParameterizedTest
  @EnumSource
  void jobLogsNothingIfOnlyRefusalsWouldFit(Job job) {
    startJob(job);
    long proposedBytes = leader.getProposedBytes();

    runJobs(createDiskRestriction(false, 257 << 10));

    assertThat(leader.getProposedBytes()).isEqualTo(proposedBytes);
    assertStalledUntilLifted(job, job == Job.INDEX_BUILD ? "quota" : "free space");
  }

  @ParameterizedTest
  @EnumSource
  void jobShrinksItsStepsOnAnAlmostFullDisk(Job job) {
    startJob(job);
    long proposedBytes = leader.getProposedBytes();

    runJobs(createDiskRestriction(false, 1 << 20));

    assertThat(leader.getProposedBytes() - proposedBytes).isLessThan(768 << 10);
    assertCompleteUnlessItGrows(job);
  }

  @ParameterizedTest
  @EnumSource
  void jobShrinksItsStepsWhileACheckpointIsOverdue(Job job) {
    startJob(job);

    runJobs(createDiskRestriction(true, Long.MAX_VALUE));

    assertCompleteUnlessItGrows(job);
  }

  @ParameterizedTest
  @EnumSource
  void jobRunsAtTheMemoryQuota(Job job) {
    startJob(job);

    runJobs(new WriteRestriction("full", 0, 0, 0));

    assertCompleteUnlessItGrows(job);
  }

  private static WriteRestriction createDiskRestriction(boolean isOverdue, long freeBytes) {
    return new WriteRestriction("full", -1, Integer.MAX_VALUE, 0, isOverdue, true, freeBytes);
  }

  private void assertCompleteUnlessItGrows(Job job) {
    if (job == Job.INDEX_BUILD) {
      assertStalledUntilLifted(job, "quota");
    }
    assertThat(isComplete(job)).isTrue();
    assertThat(leader.getPipeline().describeStalledJobs()).isEmpty();
  }

  private void assertStalledUntilLifted(Job job, String cause) {
    assertThat(isComplete(job)).isFalse();
    assertThat(leader.getPipeline().describeStalledJobs())
        .singleElement()
        .asString()
        .contains(cause);

    runJobs(WriteRestriction.NONE);

    assertThat(isComplete(job)).isTrue();
    assertThat(leader.getPipeline().describeStalledJobs()).isEmpty();
  }

  /** Returns once the job has work, and before it has committed any of it. */
  private void startJob(Job job) {
    leader.setEvaluationTime(Duration.ofMillis(20));
    switch (job) {
      case ROW_EXPIRY -> {
        TestSession session = new TestSession(leader);
        session.createIndex(IndexSpec.of("expiry", "a/", TIME).asExpiring());
        putRows(session);
      }
      case LEASE_EXPIRY -> putLeasedRows();
      case SCHEMA_CHECK ->
          commitAfterRows(
              new Write.PutPrefixEntry(
                  new PrefixEntry(
                      PrefixEntry.Kind.SCHEMA,
                      Keys.fromString("a/"),
                      PrefixEntry.Status.BUILDING,
                      Keys.fromString("{}"))));
      case INDEX_BUILD -> commitAfterRows(new Write.CreateIndex(COMPOUND_INDEX));
      case INDEX_REPAIR ->
          IndexUpgradeTest.inheritLegacyIndexes(
              leader, KEYS.stream().collect(toMap(key -> key, _ -> VALUE)), COMPOUND_INDEX);
    }
    leader.commitAll();
  }

  private boolean isComplete(Job job) {
    var catalog = leader.getView().getCatalog();
    return switch (job) {
      case ROW_EXPIRY, LEASE_EXPIRY -> leader.getView().getRowCount() == 0;
      case SCHEMA_CHECK ->
          SchemaDefinition.findDefinition(catalog.prefixes(), Keys.fromString("a/"))
              .document()
              .isPresent();
      case INDEX_BUILD -> catalog.findByName("compound").isReady();
      case INDEX_REPAIR ->
          catalog.findByName("compound").upgrade().phase() == IndexUpgrade.Phase.COMPLETE;
    };
  }

  private void putRows(TestSession session) {
    TestTransaction transaction = session.beginTransaction();
    KEYS.forEach(key -> transaction.putRow(key, VALUE));
    waitForResult(transaction.submit());
  }

  private void putLeasedRows() {
    var caller =
        new LeaseManager.LeaseCaller(-1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});
    waitForResult(
        leader
            .getPipeline()
            .getLeases()
            .grantLease(caller, new Lease(LEASE_ID, 1, 2, Lease.UNRESTRICTED_SCOPE_ID, false)));
    Procedure<Boolean> attachment =
        draft -> {
          KEYS.forEach(
              key -> draft.getLeases().putRow(Keys.fromString(key), new byte[1], LEASE_ID));
          return true;
        };
    waitForResult(leader.getPipeline().submitProcedure(-1, 0, attachment));
  }

  private void commitAfterRows(Write write) {
    TestSession session = new TestSession(leader);
    putRows(session);
    waitForResult(session.beginTransaction().addWrite(write).submit());
  }

  private void waitForResult(CompletableFuture<?> result) {
    for (int millis = 0; millis < 5000 && !result.isDone(); millis++) {
      leader.commitNext();
    }
    assertThat(result).isCompleted();
  }

  /** Lets 15 s pass. */
  private void runJobs(WriteRestriction restriction) {
    leader.getPipeline().setWriteRestriction(restriction);
    for (int round = 0; round < 300; round++) {
      leader.getPipeline().expireRows(() -> OptionalLong.of(1000));
      leader.advanceTime(Duration.ofMillis(50));
      leader.commitAll();
    }
  }
}
