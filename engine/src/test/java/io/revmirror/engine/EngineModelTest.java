package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine with plain maps over seeded random histories. */
class EngineModelTest {
  private record OpenView(EngineView view, ModelState expected) {}

  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1,DECIMAL", "2,LONG_COMMON_PREFIX", "3,RANDOM_BINARY", "4,NESTED_PREFIXES"})
  void viewsMatchTheModelWhileTheStoreGrowsAndShrinks(long seed, KeyShape keyShape) {
    RandomHistory history = new RandomHistory(seed, keyShape, 10_000);
    SplittableRandom random = new SplittableRandom(seed);
    List<OpenView> openViews = new ArrayList<>();
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      for (int step = 0; step < 600; step++) {
        if (step % 60 == 0) {
          history.commitCreateIndex(4 + step / 60);
          history.commitDropIndex(1 + step / 60);
        }
        double deleteProbability = step < 250 || step >= 550 ? 0.1 : 1;
        history.commitRandomChanges(10, deleteProbability);
        ChangeBatch smallBatch = history.takeBatch();
        ChangeBatch emptyBatch = history.takeBatch();
        history.commitRandomChanges(deleteProbability < 1 ? 150 : 600, deleteProbability);
        engine.applyBatches(List.of(smallBatch, emptyBatch, history.takeBatch()));
        assertRandomReads(history, engine.getWriterView(), random);
        if (random.nextInt(4) > 0) {
          engine.publish();
          if (random.nextInt(30) == 0) {
            openViews.add(new OpenView(engine.openView(), history.getModel().copyState()));
          }
        }
        if (openViews.size() > 3) {
          checkAndClose(openViews.remove(random.nextInt(openViews.size())));
        }
      }
      openViews.forEach(EngineModelTest::checkAndClose);
      history.getModel().assertMatches(engine.getWriterView());
    }
  }

  @ParameterizedTest(name = "seed {0}, {1}, {2} keys")
  @CsvSource({"5,DECIMAL,20", "6,RANDOM_BINARY,300", "7,NESTED_PREFIXES,1000"})
  void everyRetainedRevisionMatchesTheModel(long seed, KeyShape keyShape, int keyCount) {
    RandomHistory history = new RandomHistory(seed, keyShape, keyCount);
    SplittableRandom random = new SplittableRandom(seed);
    TreeMap<Long, ModelState> models = new TreeMap<>();
    models.put(1L, new ModelState());
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      engine.retainRowHistoryFrom(1);
      EngineView view = engine.openView();
      for (int step = 0; step < 600; step++) {
        for (int commit = 0; commit < 3; commit++) {
          history.commitRandomChanges(30, 0.45);
          models.put(history.getModel().revision, history.getModel().copyState());
        }
        long lowerBoundRevision = Math.max(1, history.getModel().revision - 60);
        engine.retainRowHistoryFrom(lowerBoundRevision);
        history.publishTo(engine);
        if (random.nextInt(10) == 0) {
          view.close();
          view = engine.openView();
          assertThat(view.getOldestRowRevision()).isEqualTo(lowerBoundRevision);
          models.headMap(lowerBoundRevision).clear();
        }
        long revision = random.nextLong(view.getOldestRowRevision(), view.getRevision() + 1);
        RowReader rows = view.getRowsAt(revision);
        ModelState expected = models.get(revision);
        expected.assertRowRange(rows, KeyRange.ALL, random.nextBoolean(), Long.MAX_VALUE);
        expected.assertRowRange(rows, history.nextKeyRange(), random.nextBoolean(), 5);
        byte[] key = history.nextKey();
        assertThat(rows.getRow(key)).isEqualTo(expected.rows.get(key));
      }
      EngineView lastView = view;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lastView.getRowsAt(lastView.getOldestRowRevision() - 1));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {8, 9})
  void overlappingAscendingLoadsMatchTheModel(long seed) {
    RandomHistory history = new RandomHistory(seed, KeyShape.DECIMAL, 20_000);
    SplittableRandom random = new SplittableRandom(seed);
    history.commitCreateIndex(3);
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      for (int step = 0; step < 150; step++) {
        int firstKey = random.nextInt(20_000);
        int endKey = firstKey + random.nextInt(400);
        for (int keyNumber = firstKey; keyNumber < endKey; keyNumber++) {
          history.commitPut(keyNumber, 8);
        }
        history.commitDelete(endKey - 2);
        history.publishTo(engine);
        assertRandomReads(history, engine.getWriterView(), random);
      }
      history.getModel().assertMatches(engine.openView());
    }
  }

  /** Edits of one group then meet in the same leaves, empty them and fill them again. */
  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"10,DECIMAL", "11,NESTED_PREFIXES", "12,RANDOM_BINARY"})
  void groupsOfBatchesWithDenseAndRedundantChangesMatchTheModel(long seed, KeyShape keyShape) {
    RandomHistory history = new RandomHistory(seed, keyShape, 1500);
    SplittableRandom random = new SplittableRandom(seed);
    List.of(1, 2, 3).forEach(history::commitCreateIndex);
    int oldestIndexId = 1;
    try (Engine engine = OffHeapEngine.createEmpty(1, 0);
        Engine reference = OffHeapEngine.createEmpty(1, 0)) {
      for (int step = 0; step < 60; step++) {
        List<ChangeBatch> batches = new ArrayList<>();
        long[] expectedDigests = new long[1 + random.nextInt(8)];
        int firstKey = random.nextInt(1000);
        for (int index = 0; index < expectedDigests.length; index++) {
          commitKeyRange(history, firstKey, random);
          if (random.nextInt(15) == 0) {
            history.commitDropIndex(oldestIndexId);
            history.commitCreateIndex(oldestIndexId++ + 3);
          }
          batches.add(history.takeBatch());
          reference.apply(batches.getLast());
          expectedDigests[index] = reference.getWriterView().recomputeDigest();
        }

        assertThat(engine.applyBatches(batches)).isEqualTo(expectedDigests);

        engine.retainRowHistoryFrom(engine.getRevision() - 500);
        engine.publish();
        history.getModel().assertMatches(engine.getWriterView());
        assertRandomReads(history, engine.getWriterView(), random);
      }
    }
  }

  private static void commitKeyRange(RandomHistory history, int firstKey, SplittableRandom random) {
    int keyCount = random.nextInt(1 << random.nextInt(10));
    boolean isDeletion = random.nextBoolean();
    boolean isDescending = random.nextBoolean();
    for (int index = 0; index < keyCount; index++) {
      int keyNumber = firstKey + (isDescending ? keyCount - index : index);
      if (isDeletion) {
        history.commitDelete(keyNumber);
      } else {
        history.commitPut(keyNumber, random.nextInt(3));
      }
      if (random.nextInt(10) == 0) {
        history.commitRedundantChanges(keyNumber);
      }
    }
  }

  private static void checkAndClose(OpenView openView) {
    openView.expected.assertMatches(openView.view);
    openView.view.close();
  }

  private static void assertRandomReads(
      RandomHistory history, EngineView view, SplittableRandom random) {
    ModelState model = history.getModel();
    byte[] key = history.nextKey();
    StoredRow expected = model.rows.get(key);
    view.prefetchRows(List.of(key, new byte[] {7}));
    assertThat(view.getRow(key)).isEqualTo(expected);
    assertThat(view.getValue(key)).isEqualTo(expected == null ? null : expected.value());
    assertThat(view.getModRevision(key)).isEqualTo(expected == null ? 0 : expected.modRevision());
    model.assertRowRange(view, history.nextKeyRange(), random.nextBoolean(), random.nextInt(80));
    model.assertIndexRange(
        view, history.nextPositionRange(), random.nextBoolean(), random.nextInt(80));
  }
}
