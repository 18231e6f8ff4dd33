package io.revmirror.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
  private static final int MAX_BYTES = 8192;

  private final Random random = new Random(1);
  private final RecentBatches recent = new RecentBatches(MAX_BYTES);

  @Test
  void findsExactlyTheNewestBatchesThatFitTheBound() {
    List<ChangeBatch> batches = createBatches(300);
    for (int newestIndex = 0; newestIndex < batches.size(); newestIndex++) {
      recent.addBatch(batches.get(newestIndex));
      assertThat(recent.findBatchAfter(batches.get(newestIndex).getRevision())).isNull();
      int byteCount = 0;
      for (int index = newestIndex; index >= 0; index--) {
        ChangeBatch batch = batches.get(index);
        byteCount += batch.getBytes().length;
        assertThat(recent.findBatchAfter(batch.getBaseRevision() + random.nextInt(2)))
            .isEqualTo(byteCount <= MAX_BYTES || index == newestIndex ? batch : null);
      }
    }
  }

  @Test
  void findsNoBatchOfAClearedHistory() {
    createBatches(5).forEach(recent::addBatch);
    recent.clear();
    ChangeBatch batch = createBatches(5).getLast();
    recent.addBatch(batch);

    assertThat(recent.findBatchAfter(batch.getBaseRevision())).isEqualTo(batch);
    assertThat(recent.findBatchAfter(batch.getBaseRevision() - 1)).isNull();
  }

  @Test
  void readerNeverGetsABatchThatIsBeingOverwritten() {
    List<ChangeBatch> batches = createBatches(30_000);
    AtomicInteger addedCount = new AtomicInteger();
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> {
              for (ChangeBatch batch : batches) {
                recent.addBatch(batch);
                addedCount.incrementAndGet();
              }
            });
    while (!writer.isDone()) {
      ChangeBatch expected = batches.get(Math.max(0, addedCount.get() - random.nextInt(6, 14)));
      ChangeBatch found = recent.findBatchAfter(expected.getBaseRevision());
      if (found != null) {
        assertThat(found).isEqualTo(expected);
      }
    }
    writer.join();
  }

  /** Returns consecutive batches of two commits. A few exceed the bound. */
  private List<ChangeBatch> createBatches(int count) {
    return IntStream.range(0, count).mapToObj(index -> createBatch(2L * index)).toList();
  }

  private ChangeBatch createBatch(long baseRevision) {
    byte[] value = new byte[random.nextInt(50) == 0 ? MAX_BYTES : random.nextInt(50, 600)];
    random.nextBytes(value);
    ChangeBatchBuilder builder = new ChangeBatchBuilder(baseRevision, 0);
    for (int count = 0; count < 2; count++) {
      builder.beginCommit(TransactionId.NONE).putRow(new byte[1], value, 1, 1).endCommit();
    }
    return builder.build();
  }
}
