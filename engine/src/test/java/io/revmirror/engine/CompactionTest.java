package io.revmirror.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.snapshot.EncodedSnapshot;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionTest {
  private static final int MAX_RECLAIM_CALLS = 10_000;

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final RandomHistory history = new RandomHistory(1, KeyShape.DECIMAL, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "{0} values of {1} bytes")
  @CsvSource({"300000,135", "20000,4000"})
  void deletingRandomRowsReturnsTheirMemory(int rowCount, int valueBytes) {
    history.commitCreateIndex(3);
    putRows(rowCount, valueBytes);
    deleteRandomRows(rowCount, 0.9);

    MemoryUsage usage = reclaimAll(engine);

    history.getModel().assertMatches(engine.getWriterView());
    try (Engine loaded = EncodedSnapshot.copyEngine(engine)) {
      MemoryUsage loadedUsage = loaded.getMemoryUsage();
      assertThat(usage.allocatedBytes()).isLessThan(loadedUsage.allocatedBytes() * 115 / 100);
      assertThat(usage.reservedBytes()).isLessThan(loadedUsage.reservedBytes() * 3 / 2);
    }
  }

  @Test
  void staggeredReplicasCompactAtDifferentTimesWithinTheInterval() {
    putRows(4000, 2000);
    List<Engine> replicas =
        Stream.generate(() -> EncodedSnapshot.copyEngine(engine)).limit(5).toList();
    AtomicLong nowNanos = new AtomicLong();
    replicas.forEach(replica -> replica.staggerCompaction(nowNanos::get, random));
    ChangeBatchBuilder deletion =
        new ChangeBatchBuilder(engine.getRevision(), engine.getWriterView().getHistoryHash());
    deletion.beginCommit(new TransactionId(1, 1));
    history.getModel().rows.keySet().stream()
        .filter(_ -> random.nextInt(10) > 0)
        .forEach(deletion::deleteRow);
    ChangeBatch batch = deletion.endCommit().build();
    for (Engine replica : replicas) {
      replica.apply(batch);
      replica.publish();
    }

    List<Long> compactedCounts = new ArrayList<>();
    for (; nowNanos.get() <= SECONDS.toNanos(20); nowNanos.addAndGet(MILLISECONDS.toNanos(10))) {
      compactedCounts.add(
          replicas.stream()
              .filter(replica -> reclaimAll(replica).reservedBytes() < 4 << 20)
              .count());
    }
    replicas.forEach(Engine::close);

    assertThat(compactedCounts.stream().distinct()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void tablesShrinkToNothingAndGrowAgain() {
    history.commitCreateIndex(1);
    putRows(40_000, 10);
    deleteRandomRows(40_000, 0.8);
    reclaimAll(engine);
    putRows(40_000, 20);
    history.getModel().assertMatches(engine.getWriterView());

    deleteRandomRows(40_000, 1);

    assertThat(reclaimAll(engine).reservedBytes()).isLessThan(1 << 20);
    putRows(10_000, 30);
    history.getModel().assertMatches(engine.getWriterView());
  }

  @Test
  void rowHistoryMovesAndStaysReadable() {
    putRows(20_000, 2000);
    deleteRandomRows(20_000, 0.05);
    ModelState expected = history.getModel().copyState();
    engine.retainRowHistoryFrom(expected.revision);
    deleteRandomRows(20_000, 0.9);
    expected = history.getModel().copyState();
    deleteRandomRows(20_000, 0.5);
    putRows(500, 10);

    engine.retainRowHistoryFrom(expected.revision);

    assertThat(reclaimAll(engine).reservedBytes()).isLessThan(10 << 20);
    assertRowsMatch(expected, engine.getWriterView().getRowsAt(expected.revision));
    history.getModel().assertMatches(engine.getWriterView());
  }

  @Test
  void compactionWaitsForAViewInsteadOfExpiringIt() {
    putRows(20_000, 2000);
    try (EngineView _ = engine.openView()) {
      deleteRandomRows(20_000, 0.8);
    }
    engine.setMaxRetainedBytes(4 << 20);

    try (EngineView view = engine.openView()) {
      assertThat(reclaimAll(engine).reservedBytes()).isGreaterThan(30 << 20);
      history.getModel().assertMatches(view);
    }

    assertThat(reclaimAll(engine).reservedBytes()).isLessThan(14 << 20);
  }

  @Test
  void compactionEndsIfValuesCannotBePackedMoreDensely() {
    putRows(12, 1 << 20);

    MemoryUsage usage = reclaimAll(engine);

    assertThat(usage.reservedBytes()).isLessThan(usage.allocatedBytes() * 21 / 10);
    history.getModel().assertMatches(engine.getWriterView());
  }

  /** The data set grows and shrinks in turn, so passes overlap with writes and index changes. */
  @ParameterizedTest(name = "seed {0}, history of {1} revisions")
  @CsvSource({"1,0", "2,0", "3,4", "4,12"})
  void viewsMatchTheModelDuringCompaction(long seed, int historyLength) {
    RandomHistory changes = new RandomHistory(seed, KeyShape.DECIMAL, 14_000);
    TreeMap<Long, ModelState> models = new TreeMap<>();
    List<EngineView> views = new ArrayList<>();
    long releasedBytes = 0;
    for (int step = 0; step < 200; step++) {
      long reservedBytes = engine.getMemoryUsage().reservedBytes();
      if (step % 33 == 0) {
        changes.commitCreateIndex(3 + step / 33);
        changes.commitDropIndex(1 + step / 33);
      }
      changes.commitRandomChanges(2000, step % 100 < 35 ? 0.02 : 0.98);
      if (historyLength > 0) {
        engine.retainRowHistoryFrom(engine.getRevision() - historyLength);
      }
      changes.publishTo(engine);
      if (step % 10 == 0) {
        models.put(engine.getRevision(), changes.getModel().copyState());
        views.add(engine.openView());
      } else if (!views.isEmpty() && random.nextInt(3) == 0) {
        try (EngineView view = views.remove(random.nextInt(views.size()))) {
          models.get(view.getRevision()).assertMatches(view);
          ModelState oldest = models.ceilingEntry(view.getOldestRowRevision()).getValue();
          assertRowsMatch(oldest, view.getRowsAt(oldest.revision));
        }
      }
      engine.reclaimMemory();
      releasedBytes += Math.max(0, reservedBytes - engine.getMemoryUsage().reservedBytes());
    }
    changes.getModel().assertMatches(engine.getWriterView());
    assertThat(releasedBytes).isGreaterThan(1 << 20);
  }

  static MemoryUsage reclaimAll(Engine engine) {
    for (int callCount = 0; engine.reclaimMemory(); callCount++) {
      assertThat(callCount).isLessThan(MAX_RECLAIM_CALLS);
    }
    return engine.getMemoryUsage();
  }

  private static void assertRowsMatch(ModelState expected, RowReader rows) {
    expected.assertRowRange(rows, KeyRange.ALL, false, Long.MAX_VALUE);
    assertThat(expected.rows.keySet().stream().map(rows::getRow).toList())
        .isEqualTo(List.copyOf(expected.rows.values()));
  }

  private void putRows(int rowCount, int valueBytes) {
    for (int keyNumber = 0; keyNumber < rowCount; keyNumber++) {
      history.commitPut(keyNumber, valueBytes);
      publishPeriodically(keyNumber, rowCount);
    }
  }

  private void deleteRandomRows(int rowCount, double probability) {
    for (int keyNumber = 0; keyNumber < rowCount; keyNumber++) {
      if (random.nextDouble() < probability) {
        history.commitDelete(keyNumber);
      }
      publishPeriodically(keyNumber, rowCount);
    }
  }

  private void publishPeriodically(int keyNumber, int rowCount) {
    if (keyNumber % 100 == 0 || keyNumber == rowCount - 1) {
      history.publishTo(engine);
    }
  }
}
