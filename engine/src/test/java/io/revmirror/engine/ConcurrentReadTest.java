package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * Readers race with reclamation, table growth, expiry and closing. A view is checked against its
 * own digest, which a row from another revision or from freed memory does not match.
 */
class ConcurrentReadTest {
  private static final int READER_COUNT = 3;

  private final AtomicInteger checkedViewCount = new AtomicInteger();
  private final AtomicInteger expiredViewCount = new AtomicInteger();

  @Test
  void viewsAreExactWhileTablesGrow() throws Exception {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      runRace(
          createWriter(engine, 60_000, 0.1),
          () -> checkNewView(engine),
          () -> engine.getWriterView().getRowCount() > 30_000 && checkedViewCount.get() > 20);
    }
    assertThat(expiredViewCount).hasValue(0);
  }

  @Test
  void viewsAreExactWhileKeysAreDeletedAndRecreated() throws Exception {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      runRace(
          createWriter(engine, 300, 0.5),
          () -> checkNewView(engine),
          () -> engine.getRevision() > 5000 && checkedViewCount.get() > 1000);
    }
    assertThat(expiredViewCount).hasValue(0);
  }

  @Test
  void viewsAreExactWhileMemoryIsCompacted() throws Exception {
    RandomHistory history = new RandomHistory(1, KeyShape.DECIMAL, 16_000);
    history.commitCreateIndex(1);
    AtomicInteger releaseCount = new AtomicInteger();
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      runRace(
          () -> {
            long reservedBytes = engine.getMemoryUsage().reservedBytes();
            history.commitRandomChanges(1000, engine.getRevision() % 160 < 60 ? 0 : 0.97);
            engine.retainRowHistoryFrom(engine.getRevision() - 2);
            history.publishTo(engine);
            engine.reclaimMemory();
            releaseCount.addAndGet(engine.getMemoryUsage().reservedBytes() < reservedBytes ? 1 : 0);
          },
          () -> checkNewView(engine),
          () -> releaseCount.get() > 30 && checkedViewCount.get() > 200);
    }
    assertThat(expiredViewCount).hasValue(0);
  }

  @Test
  void viewsAreExactWhileSymbolTablesAreReplacedAndEvicted() throws Exception {
    DriftingHistory history = new DriftingHistory(1);
    AtomicInteger droppedTableCount = new AtomicInteger();
    try (ExecutorService trainer = Executors.newSingleThreadExecutor();
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      engine.compressValues(DriftingHistory.POLICY, trainer);
      runRace(
          () -> {
            int tableCount = engine.getMemoryUsage().symbolTableCount();
            history.publishStep(engine);
            engine.reclaimMemory();
            droppedTableCount.addAndGet(
                Math.max(0, tableCount - engine.getMemoryUsage().symbolTableCount()));
          },
          () -> checkNewView(engine),
          () -> droppedTableCount.get() > 64 && checkedViewCount.get() > 200);
    }
    assertThat(expiredViewCount).hasValue(0);
  }

  @Test
  void expiringViewsAreExactOrThrow() throws Exception {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      engine.setMaxRetainedBytes(0);
      runRace(
          createWriter(engine, 2000, 0.3),
          () -> checkNewView(engine),
          () -> expiredViewCount.get() > 300);
    }
  }

  @Test
  void viewsOfAClosingEngineAreExactOrThrow() throws Exception {
    AtomicReference<Engine> current = new AtomicReference<>(OffHeapEngine.createEmpty(1, 0));
    Runnable replaceEngine =
        () -> {
          Engine engine = OffHeapEngine.createEmpty(1, 0);
          Runnable writer = createWriter(engine, 200, 0);
          for (int count = 0; count < 10; count++) {
            writer.run();
          }
          current.getAndSet(engine).close();
        };
    runRace(replaceEngine, () -> checkNewView(current.get()), () -> expiredViewCount.get() > 300);
    current.get().close();
  }

  @Test
  void sharedViewClosedByAnotherThreadIsExactOrThrows() throws Exception {
    AtomicInteger closedViewCount = new AtomicInteger();
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      AtomicReference<EngineView> sharedView = new AtomicReference<>(engine.openView());
      Runnable writer = createWriter(engine, 300, 0.3);
      runRace(
          () -> {
            writer.run();
            sharedView.getAndSet(engine.openView()).close();
          },
          () -> {
            try {
              checkView(sharedView.get());
            } catch (IllegalStateException e) {
              assertThat(e).hasMessageEndingWith("is closed");
              closedViewCount.incrementAndGet();
            }
          },
          () -> closedViewCount.get() > 500);
    }
  }

  private static Runnable createWriter(Engine engine, int keyCount, double deleteProbability) {
    RandomHistory history = new RandomHistory(keyCount, KeyShape.DECIMAL, keyCount);
    history.commitCreateIndex(1);
    return () -> {
      history.commitRandomChanges(40, deleteProbability);
      history.publishTo(engine);
    };
  }

  private void checkNewView(Engine engine) {
    try (EngineView view = engine.openView()) {
      checkView(view);
    } catch (ViewExpiredException e) {
      expiredViewCount.incrementAndGet();
    }
  }

  private void checkView(EngineView view) {
    view.scanRows(
        KeyRange.ALL,
        false,
        row -> {
          assertThat(view.getRow(row.key())).isEqualTo(row);
          return true;
        });
    assertThat(view.recomputeDigest()).isEqualTo(view.getDigest());
    checkedViewCount.incrementAndGet();
  }

  /** Repeats both steps, the writer's on this thread, until {@code isDone} or a failure. */
  private static void runRace(Runnable writerStep, Runnable readerStep, BooleanSupplier isDone)
      throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    Runnable readerLoop =
        () -> {
          while (!isStopped.get()) {
            readerStep.run();
          }
        };
    List<Future<?>> readers = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
      try {
        for (int count = 0; count < READER_COUNT; count++) {
          readers.add(executor.submit(readerLoop));
        }
        while (!isDone.getAsBoolean() && readers.stream().noneMatch(Future::isDone)) {
          writerStep.run();
        }
      } finally {
        isStopped.set(true);
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
  }
}
