package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.snapshot.EncodedSnapshot;
import io.revmirror.engine.store.OffHeapEngine;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an engine that compresses its values with the model, and with one that does not. */
class CompressionTest {
  private static final CompressionPolicy POLICY = new CompressionPolicy(32 << 10);
  private static final int ROW_COUNT = 20_000;

  private record OpenView(EngineView view, ModelState expected) {}

  @AutoClose private final Engine plain = OffHeapEngine.createEmpty(1, 0);
  @AutoClose private final Engine compressed = OffHeapEngine.createEmpty(1, 0);
  private final RandomHistory history = new RandomHistory(1, KeyShape.DECIMAL, ROW_COUNT);
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void viewsMatchTheModelWhileTablesAreReplacedAndEvicted(long seed) {
    DriftingHistory drift = new DriftingHistory(seed);
    compressed.compressValues(DriftingHistory.POLICY, Runnable::run);
    List<OpenView> openViews = new ArrayList<>();
    int droppedTableCount = 0;
    for (int step = 0; step < 1500; step++) {
      int tableCount = countTables(compressed);
      drift.publishStep(plain, compressed);
      compressed.reclaimMemory();
      droppedTableCount += Math.max(0, tableCount - countTables(compressed));
      assertThat(compressed.getWriterView().getDigest())
          .isEqualTo(plain.getWriterView().getDigest());
      if (step % 40 == 0) {
        openViews.add(new OpenView(compressed.openView(), drift.getModel().copyState()));
      }
      if (openViews.size() > 2) {
        OpenView oldest = openViews.removeFirst();
        oldest.expected.assertMatches(oldest.view);
        oldest.view.close();
      }
    }

    drift.getModel().assertMatches(compressed.getWriterView());
    assertThat(droppedTableCount).isGreaterThan(TableRegistry.MAX_TABLE_ID);
    try (Engine loaded = EncodedSnapshot.copyEngine(compressed, 16 << 10, DriftingHistory.POLICY)) {
      for (int step = 0; step < 200; step++) {
        drift.publishStep(loaded);
        loaded.reclaimMemory();
      }
      drift.getModel().assertMatches(loaded.getWriterView());
    }
  }

  @Test
  void writtenAndLoadedRowsTakeLessThanTwoThirdsOfTheMemory() {
    compressed.compressValues(POLICY, Runnable::run);

    writeAllRows(() -> createJson("owner"));

    assertThat(getUsedBytes(compressed)).isLessThan(getUsedBytes(plain) * 2 / 3);
    // With one chunk, the number of rows before the first table does not depend on threads.
    try (Engine loaded = EncodedSnapshot.copyEngine(plain, 4 << 20, POLICY)) {
      assertThat(getUsedBytes(loaded)).isLessThan(getUsedBytes(plain) * 2 / 3);
      history.getModel().assertMatches(loaded.getWriterView());
    }
  }

  @Test
  void dataIsCompressedOnlyFromAMinimumSize() {
    writeAllRows(() -> createJson("owner"));
    CompressionPolicy policy =
        new CompressionPolicy(POLICY.sampleBytes(), plain.getWriterView().getDataBytes() * 5 / 4);
    compressed.compressValues(policy, Runnable::run);

    writeAllRows(() -> createJson("owner"));
    assertThat(countTables(compressed)).isZero();
    try (Engine loaded = EncodedSnapshot.copyEngine(plain, 4 << 20, policy)) {
      assertThat(countTables(loaded)).isZero();
    }

    writeAllRows(() -> createJson("owner_with_a_longer_name"));
    assertThat(countTables(compressed)).isOne();
    try (Engine loaded = EncodedSnapshot.copyEngine(plain, 4 << 20, policy)) {
      assertThat(countTables(loaded)).isOne();
    }
  }

  @Test
  void randomBytesTakeNoMoreMemoryAndNoTable() {
    compressed.compressValues(POLICY, Runnable::run);

    writeAllRows(this::createRandomBytes);

    assertThat(getUsedBytes(compressed)).isEqualTo(getUsedBytes(plain));
    assertThat(countTables(compressed)).isZero();
  }

  @Test
  void tableFollowsTheDataAndIsDroppedWithItsLastView() {
    compressed.compressValues(POLICY, Runnable::run);
    writeAllRows(() -> createJson("owner"));
    ModelState oldModel = history.getModel().copyState();
    EngineView oldView = compressed.openView();

    writeAllRows(() -> createJson("владелец"));
    writeAllRows(() -> createJson("владелец"));

    assertThat(countTables(compressed)).isEqualTo(2);
    oldModel.assertMatches(oldView);
    oldView.close();
    assertThat(getUsedBytes(compressed)).isLessThan(getUsedBytes(plain) * 2 / 3);
    assertThat(countTables(compressed)).isOne();
  }

  @Test
  void updatesAreCodedOnceTheyCease() {
    compressed.compressValues(POLICY, Runnable::run);
    writeAllRows(() -> createJson("owner"));
    writeAllRows(() -> createJson("owner"));
    long codedBytes = getUsedBytes(compressed);

    writeAllRows(() -> createJson("owner"));

    assertThat(compressed.getMemoryUsage().allocatedBytes()).isGreaterThan(codedBytes * 3 / 2);
    history.getModel().assertMatches(compressed.getWriterView());
    assertThat(getUsedBytes(compressed)).isCloseTo(codedBytes, withinPercentage(2));
    history.getModel().assertMatches(compressed.getWriterView());
  }

  @Test
  void deferredValuesAreBounded() {
    CompressionPolicy policy = new CompressionPolicy(512);
    long maxBytes = policy.getMaxDeferredBytes();
    compressed.compressValues(policy, Runnable::run);
    writeAllRows(() -> createJson("owner"));
    long codedBytes = getUsedBytes(compressed);

    writeAllRows(() -> createJson("owner"));

    assertThat(compressed.getMemoryUsage().allocatedBytes() - codedBytes)
        .isBetween(maxBytes / 4, maxBytes);
  }

  @Test
  void sweepKeepsUpWithTheHighestRateAtWhichItRuns() {
    CompressionPolicy policy = new CompressionPolicy(64 << 10);
    compressed.compressValues(policy, Runnable::run);
    long codedBytes = 0;

    for (int round = 0; round < 2; round++) {
      codedBytes = getUsedBytes(compressed);
      for (int keyNumber = 0; keyNumber < ROW_COUNT; keyNumber++) {
        String value = ("a member of the group " + keyNumber % 10).repeat(100);
        history.commitPut(KeyShape.DECIMAL.createKey(keyNumber), Keys.fromString(value));
        history.publishTo(compressed);
        if (keyNumber % 50 == 0) {
          compressed.reclaimMemory();
        }
      }
    }

    long retainedBytes = policy.getRetainedUncodedBytes(Long.MAX_VALUE);
    assertThat(compressed.getMemoryUsage().allocatedBytes() - codedBytes)
        .isBetween(retainedBytes / 2, retainedBytes * 9 / 8);
  }

  @Test
  void engineIsCollectedAlthoughItsTrainingExecutorRefersToIt() {
    WeakReference<Engine> reference = createEngineWithCyclicExecutor();

    for (int count = 0; count < 10 && !reference.refersTo(null); count++) {
      System.gc();
    }

    assertThat(reference.get()).isNull();
  }

  @Test
  void trainingResumesAfterAnExecutorHasDiscardedItsTask() {
    compressed.compressValues(POLICY, _ -> {});
    writeAllRows(() -> createJson("owner"));
    assertThat(countTables(compressed)).isZero();

    compressed.compressValues(POLICY, Runnable::run);
    writeAllRows(() -> createJson("owner"));

    assertThat(countTables(compressed)).isOne();
  }

  private static WeakReference<Engine> createEngineWithCyclicExecutor() {
    Engine engine = OffHeapEngine.createEmpty(1, 0);
    engine.compressValues(POLICY, _ -> engine.close());
    return new WeakReference<>(engine);
  }

  private void writeAllRows(Supplier<byte[]> values) {
    for (int keyNumber = 0; keyNumber < ROW_COUNT; keyNumber++) {
      history.commitPut(KeyShape.DECIMAL.createKey(keyNumber), values.get());
      if (keyNumber % 100 == 99) {
        ChangeBatch batch = history.takeBatch();
        for (Engine engine : List.of(plain, compressed)) {
          engine.apply(batch);
          engine.publish();
        }
      }
    }
  }

  private byte[] createJson(String fieldName) {
    return Keys.fromString(
        "{\"%1$s\":\"%2$s\",\"previous_%1$s\":%3$d,\"is_%1$s_active\":%4$s,\"%1$s_role\":\"administrator\"}"
            .formatted(
                fieldName,
                HexFormat.of().toHexDigits(random.nextInt()),
                random.nextInt(1000),
                random.nextBoolean()));
  }

  private byte[] createRandomBytes() {
    byte[] value = new byte[120];
    random.nextBytes(value);
    return value;
  }

  private static int countTables(Engine engine) {
    return engine.getMemoryUsage().symbolTableCount();
  }

  private static long getUsedBytes(Engine engine) {
    // The first tick ends the interval of the last updates.
    engine.reclaimMemory();
    while (engine.reclaimMemory()) {
      Thread.onSpinWait();
    }
    return engine.getMemoryUsage().allocatedBytes();
  }
}
