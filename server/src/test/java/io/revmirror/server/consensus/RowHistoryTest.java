package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowHistoryTest {
  private static final int COMMIT_COUNT = 1500;

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final RowHistory history = new RowHistory();
  private long nowNanos;

  @BeforeEach
  void commitRows() {
    history.startHistory(engine);
    ChangeBatchBuilder batch = new ChangeBatchBuilder(1, 0);
    for (int version = 1; version <= COMMIT_COUNT; version++) {
      batch
          .beginCommit(TransactionId.NONE)
          .putRow(new byte[1], new byte[1], 2, version)
          .endCommit();
    }
    engine.apply(batch.build());
    engine.publish();
  }

  @Test
  void holdKeepsOldVersionsForOneDay() {
    history.renewHold(nowNanos);

    assertThat(findOldestRevisionAfter(Duration.ofHours(23))).isOne();
    assertThat(findOldestRevisionAfter(Duration.ofHours(2))).isEqualTo(engine.getRevision() - 1000);
  }

  @Test
  void compactionUnderAHoldDropsVersionsAfterOneMinute() {
    history.renewHold(nowNanos);
    history.compactHistory(engine, nowNanos);

    assertThat(findOldestRevisionAfter(Duration.ofSeconds(50))).isOne();
    assertThat(findOldestRevisionAfter(Duration.ofSeconds(20))).isEqualTo(engine.getRevision());
  }

  /** A feed that is still at the first revision then gets {@code COMPACTED}. */
  @Test
  void holdKeepsReplacedRowsBeyondTheMemoryBound() {
    history.renewHold(nowNanos);
    engine.setMaxRetainedBytes(1 << 20);
    for (int index = 1; index <= 64; index++) {
      ChangeBatchBuilder batch =
          new ChangeBatchBuilder(engine.getRevision(), engine.getWriterView().getHistoryHash());
      batch
          .beginCommit(TransactionId.NONE)
          .putRow(new byte[1], new byte[100_000], 2, COMMIT_COUNT + index)
          .endCommit();
      engine.apply(batch.build());
      engine.publish();
    }

    long oldestRevision = findOldestRevisionAfter(Duration.ofSeconds(1));
    ExpectedFailure.assertFails("expected: 1L", () -> assertThat(oldestRevision).isOne());
  }

  private long findOldestRevisionAfter(Duration delay) {
    history.advanceLowerBound(engine, nowNanos);
    nowNanos += delay.toNanos();
    history.advanceLowerBound(engine, nowNanos);
    engine.publish();
    try (EngineView view = engine.openView()) {
      return view.getOldestRowRevision();
    }
  }
}
