package io.revmirror.engine.reclaim;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An engine whose content is a function of its revision. One sweep over the keys puts all rows, and
 * the next deletes nine in ten. So each cycle grows and shrinks the tables and compacts the memory.
 */
final class CyclingEngine {
  private static final int COMMIT_KEYS = 80;
  private static final int SWEEP_COMMITS = 150;
  private static final int KEY_COUNT = COMMIT_KEYS * SWEEP_COMMITS;
  private static final int CHECKED_KEYS = 200;
  private static final long FIRST_REVISION = Engine.INITIAL_REVISION + 1;

  private final Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0);
  private final int historyRevisions;

  CyclingEngine(int historyRevisions, long maxRetainedBytes) {
    this.historyRevisions = historyRevisions;
    engine.setMaxRetainedBytes(maxRetainedBytes);
  }

  synchronized void publishNextCommit() {
    long revision = engine.getRevision() + 1;
    var builder = new ChangeBatchBuilder(revision - 1, engine.getWriterView().getHistoryHash());
    builder.beginCommit(TransactionId.NONE);
    int firstKey = (int) ((revision - FIRST_REVISION) % SWEEP_COMMITS) * COMMIT_KEYS;
    for (int keyNumber = firstKey; keyNumber < firstKey + COMMIT_KEYS; keyNumber++) {
      StoredRow row = getExpectedRow(keyNumber, revision);
      if (row == null) {
        builder.deleteRow(encodeKey(keyNumber));
      } else if (row.modRevision() == revision) {
        builder.putRow(row.key(), row.value(), row.createRevision(), row.version());
      }
    }
    if (historyRevisions > 0) {
      engine.retainRowHistoryFrom(revision - historyRevisions);
    }
    engine.apply(builder.endCommit().build());
    engine.publish();
    engine.reclaimMemory();
  }

  /** Returns "exact", "expired", or what is wrong with a random range of keys. */
  String checkNewView() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    try (EngineView view = engine.openView()) {
      long revision = random.nextLong(view.getOldestRowRevision(), view.getRevision() + 1);
      return checkRange(
          historyRevisions > 0 ? view.getRowsAt(revision) : view,
          random.nextInt(KEY_COUNT - CHECKED_KEYS));
    } catch (ViewExpiredException e) {
      return "expired";
    }
  }

  long getReservedBytes() {
    return engine.getMemoryUsage().reservedBytes();
  }

  private static String checkRange(RowReader rows, int firstKey) {
    List<StoredRow> expectedRows = new ArrayList<>();
    for (int keyNumber = firstKey; keyNumber < firstKey + CHECKED_KEYS; keyNumber++) {
      StoredRow expected = getExpectedRow(keyNumber, rows.getRevision());
      if (!Objects.equals(rows.getRow(encodeKey(keyNumber)), expected)) {
        return "wrong row";
      }
      if (expected != null) {
        expectedRows.add(expected);
      }
    }
    List<StoredRow> scannedRows = new ArrayList<>();
    rows.scanRows(
        new KeyRange(encodeKey(firstKey), encodeKey(firstKey + CHECKED_KEYS)),
        false,
        scannedRows::add);
    return scannedRows.equals(expectedRows) ? "exact" : "wrong scan";
  }

  private static StoredRow getExpectedRow(int keyNumber, long revision) {
    long age = revision - FIRST_REVISION - keyNumber / COMMIT_KEYS;
    long ageInCycle = age % (2 * SWEEP_COMMITS);
    if (age < 0 || (ageInCycle >= SWEEP_COMMITS && keyNumber % 10 != 0)) {
      return null;
    }
    long modRevision = revision - ageInCycle;
    byte[] value = new byte[(int) ((keyNumber + modRevision) % 1000)];
    Arrays.fill(value, (byte) keyNumber);
    return new StoredRow(encodeKey(keyNumber), value, modRevision, modRevision, 1);
  }

  private static byte[] encodeKey(int keyNumber) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(keyNumber).array();
  }
}
