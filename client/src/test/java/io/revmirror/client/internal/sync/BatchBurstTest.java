package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchBurstTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Long> appliedRevisions = new ArrayList<>(List.of(5L));
  private final BatchBurst burst =
      new BatchBurst(
          loop,
          appliedRevisions::getLast,
          batches -> batches.forEach(batch -> appliedRevisions.add(batch.getRevision())));

  @Test
  void batchesFromTwoNodesAreAppliedOnce() {
    addBatches(5, 6, 7, 6, 7, 8);
    loop.advanceClock(0);
    addBatches(8, 9);
    loop.advanceClock(0);
    assertThat(appliedRevisions).containsExactly(5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void discardedBatchesAreAcceptedAgain() {
    addBatches(6, 7);
    burst.discardBatches();
    addBatches(6);
    loop.advanceClock(0);
    assertThat(appliedRevisions).containsExactly(5L, 6L);
  }

  private void addBatches(long... revisions) {
    for (long revision : revisions) {
      burst.addBatch(
          new ChangeBatchBuilder(revision - 1, 0)
              .beginCommit(TransactionId.NONE)
              .deleteRow(new byte[] {1})
              .endCommit()
              .build());
    }
  }
}
