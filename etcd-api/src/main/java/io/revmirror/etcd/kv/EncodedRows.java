package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeRequest.SortOrder;
import io.revmirror.etcd.api.RangeRequest.SortTarget;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.call.EtcdMessages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The selected rows of one range, encoded as the field {@code kvs} of its response.
 *
 * <p>In an order by value, each row's record ends with its value, which is the last field of a
 * {@link KeyValue} or follows one that has only the key.
 */
final class EncodedRows {
  private static final int MAX_PREFIX_BYTES = 6;

  private final RangeRequest request;
  private final ResponseMemory memory;
  private final ToLongFunction<StoredRow> leaseIds;
  private ByteBuf buffer;
  private byte[] scratch = {};
  private int rowCount;

  /** Unused in key order. Record {@code i} lies between offsets {@code i} and {@code i + 1}. */
  private int[] offsets = {0};

  /** The sorted field of each record, or the length of its value. */
  private long[] sortKeys = {};

  EncodedRows(RangeRequest request, ResponseMemory memory, ToLongFunction<StoredRow> leaseIds) {
    this.leaseIds = leaseIds;
    this.request = request;
    this.memory = memory;
    buffer = memory.allocateBuffer();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the records and their sort keys. */
  long getByteCount() {
    return buffer.writerIndex() + (long) rowCount * (Integer.BYTES + Long.BYTES);
  }

  void addRow(StoredRow row) {
    KeyValue fields =
        EtcdMessages.toKeyValue(row, leaseIds.applyAsLong(row), !request.getKeysOnly());
    if (fields.getLease() != Lease.NO_ID && request.getSortTarget() == SortTarget.VALUE) {
      writeRowWithValueLast(fields);
    } else {
      writeRow(fields);
    }
    if (hasTrailingValues()) {
      buffer.writeBytes(row.value());
    }
    if (request.getSortTarget() != SortTarget.KEY) {
      addRecord(getSortKey(row));
    }
    rowCount++;
  }

  /** Sorts the rows and keeps the first {@code limit}. Equal rows stay in their order. */
  void sortRows(long limit, boolean isFinal) {
    ByteBuf source = buffer;
    int[] sourceOffsets = offsets;
    long[] sourceKeys = sortKeys;
    int[] order =
        IndexSorter.sortIndexes(
            rowCount,
            request.getSortOrder() == SortOrder.DESCEND
                ? (first, second) -> compareRows(second, first)
                : this::compareRows);
    int keptCount = (int) Math.min(limit, rowCount);
    buffer = memory.allocateBuffer();
    offsets = new int[keptCount + 1];
    sortKeys = new long[keptCount];
    for (rowCount = 0; rowCount < keptCount; rowCount++) {
      int index = order[rowCount];
      int omittedBytes = isFinal && hasTrailingValues() ? (int) sourceKeys[index] : 0;
      int start = sourceOffsets[index];
      buffer.writeBytes(source, start, sourceOffsets[index + 1] - start - omittedBytes);
      addRecord(sourceKeys[index]);
    }
    memory.releasePreviousBuffer();
  }

  /** The result is valid until the {@link ResponseMemory} is closed. */
  ByteString getBytes() {
    return ByteString.copyFrom(
        Stream.of(buffer.nioBuffers()).map(UnsafeByteOperations::unsafeWrap).toList());
  }

  private void writeRow(KeyValue row) {
    if (scratch.length < MAX_PREFIX_BYTES + row.getSerializedSize()) {
      scratch = new byte[MAX_PREFIX_BYTES + row.getSerializedSize()];
    }
    CodedOutputStream output = CodedOutputStream.newInstance(scratch);
    try {
      output.writeMessage(RangeResponse.KVS_FIELD_NUMBER, row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.writeBytes(scratch, 0, output.getTotalBytesWritten());
  }

  /** The field number of the lease is above that of the value, but fields may have any order. */
  private void writeRowWithValueLast(KeyValue row) {
    ByteString fields =
        row.toBuilder()
            .clearValue()
            .build()
            .toByteString()
            .concat(KeyValue.newBuilder().setValue(row.getValue()).build().toByteString());
    byte[] record =
        new byte[CodedOutputStream.computeBytesSize(RangeResponse.KVS_FIELD_NUMBER, fields)];
    try {
      CodedOutputStream.newInstance(record).writeBytes(RangeResponse.KVS_FIELD_NUMBER, fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.writeBytes(record);
  }

  private void addRecord(long sortKey) {
    if (rowCount == sortKeys.length) {
      sortKeys = Arrays.copyOf(sortKeys, 2 * rowCount + 1);
      offsets = Arrays.copyOf(offsets, sortKeys.length + 1);
    }
    sortKeys[rowCount] = sortKey;
    offsets[rowCount + 1] = buffer.writerIndex();
  }

  private boolean hasTrailingValues() {
    return request.getKeysOnly() && request.getSortTarget() == SortTarget.VALUE;
  }

  private int compareRows(int left, int right) {
    return request.getSortTarget() == SortTarget.VALUE
        ? sliceValue(left).compareTo(sliceValue(right))
        : Long.compare(sortKeys[left], sortKeys[right]);
  }

  private ByteBuf sliceValue(int index) {
    int valueLength = (int) sortKeys[index];
    return buffer.slice(offsets[index + 1] - valueLength, valueLength);
  }

  private long getSortKey(StoredRow row) {
    return switch (request.getSortTarget()) {
      case KEY, UNRECOGNIZED -> 0;
      case VERSION -> row.version();
      case CREATE -> row.createRevision();
      case MOD -> row.modRevision();
      case VALUE -> row.value().length;
    };
  }
}
