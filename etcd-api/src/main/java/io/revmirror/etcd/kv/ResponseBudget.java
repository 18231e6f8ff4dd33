package io.revmirror.etcd.kv;

import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;

/** Bounds the rows that one transaction holds for its response. */
final class ResponseBudget {
  /** At least the encoded size of a row's revisions, version and field tags. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  private final long maxBytes;
  private final boolean refundsDiscardedRows;
  private long chargedBytes;

  /** Without {@code refundsDiscardedRows}, the budget also bounds the duration of scans. */
  ResponseBudget(long maxBytes, boolean refundsDiscardedRows) {
    this.maxBytes = maxBytes;
    this.refundsDiscardedRows = refundsDiscardedRows;
  }

  void chargeRow(StoredRow row) {
    chargedBytes += getRowBytes(row);
    if (chargedBytes > maxBytes) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the rows of the response exceed "
              + maxBytes
              + " bytes; read the range in pages with a limit");
    }
  }

  void discardRow(StoredRow row) {
    if (refundsDiscardedRows) {
      chargedBytes -= getRowBytes(row);
    }
  }

  private static int getRowBytes(StoredRow row) {
    return ROW_OVERHEAD_BYTES + row.key().length + row.value().length;
  }
}
