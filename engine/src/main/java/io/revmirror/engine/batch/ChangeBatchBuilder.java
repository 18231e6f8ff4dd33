package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link ChangeBatch}. Each commit is {@link #beginCommit}, its changes, then {@link
 * #endCommit}.
 *
 * <p>Within a commit a key has at most one row change, and an index entry is removed before its row
 * is deleted and added after its row is put.
 */
public final class ChangeBatchBuilder {
  private static final int NO_OPEN_COMMIT = -1;

  private final ByteWriter writer;
  private final long baseRevision;

  /** The result, if this builder encodes the changes of one commit instead of a batch. */
  private final @Nullable EncodedChanges target;

  private long skippedCount;
  private int commitCount;
  private int commitOffset = NO_OPEN_COMMIT;
  private int changesOffset;

  public ChangeBatchBuilder(long baseRevision, long baseHistoryHash) {
    this(baseRevision, baseHistoryHash, new ByteWriter(1024));
  }

  /** Clears {@code writer} and encodes into it. The caller may reuse it after {@link #build}. */
  public ChangeBatchBuilder(long baseRevision, long baseHistoryHash, ByteWriter writer) {
    writer.truncateTo(0);
    this.writer = writer;
    this.baseRevision = baseRevision;
    this.target = null;
    writer.writeByte(ChangeBatch.FORMAT_VERSION).writeLong(baseHistoryHash);
    writer.writeLong(baseHistoryHash).writeLong(baseRevision).writeInt(0).writeInt(0);
  }

  ChangeBatchBuilder(EncodedChanges target, ByteWriter writer) {
    this.writer = writer;
    this.baseRevision = 0;
    this.target = target;
    this.commitOffset = 0;
  }

  /** Gives the first commit, which must follow this call, {@code revision}. */
  public ChangeBatchBuilder skipToRevision(long revision) {
    if (writer.getSize() != ChangeBatch.HEADER_BYTES || revision <= baseRevision) {
      throw new IllegalStateException(
          "cannot skip to revision " + revision + " in a batch at revision " + getRevision());
    }
    skippedCount = revision - baseRevision - 1;
    writer.getBuffer()[0] = ChangeBatch.FORMAT_VERSION_WITH_SKIP;
    writer.writeLong(skippedCount);
    return this;
  }

  /** Starts the commit with revision {@code getRevision() + 1}. */
  public ChangeBatchBuilder beginCommit(TransactionId transactionId) {
    requireOpenCommit(false);
    commitOffset = writer.getSize();
    transactionId.writeTo(writer.writeInt(0));
    changesOffset = writer.getSize();
    return this;
  }

  public ChangeBatchBuilder putRow(byte[] key, byte[] value, long createRevision, long version) {
    beginChange(ChangeType.PUT_ROW).writeBytes(key).writeBytes(value);
    if (target == null || !target.tryOmitRevision(createRevision, writer.getSize())) {
      writer.writeVarLong(createRevision);
    }
    writer.writeVarLong(version);
    return this;
  }

  public ChangeBatchBuilder addChanges(EncodedChanges changes) {
    requireOpenCommit(true);
    changes.writeTo(writer, getRevision() + 1);
    return this;
  }

  public ChangeBatchBuilder deleteRow(byte[] key) {
    beginChange(ChangeType.DELETE_ROW).writeBytes(key);
    return this;
  }

  public ChangeBatchBuilder deleteAbsentKey(byte[] key) {
    return RemovalEncoding.writeAbsentKey(this, key);
  }

  public ChangeBatchBuilder deleteAbsentRange(KeyRange range) {
    return RemovalEncoding.writeAbsentRange(this, range);
  }

  public ChangeBatchBuilder addEtcdDeletion(EtcdDeletion deletion) {
    return RemovalEncoding.writeEtcdDeletion(this, deletion);
  }

  public ChangeBatchBuilder addLeaseChange(LeaseChange change) {
    return RemovalEncoding.writeLeaseChange(this, change);
  }

  public ChangeBatchBuilder addIndexEntry(int indexId, byte[] indexKey, byte[] key) {
    return writeEntryChange(ChangeType.ADD_INDEX_ENTRY, indexId, indexKey, key);
  }

  public ChangeBatchBuilder removeIndexEntry(int indexId, byte[] indexKey, byte[] key) {
    return writeEntryChange(ChangeType.REMOVE_INDEX_ENTRY, indexId, indexKey, key);
  }

  public ChangeBatchBuilder putIndex(IndexDefinition definition) {
    definition.writeTo(beginChange(ChangeType.PUT_INDEX));
    return this;
  }

  public ChangeBatchBuilder putPrefixEntry(PrefixEntry entry) {
    return putIndex(PrefixCatalog.encodeCarrier(List.of(entry)));
  }

  public ChangeBatchBuilder dropIndex(int indexId) {
    beginChange(ChangeType.DROP_INDEX).writeVarInt(indexId);
    return this;
  }

  public ChangeBatchBuilder endCommit() {
    requireOpenCommit(true);
    writer.setInt(commitOffset, writer.getSize() - changesOffset);
    commitOffset = NO_OPEN_COMMIT;
    commitCount++;
    return this;
  }

  /** Returns the revision of the last ended commit, or the base revision. */
  public long getRevision() {
    return baseRevision + skippedCount + commitCount;
  }

  public int getCommitCount() {
    return commitCount;
  }

  public int getSizeBytes() {
    return writer.getSize();
  }

  public ChangeBatch build() {
    return build(new byte[0]);
  }

  /** Returns the batch. The builder must not be used afterward. */
  public ChangeBatch build(byte[] metadata) {
    requireOpenCommit(false);
    if (commitCount > 0) {
      writer.setInt(ChangeBatch.COMMIT_COUNT_OFFSET, commitCount);
      writer.setInt(ChangeBatch.COMMIT_BYTES_OFFSET, writer.getSize() - ChangeBatch.HEADER_BYTES);
      long historyHash = ChangeBatch.computeHistoryHash(writer.getBuffer(), writer.getSize());
      writer.setLong(ChangeBatch.HISTORY_HASH_OFFSET, historyHash);
    }
    return new ChangeBatch(writer.writeRaw(metadata).toByteArray());
  }

  /** Writes both lengths first, so that the entry's position is contiguous in the batch. */
  private ChangeBatchBuilder writeEntryChange(
      ChangeType type, int indexId, byte[] indexKey, byte[] key) {
    beginChange(type).writeVarInt(indexId).writeVarInt(indexKey.length).writeVarInt(key.length);
    writer.writeRaw(indexKey).writeRaw(key);
    return this;
  }

  private ByteWriter beginChange(ChangeType type) {
    requireOpenCommit(true);
    return writer.writeEnum(type);
  }

  private void requireOpenCommit(boolean expected) {
    if ((commitOffset != NO_OPEN_COMMIT) != expected) {
      throw new IllegalStateException(expected ? "no commit is open" : "a commit is still open");
    }
  }
}
