package io.revmirror.client.internal.warmup;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.SyntheticJob;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.read.ProbeReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link StubCluster}, with one index. They never change: a commit takes a revision,
 * and its writes are dropped. Loop-confined.
 */
final class StubStore {
  static final String KEY_PREFIX = "warm-up/";
  static final String INDEX_NAME = "by_owner";
  static final int ROW_COUNT = 500;

  private static final int INDEX_ID = 1;

  private final Deque<ChangeBatch> retainedBatches = new ArrayDeque<>();
  private final long digest;
  private ChangeBatch lastBatch = createFirstBatch();
  private @Nullable ChangeBatchBuilder openBatch;
  private int lastIndexId = INDEX_ID;

  StubStore() {
    try (Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0)) {
      engine.apply(lastBatch);
      digest = engine.getWriterView().getDigest();
    }
    retainedBatches.add(lastBatch);
  }

  /** A few owners have many rows, and many have none. */
  static String sampleOwner() {
    return "owner-" + (int) Math.pow(ROW_COUNT, ThreadLocalRandom.current().nextDouble());
  }

  static String createValue(String owner) {
    String padding = "x".repeat(ThreadLocalRandom.current().nextInt(250));
    return "{\"owner\":\"" + owner + "\",\"note\":\"" + padding + "\"}";
  }

  /** Returns the revision of the last commit, which may be in the open batch. */
  long getPendingRevision() {
    return openBatch == null ? lastBatch.getRevision() : openBatch.getRevision();
  }

  ProbeReply getState() {
    return new ProbeReply(lastBatch.getRevision(), lastBatch.getHistoryHash(), digest);
  }

  /** Adds a commit to the open batch, and returns its revision. */
  long addCommit(TransactionId transactionId) {
    if (openBatch == null) {
      openBatch = new ChangeBatchBuilder(lastBatch.getRevision(), lastBatch.getHistoryHash());
    }
    return openBatch.beginCommit(transactionId).endCommit().getRevision();
  }

  /** Adds a whole {@link SyntheticJob}, so that no probe sees its rows in the digest. */
  void addBulkJob() {
    closeOpenBatch();
    retainedBatches.addAll(
        SyntheticJob.createBatches(
            lastBatch.getRevision(), lastBatch.getHistoryHash(), ++lastIndexId));
    lastBatch = retainedBatches.getLast();
  }

  /** Closes the open batch, and returns the retained batches after {@code revision}. */
  List<ChangeBatch> getBatchesAfter(long revision) {
    closeOpenBatch();
    List<ChangeBatch> batches = new ArrayList<>();
    for (ChangeBatch batch : retainedBatches) {
      if (batch.getRevision() > revision) {
        batches.add(batch);
      }
    }
    return batches;
  }

  void discardBatchesThrough(long revision) {
    retainedBatches.removeIf(batch -> batch.getRevision() <= revision);
  }

  private void closeOpenBatch() {
    if (openBatch != null) {
      lastBatch = openBatch.build();
      openBatch = null;
      retainedBatches.add(lastBatch);
    }
  }

  private static ChangeBatch createFirstBatch() {
    IndexSpec spec = IndexSpec.of(INDEX_NAME, KEY_PREFIX, IndexField.ofJson("/owner"));
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(Engine.INITIAL_REVISION, 0)
            .beginCommit(TransactionId.NONE)
            .putIndex(IndexDefinition.ofReady(INDEX_ID, spec))
            .endCommit()
            .beginCommit(TransactionId.NONE);
    for (int index = 0; index < ROW_COUNT; index++) {
      byte[] key = Keys.fromString(KEY_PREFIX + "device-" + index);
      String owner = sampleOwner();
      builder
          .putRow(key, Keys.fromString(createValue(owner)), builder.getRevision() + 1, 1)
          .addIndexEntry(INDEX_ID, new IndexKeyBuilder().appendString(owner).build(), key);
    }
    return builder.endCommit().build();
  }
}
