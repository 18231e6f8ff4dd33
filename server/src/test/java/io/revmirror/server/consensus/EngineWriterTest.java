package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EngineWriterTest {
  private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> digests = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final EngineWriter writer =
      new EngineWriter(
          engine,
          tasks::add,
          tasks::add,
          published -> Arrays.stream(published).forEach(digests::add),
          failures::add);
  private ChangeBatch lastBatch = new ChangeBatchBuilder(1, 0).build();

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void reportsTheDigestAfterEachEntryOfAGroup() {
    List<Long> expected = new ArrayList<>();
    try (Engine reference = OffHeapEngine.createEmpty(1, 0)) {
      for (ChangeBatch batch : Arrays.asList(null, createBatch(1), null, createBatch(2))) {
        writer.addEntry(batch);
        if (batch != null) {
          reference.apply(batch);
        }
        expected.add(reference.getWriterView().getDigest());
      }
    }
    writer.flush();
    runTasks();

    assertThat(digests).isEqualTo(expected);
  }

  @Test
  void barrierSeesExactlyTheEntriesBeforeIt() {
    List<Long> revisions = new ArrayList<>();
    writer.addEntry(createBatch(1));
    writer.flush();
    writer.addEntry(createBatch(1));
    writer.addBarrier(() -> revisions.add(engine.getRevision()));
    writer.addEntry(createBatch(1));
    runTasks();

    assertThat(revisions).containsExactly(3L);
  }

  @Test
  void backlogDrainsWithoutAFlush() {
    writer.addEntry(createBatch(1 << 20));
    writer.addEntry(createBatch(1 << 20));
    assertThat(writer.isBacklogged()).isTrue();
    runTasks();

    assertThat(writer.isBacklogged()).isFalse();
    assertThat(engine.getRevision()).isEqualTo(3);
  }

  @Test
  void reportsABatchThatDoesNotFollowTheEngine() {
    createBatch(1);
    writer.addEntry(createBatch(1));
    writer.flush();
    runTasks();

    assertThat(failures).singleElement().isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void reportsABatchOfAnotherHistoryAsADigestMismatch() {
    writer.addEntry(new ChangeBatchBuilder(1, 42).build());
    writer.flush();
    runTasks();

    assertThat(failures).singleElement().isInstanceOf(DigestMismatchException.class);
  }

  @Test
  void closeDiscardsTheGroupInProgress() {
    writer.addEntry(createBatch(1));
    writer.flush();
    writer.close();
    runTasks();

    assertThat(digests).isEmpty();
    assertThat(failures).isEmpty();
  }

  private ChangeBatch createBatch(int valueBytes) {
    lastBatch =
        new ChangeBatchBuilder(lastBatch.getRevision(), lastBatch.getHistoryHash())
            .beginCommit(TransactionId.NONE)
            .putRow(new byte[1], new byte[valueBytes], 2, lastBatch.getRevision())
            .endCommit()
            .build();
    return lastBatch;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
