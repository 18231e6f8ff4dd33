package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexEntryChange;
import org.jspecify.annotations.Nullable;

/**
 * The cost model of all requests, and the cost of one. The unit is a nominal nanosecond of one
 * thread. Costs are counted instead of timed, so that no client pays for a pause of the process.
 */
public final class CostMeter {
  /** The most that an operation may cost on an event loop. A costlier one is <em>expensive</em>. */
  public static final long MAX_INLINE_NANOS = 400_000;

  /** The fixed cost of an operation. */
  public static final long OPERATION_NANOS = 1000;

  private static final int ROW_READ_NANOS = 300;
  private static final int BYTE_READ_NANOS = 1;
  private static final int BYTE_PARSE_NANOS = 2;
  private static final int BYTE_EXTRACTION_NANOS = 2;
  private static final int BYTE_TREE_NANOS = 25;
  private static final int PRODUCT_TUPLE_NANOS = 100;
  private static final int TREE_SEARCH_NANOS = 1500;
  private static final int CHANGE_VISIT_NANOS = 20;
  private static final int READ_RANGE_NANOS = 400;

  // What every node and mirror spends on a row or index change.
  private static final int CHANGE_NANOS = 1500;
  private static final int BYTE_CHANGE_NANOS = 12;
  private static final int CATALOG_CHANGE_NANOS = 50_000;

  private long limitNanos;
  private long costNanos;

  public CostMeter(long limitNanos) {
    this.limitNanos = limitNanos;
  }

  /** Returns the cost that is evident from {@code request} alone. */
  public static long estimateCostNanos(CommitRequest request) {
    long costNanos = estimateValidationNanos(request);
    for (Write write : request.writes()) {
      long putBytes = write instanceof Write.Put put ? put.key().length + put.value().length : 0;
      costNanos += CHANGE_NANOS + BYTE_CHANGE_NANOS * putBytes;
    }
    return costNanos;
  }

  /** Returns the cost of {@code request} if nothing of it is replicated. */
  public static long estimateValidationNanos(CommitRequest request) {
    return RequestSizes.estimateBytes(request)
        + (long) READ_RANGE_NANOS * request.readRanges().size()
        + (long) ROW_READ_NANOS * request.guards().size();
  }

  /** Returns the cost of replicating and applying {@code changes}. */
  static long computeApplyNanos(ChangeSet changes) {
    CostMeter meter = new CostMeter(Long.MAX_VALUE);
    for (RowChange change : changes.rowChanges()) {
      StoredRow row = change.row();
      meter.chargeChange(change.key().length + (row == null ? 0 : row.value().length));
    }
    for (IndexEntryChange change : changes.entryChanges()) {
      meter.chargeChange(change.indexKey().length + change.key().length);
    }
    return meter.costNanos + (changes.catalogChange().isEmpty() ? 0 : CATALOG_CHANGE_NANOS);
  }

  /** Starts metering another operation. */
  public void restart(long newLimitNanos) {
    limitNanos = newLimitNanos;
    costNanos = 0;
  }

  public long getCostNanos() {
    return costNanos;
  }

  long getRemainingNanos() {
    return limitNanos - costNanos;
  }

  void chargeSchemaCheck(long nanos) {
    charge(nanos);
  }

  /** Declares that the work ahead is too much for an event loop. */
  public void markExpensive() {
    charge(MAX_INLINE_NANOS + 1);
  }

  void chargeValidation(CommitRequest request) {
    charge(estimateValidationNanos(request));
  }

  void chargeRowRead(@Nullable StoredRow row) {
    long byteCount = row == null ? 0 : row.key().length + row.value().length;
    charge(ROW_READ_NANOS + BYTE_READ_NANOS * byteCount);
  }

  void chargeCopy(int byteCount) {
    charge((long) BYTE_READ_NANOS * byteCount);
  }

  void chargeTreeSearch() {
    charge(TREE_SEARCH_NANOS);
  }

  /** Charges for comparing {@code changeCount} recent or pending changes. */
  void chargeChangeVisits(long changeCount) {
    charge(CHANGE_VISIT_NANOS * changeCount);
  }

  /** Charges for parsing JSON, and extracting the fields of {@code indexCount} indexes from it. */
  void chargeParsing(long valueBytes, int indexCount) {
    if (indexCount > 0) {
      charge(valueBytes * (BYTE_PARSE_NANOS + (long) BYTE_EXTRACTION_NANOS * indexCount));
    }
  }

  /** Charges for parsing JSON into objects, and encoding it again. */
  void chargeJsonTree(long byteCount) {
    charge(BYTE_TREE_NANOS * byteCount);
  }

  /** Charges for combining array elements into index keys, even if those do not change. */
  void chargeProduct(long tupleCount, long byteCount) {
    charge(PRODUCT_TUPLE_NANOS * tupleCount + BYTE_READ_NANOS * byteCount);
  }

  void chargeChange(int payloadBytes) {
    charge(CHANGE_NANOS + (long) BYTE_CHANGE_NANOS * payloadBytes);
  }

  private void charge(long nanos) {
    costNanos += nanos;
    if (costNanos > limitNanos) {
      throw new CostLimitException();
    }
  }
}
