package io.revmirror.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.store.OffHeapEngine;
import org.junit.jupiter.api.Test;

class SyntheticJobTest {
  @Test
  void jobFillsTheEngineAndRestoresItsDigest() {
    try (Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0)) {
      long initialDigest = engine.getWriterView().getDigest();
      long maxRowCount = 0;
      for (ChangeBatch batch : SyntheticJob.createBatches(Engine.INITIAL_REVISION, 0, 1)) {
        engine.apply(batch);
        maxRowCount = Math.max(maxRowCount, engine.getWriterView().countRows(KeyRange.ALL));
      }

      assertThat(maxRowCount).isEqualTo(9000);
      assertThat(engine.getWriterView().getDigest()).isEqualTo(initialDigest);
    }
  }
}
