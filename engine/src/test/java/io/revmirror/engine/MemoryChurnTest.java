package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.store.OffHeapEngine;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryChurnTest {
  private static final int ROW_COUNT = 20_000;

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final RandomHistory history = new RandomHistory(1, KeyShape.DECIMAL, ROW_COUNT);
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "row history {0}")
  @ValueSource(booleans = {false, true})
  void shortLivedKeysLeaveNothingBehind(boolean retainsHistory) {
    history.commitCreateIndex(1);
    IntConsumer replaceOldestKey =
        keyNumber -> {
          history.commitPut(keyNumber + 2500, 100);
          history.commitDelete(keyNumber);
          if (retainsHistory) {
            engine.retainRowHistoryFrom(engine.getRevision() - 1000);
          }
        };
    publishEach(0, 20_000, replaceOldestKey);
    MemoryUsage early = reclaimAll();
    publishEach(20_000, 150_000, replaceOldestKey);
    assertThat(engine.getMemoryUsage().reservedBytes())
        .isLessThanOrEqualTo(2 * early.reservedBytes());
    assertThat(reclaimAll().allocatedBytes()).isLessThan(early.allocatedBytes() * 11 / 10);
  }

  /** Compaction would hide an allocator that does not coalesce, so its clock never advances. */
  @Test
  void memoryOfOneValueSizeServesOthers() {
    engine.staggerCompaction(() -> 0, new SplittableRandom(1));
    churnValueSizes(
        maxDataBytes ->
            assertThat(engine.getMemoryUsage().reservedBytes()).isLessThan(maxDataBytes * 3 / 2));
  }

  @Test
  void compactionBoundsMemoryWhileValueSizesChange() {
    churnValueSizes(
        maxDataBytes -> {
          // A compaction in progress holds both its old and its new regions, of 2 MiB each.
          assertThat(engine.getMemoryUsage().reservedBytes()).isLessThan(2 * maxDataBytes);
          assertThat(reclaimAll().reservedBytes()).isLessThan(maxDataBytes * 4 / 3);
        });
  }

  @Test
  void rowOf150BytesWithOneIndexEntryTakesUnder220() {
    history.commitCreateIndex(1);
    publishEach(0, ROW_COUNT, keyNumber -> history.commitPut(keyNumber, 135));
    assertThat(engine.getWriterView().getDataBytes()).isEqualTo(150L * ROW_COUNT);
    assertThat(reclaimAll().allocatedBytes() / ROW_COUNT).isLessThan(220);
  }

  @Test
  void longLivedViewDoesNotRetainLaterTreeNodes() {
    history.commitCreateIndex(1);
    publishEach(0, 1000, keyNumber -> history.commitPut(keyNumber, 10));
    ModelState expected = history.getModel().copyState();
    try (EngineView view = engine.openView()) {
      publishEach(1000, ROW_COUNT, keyNumber -> history.commitPut(keyNumber, 10));
      assertThat(reclaimAll().retainedBytes()).isLessThan(20L * ROW_COUNT);
      expected.assertMatches(view);
    }
  }

  @Test
  void droppedIndexIsFreedInLaterSteps() {
    publishEach(0, ROW_COUNT, keyNumber -> history.commitPut(keyNumber, 10));
    long bytesWithoutIndex = reclaimAll().allocatedBytes();
    publishEach(2, 3, history::commitCreateIndex);
    long bytesWithIndex = reclaimAll().allocatedBytes();
    publishEach(2, 3, history::commitDropIndex);
    assertThat(engine.getMemoryUsage().allocatedBytes())
        .isGreaterThan((bytesWithIndex + bytesWithoutIndex) / 2);
    assertThat(reclaimAll().allocatedBytes()).isEqualTo(bytesWithoutIndex);
  }

  @Test
  void deletingTheOldestRowsReleasesTheirRegions() {
    history.commitCreateIndex(1);
    publishEach(0, ROW_COUNT, keyNumber -> history.commitPut(keyNumber, 1000));
    long reservedBytes = reclaimAll().reservedBytes();
    publishEach(0, ROW_COUNT * 9 / 10, history::commitDelete);
    assertThat(reservedBytes - reclaimAll().reservedBytes()).isGreaterThan(500L * ROW_COUNT);
    history.getModel().assertMatches(engine.getWriterView());
  }

  /** Writes values of one size in each round, and passes the bound on their total to the check. */
  private void churnValueSizes(LongConsumer roundCheck) {
    int rowCount = 4000;
    int maxValueBytes = 3000;
    for (int round = 0; round < 30; round++) {
      int valueBytes = random.nextInt(maxValueBytes);
      publishEach(0, rowCount, _ -> history.commitPut(random.nextInt(rowCount), valueBytes));
      roundCheck.accept((long) rowCount * maxValueBytes);
    }
    history.getModel().assertMatches(engine.getWriterView());
  }

  private void publishEach(int from, int toExclusive, IntConsumer commit) {
    for (int number = from; number < toExclusive; number++) {
      commit.accept(number);
      history.publishTo(engine);
    }
  }

  private MemoryUsage reclaimAll() {
    return CompactionTest.reclaimAll(engine);
  }
}
