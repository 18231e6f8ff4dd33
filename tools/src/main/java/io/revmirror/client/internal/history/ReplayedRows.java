package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.internal.feed.FeedFilter;
import io.revmirror.client.internal.feed.RawChange;
import io.revmirror.client.internal.feed.RawCommit;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.store.OffHeapEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The rows that some later commits of a backup replace, as of the commit being replayed. Only the
 * keys that those commits change are held, off the heap, so the memory follows the consumer's lag
 * and not the size of the store. For one thread at a time.
 */
final class ReplayedRows implements AutoCloseable {
  /** 16 MiB. With a million changed keys, under 1% of the other rows are held needlessly. */
  private static final int FILTER_BIT_COUNT = 1 << 27;

  private static final int MAX_BUFFERED_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** {@code row} is null after a deletion. */
  private record BufferedRow(byte[] key, @Nullable StoredRow row) {}

  /** A bit for the hash of each changed key. */
  private final AtomicLongArray changedKeys = new AtomicLongArray(FILTER_BIT_COUNT / Long.SIZE);

  /** Each value ends with the revisions of its row, because a put sets the mod revision. */
  private final Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0);

  /** The last few bytes of each encoded value that exceeds {@link Limits#MAX_VALUE_BYTES}. */
  private final Map<ByteBuffer, byte[]> excessBytesByKey = new HashMap<>();

  /** The changes that the engine does not have yet. */
  private final Map<ByteBuffer, BufferedRow> bufferedRows = new LinkedHashMap<>();

  private int bufferedBytes;

  /**
   * Loads the rows at {@code baseRevision} that {@code filter} selects up to {@code lastRevision}.
   */
  static ReplayedRows load(
      ArchiveReader reader, FeedFilter filter, long baseRevision, long lastRevision)
      throws IOException {
    ChangeSelection laterCommits =
        ChangeSelection.ALL.withFirstRevision(baseRevision + 1).withLastRevision(lastRevision);
    return reader.readSnapshotFor(
        baseRevision,
        snapshot -> {
          ReplayedRows rows = new ReplayedRows();
          try {
            rows.markChangedKeys(reader, laterCommits, filter);
            var _ = reader.forEachRow(snapshot, rows::addSnapshotRow);
            reader.forEachBatch(
                snapshot.revision(),
                baseRevision,
                batch -> rows.applyCommits(batch, snapshot.revision(), baseRevision));
            return rows;
          } catch (IOException | RuntimeException e) {
            rows.close();
            throw e;
          }
        });
  }

  /** Sets the previous row of each change, and applies {@code commit}. */
  void replayCommit(RawCommit commit) {
    for (RawChange change : commit.changes()) {
      change.setPreviousRow(findRow(change.getKey()));
    }
    commit.changes().forEach(change -> setRow(change.getKey(), change.getRow()));
  }

  @Override
  public void close() {
    engine.close();
  }

  private void markChangedKeys(ArchiveReader reader, ChangeSelection commits, FeedFilter filter)
      throws IOException {
    var _ =
        reader.scanChanges(
            commits,
            () -> changedKeys,
            (bits, cursor) -> {
              if (filter.matchesChange(cursor)) {
                int bitIndex =
                    hashKey(cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength());
                bits.accumulateAndGet(
                    bitIndex / Long.SIZE, 1L << bitIndex, (left, right) -> left | right);
              }
            });
  }

  private boolean isMarked(byte[] buffer, int keyOffset, int keyLength) {
    int bitIndex = hashKey(buffer, keyOffset, keyLength);
    return (changedKeys.get(bitIndex / Long.SIZE) & (1L << bitIndex)) != 0;
  }

  private static int hashKey(byte[] buffer, int keyOffset, int keyLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, keyOffset, keyLength);
    return (int) checksum.getValue() & (FILTER_BIT_COUNT - 1);
  }

  private void addSnapshotRow(RowSlice row) {
    if (isMarked(row.buffer(), row.keyOffset(), row.keyLength())) {
      byte[] key =
          Arrays.copyOfRange(row.buffer(), row.keyOffset(), row.keyOffset() + row.keyLength());
      byte[] value =
          Arrays.copyOfRange(
              row.buffer(), row.valueOffset(), row.valueOffset() + row.valueLength());
      setRow(
          key, new StoredRow(key, value, row.createRevision(), row.modRevision(), row.version()));
    }
  }

  private void applyCommits(ChangeBatch batch, long afterRevision, long lastRevision) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit() && cursor.getRevision() <= lastRevision) {
      while (cursor.getRevision() > afterRevision && cursor.nextChange()) {
        if (cursor.isRowChange()
            && isMarked(cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength())) {
          setRow(
              cursor.copyKey(), cursor.getType() == ChangeType.PUT_ROW ? cursor.copyRow() : null);
        }
      }
    }
  }

  private @Nullable StoredRow findRow(byte[] key) {
    BufferedRow buffered = bufferedRows.get(ByteBuffer.wrap(key));
    if (buffered != null) {
      return buffered.row();
    }
    StoredRow stored = engine.getWriterView().getRow(key);
    if (stored == null) {
      return null;
    }
    byte[] excessBytes = excessBytesByKey.get(ByteBuffer.wrap(key));
    ByteReader reader =
        new ByteReader(
            excessBytes == null
                ? stored.value()
                : new ByteWriter().writeRaw(stored.value()).writeRaw(excessBytes).toByteArray());
    return new StoredRow(
        key, reader.readBytes(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  private void setRow(byte[] key, @Nullable StoredRow row) {
    bufferedRows.put(ByteBuffer.wrap(key), new BufferedRow(key, row));
    bufferedBytes += ENTRY_OVERHEAD_BYTES + key.length + (row == null ? 0 : row.value().length);
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      flushRows();
    }
  }

  private void flushRows() {
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(engine.getRevision(), engine.getWriterView().getHistoryHash())
            .beginCommit(TransactionId.NONE);
    for (BufferedRow buffered : bufferedRows.values()) {
      excessBytesByKey.remove(ByteBuffer.wrap(buffered.key()));
      if (buffered.row() == null) {
        builder.deleteRow(buffered.key());
      } else {
        builder.putRow(
            buffered.key(), removeExcessBytes(buffered.key(), encodeValue(buffered.row())), 1, 1);
      }
    }
    engine.apply(builder.endCommit().build());
    engine.publish();
    bufferedRows.clear();
    bufferedBytes = 0;
  }

  private byte[] removeExcessBytes(byte[] key, byte[] encoded) {
    if (encoded.length <= Limits.MAX_VALUE_BYTES) {
      return encoded;
    }
    excessBytesByKey.put(
        ByteBuffer.wrap(key), Arrays.copyOfRange(encoded, Limits.MAX_VALUE_BYTES, encoded.length));
    return Arrays.copyOf(encoded, Limits.MAX_VALUE_BYTES);
  }

  private static byte[] encodeValue(StoredRow row) {
    return new ByteWriter()
        .writeBytes(row.value())
        .writeVarLong(row.createRevision())
        .writeVarLong(row.modRevision())
        .writeVarLong(row.version())
        .toByteArray();
  }
}
