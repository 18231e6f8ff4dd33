package io.revmirror.server.storage;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A committed log in which the entry at each index from 2 on produces the equal revision. */
final class TestHistory {
  static final int ENTRIES_PER_TERM = 10;

  private final List<ChangeBatch> batches = new ArrayList<>();
  private final int valueBytes;
  private long keyCount = Long.MAX_VALUE;

  TestHistory(int valueBytes) {
    this.valueBytes = valueBytes;
  }

  /** Makes the batches that do not exist yet overwrite {@code keyCount} keys in turn. */
  void limitKeyCount(long keyCount) {
    this.keyCount = keyCount;
  }

  static LogPosition getPosition(long index) {
    return new LogPosition(index, 1 + index / ENTRIES_PER_TERM);
  }

  ChangeBatch getBatch(long revision) {
    while (batches.size() < revision - 1) {
      batches.add(createBatch(batches.size() + 2, "committed/"));
    }
    return batches.get((int) revision - 2);
  }

  List<ChangeBatch> getBatches(long afterRevision, long throughRevision) {
    return LongStream.rangeClosed(afterRevision + 1, throughRevision)
        .mapToObj(this::getBatch)
        .toList();
  }

  long getHistoryHash(long revision) {
    return revision == 1 ? 0 : getBatch(revision).getHistoryHash();
  }

  LogEntry getEntry(long index) {
    return new LogEntry(
        index, getPosition(index).term(), EntryType.COMMAND, getBatch(index).getBytes());
  }

  /** Returns what a deposed leader proposed at {@code index}, the first index of the next term. */
  LogEntry createUncommittedEntry(long index) {
    return new LogEntry(
        index,
        getPosition(index - 1).term(),
        EntryType.COMMAND,
        createBatch(index, "uncommitted/").getBytes());
  }

  long computeDigest(long revision) {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      getBatches(1, revision).forEach(engine::apply);
      return engine.getWriterView().getDigest();
    }
  }

  private ChangeBatch createBatch(long revision, String keyPrefix) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom(revision).nextBytes(value);
    return new ChangeBatchBuilder(revision - 1, getHistoryHash(revision - 1))
        .beginCommit(TransactionId.NONE)
        .putRow(Keys.fromString(keyPrefix + revision % keyCount), value, revision, 1)
        .endCommit()
        .build();
  }
}
