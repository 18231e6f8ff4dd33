package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeRequest.SortOrder;
import io.revmirror.etcd.api.RangeRequest.SortTarget;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Executes one range request. In key order it stops after the limit; in any other order it scans
 * the whole range but keeps only the first rows. Rows that sort equally stay in key order.
 */
final class RangeReader {
  /** At least the encoded size of a row's revisions, version, lease and field tags. */
  static final int ROW_OVERHEAD_BYTES = 48;

  private static final int MIN_SORT_INTERVAL_BYTES = 1 << 20;

  private final RangeRequest request;
  private final ResponseMemory memory;
  private final boolean chargesScannedRows;
  private final long limit;
  private final boolean isKeyOrder;
  private final EncodedRows selectedRows;
  private final List<SkippedRange> skippedRanges;

  private byte[] lastSelectedKey = {};
  private long nextSortBytes = MIN_SORT_INTERVAL_BYTES;
  private long scannedRowCount;
  private boolean hasMore;

  /** With {@code chargesScannedRows}, the limit of {@code memory} also bounds the scan. */
  RangeReader(
      RangeRequest request,
      ResponseMemory memory,
      boolean chargesScannedRows,
      ToLongFunction<StoredRow> leaseIds,
      List<SkippedRange> skippedRanges) {
    this.skippedRanges = skippedRanges;
    this.request = request;
    this.memory = memory;
    this.chargesScannedRows = chargesScannedRows;
    limit = request.getLimit() > 0 ? request.getLimit() : Long.MAX_VALUE;
    isKeyOrder = request.getSortTarget() == SortTarget.KEY;
    selectedRows = new EncodedRows(request, memory, leaseIds);
  }

  /**
   * Returns an encoded {@link RangeResponse} without a header. Pass {@code pageCounts} only for
   * committed rows: a pending revision may get other content.
   */
  ByteString readRange(RowReader rows, @Nullable PageCounts pageCounts) {
    KeyRange range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    Consumer<StoredRow> rowCheck =
        RevisionOrder.createRowCheck(request, rows.getRevision(), skippedRanges);
    if (!request.getCountOnly()) {
      rows.scanRows(
          range,
          isKeyOrder && isDescending(),
          row -> {
            rowCheck.accept(row);
            return visitRow(row);
          });
    }
    if (!isKeyOrder) {
      selectedRows.sortRows(limit, true);
    }
    if (!chargesScannedRows) {
      memory.chargeBytes(selectedRows.getByteCount());
    }
    boolean hasScannedAll = !request.getCountOnly() && !(hasMore && isKeyOrder);
    return RangeResponse.newBuilder()
        .setCount(hasScannedAll ? scannedRowCount : countRows(rows, range, pageCounts))
        .setMore(hasMore)
        .build()
        .toByteString()
        .concat(selectedRows.getBytes());
  }

  private long countRows(RowReader rows, KeyRange range, @Nullable PageCounts pageCounts) {
    if (pageCounts == null) {
      return rows.countRows(range);
    }
    long rowCount = pageCounts.countRows(rows, range);
    boolean isUnfilteredPage = hasMore && scannedRowCount == limit + 1;
    if (isUnfilteredPage) {
      pageCounts.recordCount(
          rows.getRevision(),
          range.getRemainingRange(lastSelectedKey, isDescending()),
          rowCount - limit);
    }
    return rowCount;
  }

  private boolean visitRow(StoredRow row) {
    scannedRowCount++;
    if (chargesScannedRows) {
      boolean hasValue = !request.getKeysOnly() || request.getSortTarget() == SortTarget.VALUE;
      memory.chargeBytes(
          ROW_OVERHEAD_BYTES + row.key().length + (hasValue ? row.value().length : 0));
    }
    if (!isWithinBounds(row.modRevision(), request.getMinModRevision(), request.getMaxModRevision())
        || !isWithinBounds(
            row.createRevision(), request.getMinCreateRevision(), request.getMaxCreateRevision())) {
      return true;
    }
    hasMore |= selectedRows.getRowCount() >= limit;
    if (hasMore && isKeyOrder) {
      return false;
    }
    selectedRows.addRow(row);
    lastSelectedKey = row.key();
    if (hasMore && selectedRows.getByteCount() >= nextSortBytes) {
      selectedRows.sortRows(limit, false);
      nextSortBytes = 2 * selectedRows.getByteCount() + MIN_SORT_INTERVAL_BYTES;
    }
    if (!chargesScannedRows && selectedRows.getRowCount() <= limit) {
      memory.requireRoom(selectedRows.getByteCount());
    }
    return true;
  }

  private boolean isDescending() {
    return request.getSortOrder() == SortOrder.DESCEND;
  }

  /** A {@code maxRevision} of 0 is no bound. */
  private static boolean isWithinBounds(long revision, long minRevision, long maxRevision) {
    return revision >= minRevision && (maxRevision == 0 || revision <= maxRevision);
  }
}
