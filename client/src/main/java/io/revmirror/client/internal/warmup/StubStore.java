package io.revmirror.client.internal.warmup;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.read.ProbeReply;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link StubCluster}, with one index. It validates nothing, and makes a batch of
 * each commit. Loop-confined.
 */
final class StubStore implements AutoCloseable {
  static final String KEY_PREFIX = "warm-up/";
  static final String INDEX_NAME = "by_owner";

  private static final int INDEX_ID = 1;
  private static final String VALUE_PREFIX = "{\"owner\":\"";
  private static final int OWNER_LENGTH = "owner-1000".length();

  private final Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0);
  private final Deque<ChangeBatch> retainedBatches = new ArrayDeque<>();

  StubStore() {
    IndexSpec spec = IndexSpec.of(INDEX_NAME, KEY_PREFIX, IndexField.ofJson("/owner"));
    applyCommit(
        createBuilder()
            .beginCommit(TransactionId.NONE)
            .putIndex(IndexDefinition.ofReady(INDEX_ID, spec)));
  }

  /** A few owners have many rows, and many have none. */
  static String sampleOwner() {
    return "owner-" + (999 + (int) Math.pow(5_000, ThreadLocalRandom.current().nextDouble()));
  }

  static String createValue(String owner) {
    String padding = "x".repeat(ThreadLocalRandom.current().nextInt(250));
    return VALUE_PREFIX + owner + "\",\"note\":\"" + padding + "\"}";
  }

  long getRevision() {
    return engine.getRevision();
  }

  ProbeReply getState() {
    EngineView view = engine.getWriterView();
    return new ProbeReply(view.getRevision(), view.getHistoryHash(), view.getDigest());
  }

  /** Applies the puts and deletes of {@code request}, and returns its revision. */
  long commitWrites(CommitRequest request) {
    ChangeBatchBuilder builder = createBuilder().beginCommit(request.transactionId());
    for (Write write : request.writes()) {
      if (write instanceof Write.Put put) {
        addChanges(builder, put.key(), put.value());
      } else if (write instanceof Write.Delete delete) {
        addChanges(builder, delete.key(), null);
      }
    }
    applyCommit(builder);
    return getRevision();
  }

  List<ChangeBatch> getBatchesAfter(long revision) {
    return retainedBatches.stream().filter(batch -> batch.getRevision() > revision).toList();
  }

  void discardBatchesThrough(long revision) {
    retainedBatches.removeIf(batch -> batch.getRevision() <= revision);
  }

  @Override
  public void close() {
    engine.close();
  }

  private ChangeBatchBuilder createBuilder() {
    return new ChangeBatchBuilder(getRevision(), engine.getWriterView().getHistoryHash());
  }

  /** A null {@code value} deletes the row. */
  private void addChanges(ChangeBatchBuilder builder, byte[] key, byte @Nullable [] value) {
    StoredRow oldRow = engine.getWriterView().getRow(key);
    byte[] oldEntry = oldRow == null ? null : deriveIndexKey(oldRow.value());
    byte[] newEntry = value == null ? null : deriveIndexKey(value);
    boolean isMoved = !Arrays.equals(oldEntry, newEntry);
    if (oldEntry != null && isMoved) {
      builder.removeIndexEntry(INDEX_ID, oldEntry, key);
    }
    if (value == null && oldRow != null) {
      builder.deleteRow(key);
    } else if (value != null && oldRow != null) {
      builder.putRow(key, value, oldRow.createRevision(), oldRow.version() + 1);
    } else if (value != null) {
      builder.putRow(key, value, getRevision() + 1, 1);
    }
    if (newEntry != null && isMoved) {
      builder.addIndexEntry(INDEX_ID, newEntry, key);
    }
  }

  private static byte[] deriveIndexKey(byte[] value) {
    return new IndexKeyBuilder().appendUtf8(value, VALUE_PREFIX.length(), OWNER_LENGTH).build();
  }

  private void applyCommit(ChangeBatchBuilder builder) {
    ChangeBatch batch = builder.endCommit().build();
    engine.apply(batch);
    engine.publish();
    retainedBatches.add(batch);
  }
}
