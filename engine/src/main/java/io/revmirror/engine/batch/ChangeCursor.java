package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a {@link ChangeBatch} without copying. Offsets refer to {@link #getBuffer()}.
 *
 * <pre>
 * while (cursor.nextCommit()) {
 *   while (cursor.nextChange()) { ... }
 * }
 * </pre>
 */
public final class ChangeCursor {
  private static final ChangeType[] TYPES = ChangeType.values();

  private final ChangeBatch batch;
  private final byte[] buffer;
  private final ByteReader reader;

  private final boolean isScoped;
  private long revision;
  private int commitIndex = -1;
  private long commitEnd;
  private long sessionId;
  private long sequence;

  private ChangeType type = ChangeType.PUT_ROW;
  private int indexId;
  private int indexKeyLength;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private long createRevision;
  private long version;
  private @Nullable IndexDefinition indexDefinition;
  private @Nullable List<Optional<CommitOrigin>> origins;

  ChangeCursor(ChangeBatch batch, int start, int end) {
    this.batch = batch;
    this.buffer = batch.getBytes();
    this.reader = new ByteReader(buffer, start, end - start);
    this.isScoped = batch.isScoped();
    this.revision = batch.getFirstRevision() - 1;
    this.commitEnd = start;
  }

  /** Moves to the next commit, skipping the unread changes of the current one. */
  public boolean nextCommit() {
    reader.skipBytes((int) (commitEnd - reader.getPosition()));
    if (!reader.hasRemaining()) {
      return false;
    }
    long omittedCount = isScoped ? reader.readVarLong() : 0;
    int changeBytes = reader.readInt();
    sessionId = reader.readLong();
    sequence = reader.readVarLong();
    commitEnd = (long) reader.getPosition() + changeBytes;
    revision += omittedCount + 1;
    commitIndex++;
    return true;
  }

  /** Moves to the next change of the current commit. */
  public boolean nextChange() {
    if (reader.getPosition() >= commitEnd) {
      return false;
    }
    type = reader.readEnum(TYPES);
    switch (type) {
      case PUT_ROW -> readRow();
      case DELETE_ROW, DELETE_ABSENT_KEY -> readPosition(Keys.ROW_SPACE, 0);
      case ADD_INDEX_ENTRY -> readPosition(reader.readVarInt(), reader.readVarInt());
      case REMOVE_INDEX_ENTRY -> readRemoval();
      case DELETE_ABSENT_RANGE, ETCD_DELETION -> readRangeChange();
      case PUT_INDEX, PUT_PREFIX_ENTRY -> readDefinition();
      case DROP_INDEX -> indexId = reader.readVarInt();
      case LEASE_CHANGE -> throw new MalformedDataException(type + " has no encoding of its own");
    }
    if (reader.getPosition() > commitEnd) {
      throw new MalformedDataException(type + " extends past the commit of revision " + revision);
    }
    return true;
  }

  private void readDefinition() {
    indexDefinition = IndexDefinition.readFrom(reader);
    indexId = indexDefinition.id();
    type =
        PrefixCatalog.isCarrier(indexDefinition)
            ? ChangeType.PUT_PREFIX_ENTRY
            : ChangeType.PUT_INDEX;
  }

  private void readRow() {
    readPosition(Keys.ROW_SPACE, 0);
    readValue();
    createRevision = reader.readVarLong();
    version = reader.readVarLong();
  }

  /** Reads a change that has an empty position, and its fields in the value. */
  private void readRangeChange() {
    indexId = Keys.ROW_SPACE;
    indexKeyLength = 0;
    keyLength = 0;
    readValue();
  }

  private void readValue() {
    valueLength = reader.readVarInt();
    valueOffset = reader.skipBytes(valueLength);
  }

  private void readRemoval() {
    readPosition(reader.readVarInt(), reader.readVarInt());
    if (indexId == Keys.ROW_SPACE) {
      ByteReader indexKey = new ByteReader(buffer, getPositionOffset(), indexKeyLength);
      type = RemovalEncoding.readType(indexKey, keyLength);
      valueOffset = type == ChangeType.ETCD_DELETION ? indexKey.getPosition() : getPositionOffset();
      valueLength = keyOffset - valueOffset;
      if (type == ChangeType.ETCD_DELETION
          && RemovalEncoding.isLeaseChange(buffer, getPositionOffset(), indexKeyLength)) {
        type = ChangeType.LEASE_CHANGE;
      }
      indexKeyLength = 0;
    }
  }

  private ByteReader openValue() {
    return new ByteReader(buffer, valueOffset, valueLength);
  }

  private void readPosition(int space, int prefixLength) {
    indexId = space;
    indexKeyLength = prefixLength;
    keyLength = reader.readVarInt();
    reader.skipBytes(prefixLength);
    keyOffset = reader.skipBytes(keyLength);
  }

  /** Returns the revision of the current commit. */
  public long getRevision() {
    return revision;
  }

  public TransactionId getTransactionId() {
    return new TransactionId(sessionId, sequence);
  }

  /** Returns the origin of the current commit, or empty if its leader recorded none. */
  public Optional<CommitOrigin> getOrigin() {
    if (origins == null) {
      origins = OriginSection.readOrigins(batch);
    }
    if (commitIndex >= origins.size()) {
      throw new MalformedDataException(batch + " has more commits than its commitCount");
    }
    return origins.get(commitIndex);
  }

  /** Returns the offset at which the next change starts, or the commit ends. */
  int getOffset() {
    return reader.getPosition();
  }

  int getCommitEnd() {
    return Math.toIntExact(commitEnd);
  }

  public boolean isRowChange() {
    return type == ChangeType.PUT_ROW || type == ChangeType.DELETE_ROW;
  }

  /** Returns whether the change records a delete that found no row. */
  public boolean isAbsentDeletion() {
    return type == ChangeType.DELETE_ABSENT_KEY || type == ChangeType.DELETE_ABSENT_RANGE;
  }

  /** Returns the keys of a row change or an absent deletion. */
  public KeyRange copyKeyRange() {
    return type == ChangeType.DELETE_ABSENT_RANGE
        ? KeyRange.readFrom(openValue())
        : KeyRange.ofKey(copyKey());
  }

  /** Returns the deletion of an ETCD_DELETION change. */
  public EtcdDeletion copyEtcdDeletion() {
    return EtcdDeletion.readFrom(openValue());
  }

  /** Returns the content of a LEASE_CHANGE. */
  public LeaseChange copyLeaseChange() {
    return RemovalEncoding.readLeaseChange(openValue());
  }

  /** Reads the remaining changes of the current commit, and counts the rows that they delete. */
  public int countDeletedRows() {
    int deletedCount = 0;
    while (nextChange()) {
      deletedCount += type == ChangeType.DELETE_ROW ? 1 : 0;
    }
    return deletedCount;
  }

  public boolean hasKeyPrefix(byte[] prefix) {
    return keyLength >= prefix.length
        && Arrays.equals(buffer, keyOffset, keyOffset + prefix.length, prefix, 0, prefix.length);
  }

  /** Returns the value that a row change writes, or null if it deletes the row. */
  public byte @Nullable [] copyValue() {
    return type == ChangeType.PUT_ROW
        ? Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength)
        : null;
  }

  public ChangeType getType() {
    return type;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the id of the changed index, or {@link Keys#ROW_SPACE} for a row change. */
  public int getIndexId() {
    return indexId;
  }

  /** Returns the offset of the index key, which the row key follows directly. */
  public int getPositionOffset() {
    return keyOffset - indexKeyLength;
  }

  public int getPositionLength() {
    return indexKeyLength + keyLength;
  }

  /** Returns the length of the index key, which is 0 for a row change. */
  public int getIndexKeyLength() {
    return indexKeyLength;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  public long getCreateRevision() {
    return createRevision;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the definition of a PUT_INDEX change. */
  public IndexDefinition getIndexDefinition() {
    return Objects.requireNonNull(indexDefinition, "the current change is not PUT_INDEX");
  }

  /** Returns the entry of a PUT_PREFIX_ENTRY change. */
  public PrefixEntry getPrefixEntry() {
    return PrefixCatalog.decodeCarrier(getIndexDefinition()).getFirst();
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength);
  }

  /** Returns the row written by a PUT_ROW change. */
  public StoredRow copyRow() {
    byte[] value = Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength);
    return new StoredRow(copyKey(), value, createRevision, revision, version);
  }
}
