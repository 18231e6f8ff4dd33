package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks every commit and every conflict against the committed log. Unlike {@link CommitModelTest}
 * it predicts no order, so its histories include index builds and drops, prefix deletions, retry
 * locks, unpublished batches, and a conflict window that evicts pending commits.
 */
class ConflictLogModelTest {
  private static final IndexSpec BY_COLOR =
      IndexSpec.of("by_color", "d/", IndexField.ofJson("/color"), IndexField.ofJson("/size"));

  private record Attempt(CommitRequest request, CompletableFuture<Message> reply) {}

  private final Set<Object> observedResults = new HashSet<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private SplittableRandom random;
  private TestLeader leader;

  @Test
  void conflictsMatchTheCommittedLog() {
    for (long seed = 0; seed < Long.getLong("seedCount", 24); seed++) {
      random = new SplittableRandom(seed);
      long windowBytes = seed % 2 == 0 ? 1 << 17 : 1 << 22;
      try (TestLeader opened =
          new TestLeader(TestLeader.CONFIG.withConflictWindowBytes(windowBytes))) {
        leader = opened;
        runHistory();
        checkHistory();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(observedResults)
        .contains(
            Committed.class,
            Conflict.class,
            ErrorCode.GUARD_FAILED,
            ErrorCode.UNIQUE_VIOLATION,
            ErrorCode.REVISION_TOO_OLD,
            ErrorCode.OUTCOME_UNKNOWN);
  }

  private void runHistory() {
    attempts.clear();
    TestSession session = new TestSession(leader);
    session.createIndex(RandomTransaction.BY_TAG);
    session.createIndex(RandomTransaction.BY_SERIAL);
    long firstRevision = leader.getView().getRevision();
    for (int step = 0; step < 1000; step++) {
      int age = random.nextInt(random.nextInt(10) == 0 ? 60 : 4);
      TestTransaction transaction =
          session.beginTransactionAt(Math.max(firstRevision, leader.getView().getRevision() - age));
      addOperations(transaction);
      attempts.add(new Attempt(transaction.buildRequest(), transaction.submit()));
      leader.advanceTime(Duration.ofNanos(random.nextInt(4_000_000)));
      advanceLeader();
    }
    leader.changeLeader(Integer.MAX_VALUE);
  }

  private void advanceLeader() {
    while (random.nextInt(5) < 2) {
      leader.commitNext();
    }
    if (random.nextInt(8) == 0) {
      leader.setPublicationPaused(random.nextBoolean());
      leader.setEvaluationTime(Duration.ofMillis(random.nextInt(8)));
    }
    if (random.nextInt(40) == 0) {
      leader.changeLeader(random.nextInt(3));
      if (random.nextInt(4) == 0) {
        leader.restartFromCheckpoint();
      }
    }
  }

  private void addOperations(TestTransaction transaction) {
    if (random.nextInt(40) == 0) {
      transaction.addWrite(
          random.nextInt(3) == 0
              ? new Write.DropIndex(BY_COLOR.name())
              : new Write.CreateIndex(BY_COLOR));
      return;
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      addRead(transaction);
    }
    for (String key : Stream.generate(this::chooseKey).distinct().limit(2).toList()) {
      addWrite(transaction, key);
    }
    switch (random.nextInt(60)) {
      case 0, 1, 2 -> transaction.addWrite(new Write.DeleteAbsentKeys(chooseKeyRange()));
      case 3, 4, 5 -> transaction.addGuard(new Guard.KeyAbsent(Keys.fromString(chooseKey())));
      case 6, 7, 8 -> transaction.addGuard(new Guard.IndexCountAtMost(1, chooseEntry(), 3));
      case 9, 10, 11 -> transaction.makeExpensive();
      case 12, 13, 14, 15, 16, 17 -> transaction.validateOnlyRemovals();
      case 18 -> addLongKeys(transaction, random.nextBoolean() ? 6 : 40);
      default -> {}
    }
    transaction.expireAfter(Duration.ofMinutes(1));
  }

  private void addRead(TestTransaction transaction) {
    List<IndexDefinition> indexes = leader.getView().getCatalog().definitions();
    IndexDefinition colors = indexes.getLast();
    // A client can query an index only at a revision at which it is ready.
    boolean canReadColors =
        colors.spec().equals(BY_COLOR)
            && colors.isReady()
            && transaction.buildRequest().readRevision() == leader.getView().getRevision();
    int indexId = canReadColors && random.nextBoolean() ? colors.id() : 1;
    KeyRange entries =
        random.nextInt(4) > 0
            ? chooseEntry()
            : new KeyRange(chooseEntry().from(), chooseEntry().toExclusive());
    switch (random.nextInt(8)) {
      case 0 -> transaction.readRange(Keys.ROW_SPACE, chooseKeyRange());
      case 1, 2 -> transaction.readRange(indexId, entries);
      case 3 ->
          transaction
              .readRange(indexId, entries)
              .readRange(ReadRange.getUpdateSpace(indexId), entries);
      default -> transaction.readKey(chooseKey());
    }
  }

  private void addWrite(TestTransaction transaction, String key) {
    if (random.nextInt(5) == 0) {
      transaction.deleteRow(key);
      return;
    }
    // A row often keeps its tag, and so is written within its entry.
    String tag = random.nextBoolean() ? "t" + key.hashCode() % 12 : chooseTag();
    String size = random.nextBoolean() ? "null" : "'s'";
    transaction.putRow(
        key,
        "{'tags':['%s'],'serial':%d,'color':'%s','size':%s}"
            .formatted(tag, random.nextInt(600), chooseTag(), size));
  }

  /** Forty of these exceed the smaller conflict window. */
  private static void addLongKeys(TestTransaction transaction, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      transaction.deleteRow("x".repeat(4000) + index);
    }
  }

  private String chooseKey() {
    return "d/" + random.nextInt(8) + "/" + random.nextInt(8);
  }

  private KeyRange chooseKeyRange() {
    String prefix = random.nextBoolean() ? chooseKey() : "d/" + random.nextInt(8) + "/";
    return KeyRange.ofPrefix(Keys.fromString(prefix));
  }

  private String chooseTag() {
    return "t" + random.nextInt(12);
  }

  private KeyRange chooseEntry() {
    return TestTransaction.getEntryRange(chooseTag());
  }

  private void checkHistory() {
    ChangeLog log = new ChangeLog();
    var _ = leader.scan(0, Long.MAX_VALUE, log::addBatch);
    for (Attempt attempt : attempts) {
      CommitRequest request = attempt.request();
      Message reply = attempt.reply().resultNow();
      observedResults.add(reply instanceof Failure failure ? failure.code() : reply.getClass());
      if (reply instanceof Committed committed && !isCatalogChange(request)) {
        assertThat(
                log.hasConflict(request, committed.revision() - 1, request.validatesOnlyRemovals()))
            .as("a missed conflict of %s", request)
            .isFalse();
      } else if (reply instanceof Conflict conflict && conflict.key().length > 0) {
        assertThat(log.hasConflict(request, conflict.revision(), false))
            .as("a cause for %s of %s", conflict, request)
            .isTrue();
      }
    }
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  private static boolean isCatalogChange(CommitRequest request) {
    Write write = request.writes().getFirst();
    return write instanceof Write.CreateIndex || write instanceof Write.DropIndex;
  }
}
