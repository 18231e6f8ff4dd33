package io.revmirror.server.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTriggerTest {
  /** The minimum interval is 100 batches. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, 100",
    "1, 1, 1600, 200",
    "1000, 200, 0, 100",
    "1000, 40, 0, 250",
    "1000, 1, 0, 600"
  })
  void intervalGrowsWithTheDataAndTheCommitRate(
      int commitsPerBatch, int batchMillis, int dataBatchCount, int expectedBatchCount) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0);
    for (int count = 0; count < commitsPerBatch; count++) {
      builder.beginCommit(TransactionId.NONE).endCommit();
    }
    ChangeBatch batch = builder.build();
    long batchBytes = batch.getBytes().length;
    CheckpointTrigger trigger =
        new CheckpointTrigger(100 * batchBytes, 0, () -> dataBatchCount * batchBytes);

    long clockMillis = 1_000_000;
    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      int batchCount = 0;
      while (!trigger.isDue(clockMillis)) {
        trigger.recordBatch(batch, /* hasCheckpoint= */ false, clockMillis);
        clockMillis += batchMillis;
        batchCount++;
      }
      assertThat(batchCount).isEqualTo(expectedBatchCount);
      trigger.recordBatch(batch, /* hasCheckpoint= */ true, clockMillis);
    }
  }
}
