package io.revmirror.engine.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * The batches of a bulk job, for a warm-up. It creates an index, then inserts, rewrites and deletes
 * its rows, and drops the index, so the engine ends with the digest that it had.
 *
 * <p>The JVM discards optimized code at the first branch that it has not seen taken, and all
 * replicas see a new table at the same moment. The hash function alone has a branch for each class
 * of lengths, and takes half a second to compile. So keys and values have every such length, and
 * the rows are enough to split and merge branches and hash segments, and to pack pages of row ids.
 * See journal/first-bulk-job.md.
 */
public final class SyntheticJob {
  private static final String KEY_PREFIX = "job/";
  private static final int ROW_COUNT = 9000;

  /** Coprime to the row count. Scattered deletions leave rows in the pages that they pack. */
  private static final int DELETION_STRIDE = 7;

  private static final int ROWS_PER_BATCH = 200;
  private static final int[] INDEX_KEY_LENGTHS = {0, 3, 4, 10, 20, 40};
  private static final int[] VALUE_LENGTHS = {0, 2, 6, 12, 24, 48, 80, 120, 140, 200, 300};
  private static final int[] LARGE_VALUE_LENGTHS = {700, 2500, 20_000};
  private static final int LARGE_VALUE_INTERVAL = 250;

  private final SplittableRandom random = new SplittableRandom(0);
  private final List<ChangeBatch> batches = new ArrayList<>();
  private final byte[][] keys = new byte[ROW_COUNT][];
  private final byte[][] indexKeys = new byte[ROW_COUNT][];
  private final int indexId;
  private ChangeBatchBuilder builder;

  private SyntheticJob(long baseRevision, long baseHistoryHash, int indexId) {
    this.indexId = indexId;
    builder = new ChangeBatchBuilder(baseRevision, baseHistoryHash).beginCommit(TransactionId.NONE);
  }

  /** The engine must have no key under {@code job/}, and {@code indexId} must be its next id. */
  public static List<ChangeBatch> createBatches(
      long baseRevision, long baseHistoryHash, int indexId) {
    SyntheticJob job = new SyntheticJob(baseRevision, baseHistoryHash, indexId);
    IndexSpec spec = IndexSpec.of("job_by_group", KEY_PREFIX, IndexField.ofJson("/group"));
    job.builder.putIndex(IndexDefinition.ofReady(indexId, spec));
    job.endBatch();
    job.changeRows(ROW_COUNT, job::insertRow);
    job.changeRows(ROW_COUNT / 5, job::rewriteRow);
    job.changeRows(ROW_COUNT, index -> job.deleteRow(index * DELETION_STRIDE % ROW_COUNT));
    job.builder.dropIndex(indexId);
    job.endBatch();
    return job.batches;
  }

  private void changeRows(int rowCount, IntConsumer change) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      change.accept(rowIndex);
      if ((rowIndex + 1) % ROWS_PER_BATCH == 0) {
        endBatch();
      }
    }
  }

  /** The last fifth of the keys ascend, as those of a sorted file do. */
  private void insertRow(int rowIndex) {
    String start = rowIndex < ROW_COUNT * 4 / 5 ? createText(random.nextInt(24)) : "x";
    keys[rowIndex] = Keys.fromString(KEY_PREFIX + start + "-" + rowIndex);
    putRow(rowIndex, 1);
  }

  private void rewriteRow(int rowIndex) {
    builder.removeIndexEntry(indexId, indexKeys[rowIndex], keys[rowIndex]);
    putRow(rowIndex, 2);
  }

  private void deleteRow(int rowIndex) {
    builder.removeIndexEntry(indexId, indexKeys[rowIndex], keys[rowIndex]);
    builder.deleteRow(keys[rowIndex]);
  }

  private void putRow(int rowIndex, long version) {
    int[] lengths = rowIndex % LARGE_VALUE_INTERVAL == 0 ? LARGE_VALUE_LENGTHS : VALUE_LENGTHS;
    byte[] value = createText(lengths[rowIndex % lengths.length]).getBytes(US_ASCII);
    String group = createText(INDEX_KEY_LENGTHS[random.nextInt(INDEX_KEY_LENGTHS.length)]);
    indexKeys[rowIndex] = new IndexKeyBuilder().appendString(group).build();
    long createRevision = version == 1 ? builder.getRevision() + 1 : batches.get(1).getRevision();
    builder.putRow(keys[rowIndex], value, createRevision, version);
    builder.addIndexEntry(indexId, indexKeys[rowIndex], keys[rowIndex]);
  }

  private String createText(int length) {
    byte[] bytes = new byte[Math.ceilDiv(length, 2)];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes).substring(0, length);
  }

  private void endBatch() {
    ChangeBatch batch = builder.endCommit().build();
    batches.add(batch);
    builder =
        new ChangeBatchBuilder(batch.getRevision(), batch.getHistoryHash())
            .beginCommit(TransactionId.NONE);
  }
}
