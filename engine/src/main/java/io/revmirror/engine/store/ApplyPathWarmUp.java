package io.revmirror.engine.store;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Grows and shrinks a private engine, so that the compiler's profile of the apply path includes
 * node merges, table growth, bulk batches and compaction. Otherwise the first of each deoptimizes
 * that path in all mirrors at the same revision. See journal/synchronized-stalls.md.
 */
public final class ApplyPathWarmUp {
  private static final int CYCLE_COUNT = 2;
  private static final int KEY_COUNT = 8192;
  private static final int CHANGES_PER_PHASE = 2 * KEY_COUNT;
  private static final int MAX_OPEN_VIEW_COUNT = 8;
  private static final int INDEX_ID = 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[][] indexKeysByRow = new byte[KEY_COUNT][];
  private final Queue<EngineView> openViews = new ArrayDeque<>();
  private final Engine engine;

  ApplyPathWarmUp(Engine engine) {
    this.engine = engine;
  }

  /** Blocks for about a second of processor time. */
  public static void runOnPrivateEngine() {
    try (Engine engine = Engine.createEmpty(Engine.INITIAL_REVISION, 0)) {
      new ApplyPathWarmUp(engine).runCycles();
    }
  }

  void runCycles() {
    IndexSpec spec = IndexSpec.of("by_owner", "rows/", IndexField.ofJson("/owner"));
    ChangeBatchBuilder builder = beginBatch().beginCommit(new TransactionId(1, 1));
    publishBatch(builder.putIndex(IndexDefinition.ofReady(INDEX_ID, spec)).endCommit());
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      changeRows(0.9);
      changeRows(0.02);
    }
  }

  /** Most batches have a few random keys, and some a long run of consecutive ones. */
  private void changeRows(double putProbability) {
    for (int changeCount = 0; changeCount < CHANGES_PER_PHASE; ) {
      boolean isBulk = random.nextInt(64) == 0;
      int commitCount = isBulk ? 256 : 1 + random.nextInt(8);
      int row = random.nextInt(KEY_COUNT);
      ChangeBatchBuilder builder = beginBatch();
      for (int count = 0; count < commitCount; count++) {
        row = isBulk ? (row + 1) % KEY_COUNT : random.nextInt(KEY_COUNT);
        addCommit(builder, row, random.nextDouble() < putProbability);
      }
      publishBatch(builder);
      changeCount += commitCount;
    }
  }

  private void addCommit(ChangeBatchBuilder builder, int row, boolean isPut) {
    byte[] key = Keys.fromString("rows/" + (row % 2 == 0 ? "" : "with/a/long/prefix/") + row);
    builder.beginCommit(new TransactionId(1, 1));
    if (indexKeysByRow[row] != null) {
      builder.removeIndexMember(INDEX_ID, indexKeysByRow[row], key);
      indexKeysByRow[row] = null;
    }
    if (isPut) {
      int owner = random.nextInt(1 << random.nextInt(12));
      indexKeysByRow[row] = new IndexKeyBuilder().appendString("owner" + owner).build();
      builder.putRow(key, new byte[random.nextInt(1 << random.nextInt(13))], 1, 1);
      builder.addIndexMember(INDEX_ID, indexKeysByRow[row], key);
    } else {
      builder.deleteRow(key);
    }
    builder.endCommit();
  }

  private ChangeBatchBuilder beginBatch() {
    return new ChangeBatchBuilder(engine.getRevision(), engine.getWriterView().getHistoryHash());
  }

  private void publishBatch(ChangeBatchBuilder builder) {
    engine.apply(builder.build());
    engine.publish();
    if (random.nextInt(16) == 0) {
      openViews.add(engine.openView());
      engine.reclaimMemory();
    }
    if (openViews.size() > MAX_OPEN_VIEW_COUNT) {
      openViews.forEach(EngineView::close);
      openViews.clear();
    }
  }
}
