package io.revmirror.etcd.kv;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeRequest.SortOrder;
import io.revmirror.etcd.api.RangeRequest.SortTarget;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.call.EtcdMessages;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Executes one range request. In key order it stops after the limit; in any other order it scans
 * the whole range but keeps only the first rows. Rows that sort equally stay in key order.
 */
final class RangeReader {
  private static final byte[] NO_VALUE = {};
  private static final Comparator<StoredRow> KEY_ORDER =
      Comparator.comparing(StoredRow::key, Keys.ORDER);

  private final RangeRequest request;
  private final ResponseBudget budget;
  private final long limit;
  private final boolean isKeyOrder;
  private final Comparator<StoredRow> order;

  /** The head is the row that sorts last. */
  private final Queue<StoredRow> selectedRows;

  private long scannedRowCount;
  private boolean hasMore;

  RangeReader(RangeRequest request, ResponseBudget budget) {
    this.request = request;
    this.budget = budget;
    limit = request.getLimit() > 0 ? request.getLimit() : Long.MAX_VALUE;
    isKeyOrder = request.getSortTarget() == SortTarget.KEY;
    Comparator<StoredRow> ascending = getAscendingOrder(request.getSortTarget());
    order = (isDescending() ? ascending.reversed() : ascending).thenComparing(KEY_ORDER);
    selectedRows =
        isKeyOrder
            ? Collections.asLifoQueue(new ArrayDeque<>())
            : new PriorityQueue<>(order.reversed());
  }

  /** Pass {@code pageCounts} only for committed rows: a pending revision may get other content. */
  RangeResponse.Builder readRange(RowReader rows, @Nullable PageCounts pageCounts) {
    KeyRange range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    if (!request.getCountOnly()) {
      rows.scanRows(range, isKeyOrder && isDescending(), this::visitRow);
    }
    boolean hasScannedAll = !request.getCountOnly() && !(hasMore && isKeyOrder);
    RangeResponse.Builder response =
        RangeResponse.newBuilder()
            .setCount(hasScannedAll ? scannedRowCount : countRows(rows, range, pageCounts))
            .setMore(hasMore);
    selectedRows.stream()
        .sorted(order)
        .forEach(row -> response.addKvs(EtcdMessages.toKeyValue(projectRow(row))));
    return response;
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
          range.getRemainingRange(selectedRows.element().key(), isDescending()),
          rowCount - limit);
    }
    return rowCount;
  }

  private boolean visitRow(StoredRow scannedRow) {
    scannedRowCount++;
    StoredRow row =
        request.getSortTarget() == SortTarget.VALUE ? scannedRow : projectRow(scannedRow);
    budget.chargeRow(row);
    if (!isWithinBounds(row.modRevision(), request.getMinModRevision(), request.getMaxModRevision())
        || !isWithinBounds(
            row.createRevision(), request.getMinCreateRevision(), request.getMaxCreateRevision())) {
      budget.discardRow(row);
      return true;
    }
    selectedRows.add(row);
    if (selectedRows.size() > limit) {
      hasMore = true;
      budget.discardRow(selectedRows.remove());
    }
    return !(hasMore && isKeyOrder);
  }

  private StoredRow projectRow(StoredRow row) {
    return request.getKeysOnly()
        ? new StoredRow(row.key(), NO_VALUE, row.createRevision(), row.modRevision(), row.version())
        : row;
  }

  private boolean isDescending() {
    return request.getSortOrder() == SortOrder.DESCEND;
  }

  /** A {@code maxRevision} of 0 is no bound. */
  private static boolean isWithinBounds(long revision, long minRevision, long maxRevision) {
    return revision >= minRevision && (maxRevision == 0 || revision <= maxRevision);
  }

  private static Comparator<StoredRow> getAscendingOrder(SortTarget target) {
    return switch (target) {
      case KEY, UNRECOGNIZED -> KEY_ORDER;
      case VERSION -> Comparator.comparingLong(StoredRow::version);
      case CREATE -> Comparator.comparingLong(StoredRow::createRevision);
      case MOD -> Comparator.comparingLong(StoredRow::modRevision);
      case VALUE -> Comparator.comparing(StoredRow::value, Keys.ORDER);
    };
  }
}
