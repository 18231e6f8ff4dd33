package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a worker builds the many index keys of a small row with several arrays. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ArrayProductCostTest {
  /** Three such arrays give 54,872 entries, which is just below the commit limit. */
  private static final int ELEMENT_COUNT = 38;

  /** Less than half of the size of the index keys of one row. */
  private static final long MAX_INLINE_ALLOCATED_BYTES = 1 << 20;

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final boolean hasSharedArray;

  ArrayProductCostTest(boolean hasSharedArray) {
    this.hasSharedArray = hasSharedArray;
  }

  @BeforeEach
  void createIndex() {
    session.createIndex(
        IndexSpec.of(
            "product",
            "p/",
            IndexField.ofJson("/e/a", FieldType.INTEGER),
            IndexField.ofJson("/e/b", FieldType.INTEGER),
            IndexField.ofJson("/e/c", FieldType.INTEGER)));
    leader.setEvaluationTime(Duration.ofMillis(100));
  }

  @Test
  void smallProductStaysCheap() {
    int initialCount = leader.getEvaluationCount();
    createPut(5).expectCommit();
    createPut(5).expectCommit();
    session.beginTransaction().deleteRow("p/1").expectCommit();

    assertThat(leader.getEvaluationCount()).isEqualTo(initialCount);
  }

  @Test
  void workerRejectsRowAboveTheLimit() {
    Message reply = assertRunsOnWorker(() -> {}, () -> createPut(50).submit());

    TestTransaction.assertFailure(reply, ErrorCode.COMMIT_TOO_LARGE);
  }

  @Test
  void workerRejectsRowWithoutBuildingItsKeys() {
    assertRejectedWithoutKeys(createPut(50));
  }

  @Test
  void workerRejectsManyElementsOfASharedArrayWithoutBuildingTheirKeys() {
    List<Integer> numbers = IntStream.range(0, 50).boxed().toList();
    List<String> elements =
        numbers.stream()
            .map(number -> "{\"a\":%1$d,\"b\":%2$s,\"c\":%2$s}".formatted(number, numbers))
            .toList();
    TestTransaction put = session.beginTransaction().putRow("p/1", "{\"e\":" + elements + "}");

    ExpectedFailure.assertFails("allocatedBytes", () -> assertRejectedWithoutKeys(put));
  }

  @Test
  void onlyChangedEntriesCountTowardTheLimit() {
    for (int elementCount : new int[] {ELEMENT_COUNT, 46, 50, 50, 46}) {
      assertThat(awaitResult(createPut(elementCount).submit())).isInstanceOf(Committed.class);
    }

    assertRejectedWithoutKeys(createPut(5));
    assertThat(awaitResult(createPut(ELEMENT_COUNT).submit())).isInstanceOf(Committed.class);
    assertRejectedWithoutKeys(createPut(50));
  }

  @Test
  void duplicateEntriesDoNotCountTowardTheLimit() {
    String value = "{\"e\":[%1$s,%1$s]}".formatted(formatFields(ELEMENT_COUNT));

    assertThat(awaitResult(session.beginTransaction().putRow("p/1", value).submit()))
        .isInstanceOf(Committed.class);
    assertThat(awaitResult(createPut(1).submit())).isInstanceOf(Committed.class);
  }

  @Test
  void workerInsertsUpdatesAndDeletesRowBelowTheLimit() {
    Supplier<CompletableFuture<Message>> put = () -> createPut(ELEMENT_COUNT).submit();
    Supplier<CompletableFuture<Message>> delete =
        () -> session.beginTransaction().deleteRow("p/1").submit();

    assertThat(assertRunsOnWorker(() -> awaitResult(delete.get()), put))
        .isInstanceOf(Committed.class);
    assertThat(assertRunsOnWorker(() -> {}, put)).isInstanceOf(Committed.class);
    assertThat(assertRunsOnWorker(() -> awaitResult(put.get()), delete))
        .isInstanceOf(Committed.class);
    assertThat(leader.getValue("p/1")).isNull();
  }

  @Test
  void workerEvaluatesProcedure() {
    String value = formatValue(ELEMENT_COUNT);
    Procedure<Boolean> put =
        draft -> {
          draft.putRow(Keys.fromString("p/1"), Keys.fromString(value));
          return true;
        };
    assertRunsOnWorker(() -> {}, () -> leader.getPipeline().submitProcedure(0, 0, put));

    assertThat(leader.getValue("p/1")).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"q", "p"})
  void newOrDroppedIndexDoesNotMakeAWriteCompilePointersAgain(String keyPrefix) {
    for (int length = 1; length <= 64; length++) {
      session.createIndex(
          IndexSpec.of(
              "nested" + length,
              "p".repeat(length),
              IndexField.ofJson("/" + length + "/x".repeat(30) + "x".repeat(900))));
    }
    var _ = measureWriteOfNestedPrefixes();
    long cachedBytes = measureWriteOfNestedPrefixes();
    session.createIndex(IndexSpec.of("other", keyPrefix, IndexField.ofJson("/a")));
    long bytesAfterCreation = measureWriteOfNestedPrefixes();
    session.beginTransaction().addWrite(new Write.DropIndex("other")).expectCommit();
    long bytesAfterDrop = measureWriteOfNestedPrefixes();

    assertThat(bytesAfterCreation - cachedBytes).isLessThan(MAX_INLINE_ALLOCATED_BYTES);
    assertThat(bytesAfterDrop - cachedBytes).isLessThan(MAX_INLINE_ALLOCATED_BYTES);
  }

  private long measureWriteOfNestedPrefixes() {
    TestTransaction transaction = session.beginTransaction().makeExpensive();
    for (int length = 1; length <= 64; length++) {
      transaction.putRow("p".repeat(length), "{}");
    }
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    transaction.expectCommit();
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }

  private void assertRejectedWithoutKeys(TestTransaction transaction) {
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    Message reply = awaitResult(transaction.submit());
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

    TestTransaction.assertFailure(reply, ErrorCode.COMMIT_TOO_LARGE);
    assertThat(allocatedBytes).as("allocatedBytes").isLessThan(4 << 20);
  }

  /** Measures the second run of {@code submission}, because the first one also loads classes. */
  private <T> T assertRunsOnWorker(Runnable setup, Supplier<CompletableFuture<T>> submission) {
    setup.run();
    awaitResult(submission.get());
    setup.run();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    CompletableFuture<T> result = submission.get();
    leader.advanceTime(Duration.ZERO);
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .as("bytes allocated before the worker runs")
        .isBetween(1L, MAX_INLINE_ALLOCATED_BYTES);
    return awaitResult(result);
  }

  private <T> T awaitResult(CompletableFuture<T> result) {
    for (int second = 0; second < 5; second++) {
      leader.advanceTime(Duration.ofSeconds(1));
      leader.commitAll();
    }
    return result.resultNow();
  }

  private TestTransaction createPut(int elementCount) {
    return session.beginTransaction().putRow("p/1", formatValue(elementCount));
  }

  private String formatValue(int elementCount) {
    String fields = formatFields(elementCount);
    return "{\"e\":" + (hasSharedArray ? "[" + fields + "]" : fields) + "}";
  }

  private static String formatFields(int elementCount) {
    return "{\"a\":%1$s,\"b\":%1$s,\"c\":%1$s}"
        .formatted(IntStream.range(0, elementCount).boxed().toList());
  }
}
