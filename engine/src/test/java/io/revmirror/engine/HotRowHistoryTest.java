package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads past revisions of rows with long version lists. Each revision writes one row. */
class HotRowHistoryTest {
  private static final long FIRST_REVISION = 2;

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);

  /** The number of rows, which are written in turn. */
  private int keyCount = 1;

  /** Each row is deleted by the last of this many writes, and created again by the next. */
  private int cycleLength = Integer.MAX_VALUE;

  /** Walking the list for each revision takes 8e10 steps, which is several minutes. */
  @ParameterizedTest(name = "each {0}th write deletes the row")
  @ValueSource(ints = {2, 3, 64, 100, Integer.MAX_VALUE})
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readingEveryVersionTakesLinearTime(int length) {
    cycleLength = length;
    engine.retainRowHistoryFrom(1);
    for (int count = 0; count < 400; count++) {
      commitWrites(1000, Long.BYTES);
    }
    try (EngineView view = engine.openView()) {
      for (long revision = FIRST_REVISION; revision <= view.getRevision(); revision++) {
        checkRow(view, revision);
      }
    }
  }

  /** The history grows and shrinks in turn, so its versions are moved, freed and overwritten. */
  @Test
  void pastRowsAreExactWhileTheHistoryIsCompacted() {
    keyCount = 20;
    cycleLength = 150;
    engine.retainRowHistoryFrom(1);
    commitWrites(1000, 100);
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicInteger checkedViewCount = new AtomicInteger();
    CompletableFuture<?> reader =
        CompletableFuture.runAsync(
            () -> {
              Random random = new Random(1);
              while (!isStopped.get()) {
                checkRandomRows(random);
                checkedViewCount.incrementAndGet();
              }
            });
    try {
      Random random = new Random(2);
      for (int round = 0;
          (round < 12 || checkedViewCount.get() < 100) && !reader.isDone();
          round++) {
        for (int count = 0; count < 40; count++) {
          commitWrites(500, 100 + random.nextInt(1500));
          engine.retainRowHistoryFrom(engine.getRevision() - 15_000);
        }
        engine.retainRowHistoryFrom(engine.getRevision() - 4000);
        while (engine.reclaimMemory()) {
          checkRandomRows(random);
        }
      }
    } finally {
      isStopped.set(true);
      reader.join();
    }
  }

  private void checkRandomRows(Random random) {
    try (EngineView view = engine.openView()) {
      long oldestRevision = Math.max(FIRST_REVISION, view.getOldestRowRevision());
      for (int count = 0; count < 100; count++) {
        checkRow(view, random.nextLong(oldestRevision, view.getRevision() + 1));
      }
    }
  }

  private void checkRow(EngineView view, long revision) {
    RowReader rows = view.getRowsAt(revision);
    StoredRow row = rows.getRow(getKey(revision));
    long expectedValue = getWriteCount(revision) == cycleLength ? -1 : revision;
    assertThat(row == null ? -1 : ByteBuffer.wrap(row.value()).getLong()).isEqualTo(expectedValue);
    assertThat(rows.countRows(KeyRange.ofKey(getKey(revision)))).isEqualTo(row == null ? 0 : 1);
  }

  private void commitWrites(int commitCount, int valueBytes) {
    EngineView state = engine.getWriterView();
    ChangeBatchBuilder batch = new ChangeBatchBuilder(state.getRevision(), state.getHistoryHash());
    for (int count = 1; count <= commitCount; count++) {
      long revision = state.getRevision() + count;
      long writeCount = getWriteCount(revision);
      batch.beginCommit(new TransactionId(1, revision));
      if (writeCount == cycleLength) {
        batch.deleteRow(getKey(revision));
      } else {
        byte[] value = ByteBuffer.allocate(valueBytes).putLong(revision).array();
        batch.putRow(getKey(revision), value, revision - (writeCount - 1) * keyCount, writeCount);
      }
      batch.endCommit();
    }
    engine.applyBatches(List.of(batch.build()));
    engine.publish();
  }

  private long getWriteCount(long revision) {
    return (revision - FIRST_REVISION) / keyCount % cycleLength + 1;
  }

  private byte[] getKey(long revision) {
    return new byte[] {'k', (byte) ((revision - FIRST_REVISION) % keyCount)};
  }
}
