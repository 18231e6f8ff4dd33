package io.revmirror.client.internal.api;

import io.revmirror.client.CommitResult;
import io.revmirror.client.DeletionResult;
import io.revmirror.client.Query;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.transaction.RangeDeletions;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes the rows under a prefix in key order, one small transaction at a time. Each reads the
 * rows that it deletes, so the count is exact and an abandoned commit cannot delete a later write.
 * Each also records the range that it has emptied, so that a revert restores no key in it.
 */
final class PrefixDeletion {
  /** The leader parses each deleted value to remove its index entries. */
  private static final int TARGET_COMMIT_BYTES = 64 << 10;

  private static final int MAX_COMMIT_ROWS = 320;

  /** Bounds the memory that an unexpected run of large rows takes. */
  private static final int MAX_PAGE_ROWS = 64;

  private final JobTransactions transactions;
  private final OverloadBackoff backoff;
  private final TransactionOptions options;
  private Query<byte[]> remainingRows;
  private KeyRange remainingRange;
  private int rowLimit = MAX_PAGE_ROWS;
  private boolean isRerun;

  /** Whether the last transaction has read to the end of the prefix. */
  private boolean isComplete;

  PrefixDeletion(
      JobTransactions transactions,
      OverloadBackoff backoff,
      TransactionOptions options,
      byte[] prefix) {
    if (prefix.length == 0) {
      throw new IllegalArgumentException("prefix must not be empty");
    }
    this.transactions = transactions;
    this.backoff = backoff;
    this.options = options;
    remainingRows = Table.RAW.selectPrefix(prefix);
    remainingRange = KeyRange.ofPrefix(prefix.clone());
  }

  DeletionResult deleteRows(Consumer<DeletionResult> progressListener) {
    long deletedCount = 0;
    while (true) {
      CommitResult<List<byte[]>> commit = commitNextRows();
      List<byte[]> keys = commit.value();
      deletedCount += keys.size();
      DeletionResult result = new DeletionResult(commit.revision(), deletedCount);
      if (!keys.isEmpty()) {
        progressListener.accept(result);
      }
      if (isComplete) {
        return result;
      }
      remainingRows = remainingRows.greaterThan(keys.getLast());
      remainingRange = remainingRange.getRemainingRange(keys.getLast(), /* reverse= */ false);
      rowLimit = Math.min(MAX_COMMIT_ROWS, keys.size() + keys.size() / 8 + 1);
    }
  }

  private CommitResult<List<byte[]>> commitNextRows() {
    isRerun = false;
    OverloadBackoff.RetrySchedule retries = backoff.createSchedule();
    while (true) {
      try {
        return Futures.joinFuture(transactions.startTransaction(options, this::deleteNextRows));
      } catch (UnavailableException e) {
        if (!retries.allowsRetry(e)) {
          throw e;
        }
        // Smaller commits would take the log space that the leader keeps for other clients'
        // deletes.
        rowLimit = Math.min(rowLimit, MAX_PAGE_ROWS);
        isRerun = false;
        Futures.joinFuture(retries.startDelay());
      } catch (RejectedException e) {
        if (e.getCode() != ErrorCode.COMMIT_TOO_LARGE || rowLimit == 1) {
          throw e;
        }
        retries = backoff.createSchedule();
      }
    }
  }

  /** Each rerun takes half the rows, which gets past both conflicts and the commit size limit. */
  private List<byte[]> deleteNextRows(Transaction transaction) {
    rowLimit = isRerun ? Math.max(1, rowLimit / 2) : rowLimit;
    isRerun = true;
    List<byte[]> keys = findNextKeys(transaction);
    rowLimit = Math.max(1, keys.size());
    keys.forEach(transaction::delete);
    ((RangeDeletions) transaction)
        .deleteAbsentKeys(
            isComplete
                ? remainingRange
                : remainingRange.getConsumedRange(keys.getLast(), /* reverse= */ false));
    return keys;
  }

  private List<byte[]> findNextKeys(View view) {
    List<byte[]> keys = new ArrayList<>();
    long byteCount = 0;
    isComplete = false;
    while (keys.size() < rowLimit && !isComplete) {
      Query<byte[]> query =
          keys.isEmpty() ? remainingRows : remainingRows.greaterThan(keys.getLast());
      int pageRowLimit = Math.min(MAX_PAGE_ROWS, rowLimit - keys.size());
      List<Row<byte[]>> page = view.find(query.limit(pageRowLimit));
      for (Row<byte[]> row : page) {
        keys.add(row.rawKey());
        byteCount += (long) row.rawKey().length + row.value().length;
        if (byteCount >= TARGET_COMMIT_BYTES) {
          return keys;
        }
      }
      isComplete = page.size() < pageRowLimit;
    }
    return keys;
  }
}
