package io.revmirror.server.commit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  private static final IndexSpec SPEC =
      IndexSpec.of("expiry", "a/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring();
  private static final int WAVE_ROW_COUNT = 3000;

  private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @BeforeEach
  void createIndex() {
    session.createIndex(SPEC);
  }

  @AfterEach
  void closeLeader() {
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
    leader.close();
  }

  @Test
  void rowIsDeletedAtItsTimeByACommitThatSaysSo() {
    putRow("a/due", 100).putRow("a/permanent", "{}").putRow("b/1", formatValue(1)).expectCommit();

    expireRows(99);
    assertThat(leader.getValue("a/due")).isNotNull();
    expireRows(100);
    assertThat(leader.getValue("a/due")).isNull();
    assertThat(leader.getView().getRowCount()).isEqualTo(2);
    ChangeCursor cursor = leader.getLastBatch().openCursor();
    cursor.nextCommit();
    assertThat(cursor.getOrigin().orElseThrow().isExpiry()).isTrue();
  }

  @Test
  void renewalThatIsNotYetPublishedWins() {
    putRow("a/1", 100).expectCommit();
    var _ = putRow("a/1", 200).submit();

    expireRows(100);

    assertThat(leader.getValue("a/1")).contains(".200Z");
  }

  @Test
  void writeThatLeavesTheRowDueIsNoRenewal() {
    putRow("a/1", 100).expectCommit();
    leader.setPublicationPaused(true);
    putRow("a/1", 99).expectCommit();

    expireRows(100);

    assertThat(leader.getValue("a/1")).isNull();
  }

  @Test
  void removalOfTheTimeThatIsNotYetPublishedWins() {
    putRow("a/1", 100).expectCommit();
    var _ = session.beginTransaction().putRow("a/1", "{}").submit();

    expireRows(100);

    assertThat(leader.getValue("a/1")).isEqualTo("{}");
  }

  @Test
  void renewalDuringTheEvaluationOfAStepWins() {
    putWave();
    leader.setEvaluationTime(Duration.ofMillis(200));
    int evaluationCount = leader.getEvaluationCount();
    startSweep(100);
    assertThat(leader.getEvaluationCount()).isGreaterThan(evaluationCount);
    var _ = putRow("a/0", 200).submit();

    expireRows(100);

    assertThat(leader.getView().getRowCount()).isEqualTo(1);
    assertThat(leader.getView().getRow(Keys.fromString("a/0")).version()).isEqualTo(2);
  }

  @Test
  void transactionThatReadTheRowBeforeItsExpiryConflicts() {
    putRow("a/1", 100).expectCommit();
    TestTransaction renewal = putRow("a/1", 200).readKey("a/1");

    expireRows(100);

    renewal.expectConflict();
  }

  @Test
  void laterLeaderCompletesAWave() {
    putWave();
    startSweep(100);
    while (leader.getView().getRowCount() == WAVE_ROW_COUNT) {
      leader.commitNext();
    }
    assertThat(leader.getView().getRowCount()).isPositive();
    leader.restartFromCheckpoint();

    expireRows(100);

    assertThat(leader.getView().getRowCount()).isZero();
  }

  @Test
  void rowsExpireAtAQuota() {
    putWave();
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", 0, 0, 0));
    putRow("a/new", 200).expectFailure(ErrorCode.QUOTA_EXCEEDED);

    expireRows(100);

    assertThat(leader.getView().getRowCount()).isZero();
  }

  @Test
  void rowsWhoseEntriesExceedOneCommitExpireInSeveral() {
    session.createIndex(IndexSpec.of("tags", "a/", IndexField.ofJson("/tags")));
    String tags = IntStream.range(0, 4000).mapToObj(tag -> "'" + tag + "'").collect(joining(","));
    for (int row = 0; row < 4; row++) {
      String value = formatValue(100).replace("}", ",'tags':[" + tags + "]}");
      session.beginTransaction().putRow("a/" + "k".repeat(300) + row, value).expectCommit();
    }

    expireRows(100);

    assertThat(leader.getView().getRowCount()).isZero();
  }

  @Test
  void droppedIndexDeletesNothingMore() {
    putWave();
    var _ = session.beginTransaction().addWrite(new Write.DropIndex("expiry")).submit();

    expireRows(100);

    assertThat(leader.getView().getRowCount()).isEqualTo(WAVE_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'at':['2020-01-01T00:00:00Z',null]}", "[{'at':'2020-01-01T00:00:00Z'},{}]"})
  void rowWhoseTimeIsInAnArrayIsRejected(String value) {
    assertThat(
            session.beginTransaction().putRow("a/1", value).expectFailure(ErrorCode.INVALID_VALUE))
        .contains("/at is in an array");
  }

  private void putWave() {
    TestTransaction transaction = session.beginTransaction();
    IntStream.range(0, WAVE_ROW_COUNT)
        .forEach(row -> transaction.putRow("a/" + row, formatValue(100)));
    transaction.expectCommit();
  }

  private void startSweep(long timeMillis) {
    leader.getPipeline().expireRows(() -> OptionalLong.of(timeMillis));
    leader.advanceTime(Duration.ZERO);
  }

  private void expireRows(long timeMillis) {
    for (int round = 0; round < 50; round++) {
      startSweep(timeMillis);
      leader.commitAll();
      leader.advanceTime(Duration.ofMillis(100));
    }
  }

  private TestTransaction putRow(String key, long timeMillis) {
    return session.beginTransaction().putRow(key, formatValue(timeMillis));
  }

  private static String formatValue(long timeMillis) {
    return "{'at':'" + Instant.ofEpochMilli(timeMillis) + "'}";
  }
}
