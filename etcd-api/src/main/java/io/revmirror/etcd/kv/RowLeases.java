package io.revmirror.etcd.kv;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leases as one transaction sees them.
 *
 * @param draft the pending state, or null if the transaction writes nothing
 * @param scopeId that of the caller
 */
record RowLeases(LeaseTable table, @Nullable CommitDraft draft, long scopeId) {
  /**
   * Returns the lease id of each current row, which are those of {@code viewRevision} in a read.
   */
  ToLongFunction<StoredRow> getCurrentLookup(long viewRevision) {
    return draft != null
        ? draft.getLeases()::findLeaseId
        : createLookup(viewRevision, ErrorCode.VIEW_EXPIRED);
  }

  ToLongFunction<StoredRow> getHistoricalLookup(long revision) {
    return createLookup(revision, ErrorCode.COMPACTED);
  }

  void requireActiveLease(long leaseId) {
    requireNonNull(draft).getLeases().requireActiveLease(leaseId, scopeId);
  }

  private ToLongFunction<StoredRow> createLookup(long revision, ErrorCode code) {
    return row ->
        table
            .findLeaseIdAt(row, revision)
            .orElseThrow(
                () ->
                    new CommitException(
                        code, "the leases of revision " + revision + " are no longer retained"));
  }
}
