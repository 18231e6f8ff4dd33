package io.revmirror.client.internal.revert;

import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.lease.RowVersionId;
import io.revmirror.engine.model.Lease;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the leases of the selected keys. Guarded by its {@link RevertPlan}. */
final class WatchedLeases {
  /** One grant of a lease. A later grant of the same id is another instance. */
  static final class WatchedLease {
    final long id;
    boolean hasEnded;

    private WatchedLease(long id) {
      this.id = id;
    }
  }

  private final Map<ByteBuffer, RevertedRow> rowsByKey;
  private final Map<Long, WatchedLease> leasesById = new HashMap<>();

  /** The attachments of the current commit whose row changes have not been read yet. */
  private final Map<RevertedRow, WatchedLease> attachmentsByRow = new HashMap<>();

  WatchedLeases(Map<ByteBuffer, RevertedRow> rowsByKey) {
    this.rowsByKey = rowsByKey;
  }

  void loadSnapshot(LeaseTable table) {
    for (Lease lease : table.listLeases()) {
      for (RowVersionId version : table.getVersions(lease.id())) {
        RevertedRow row = rowsByKey.get(ByteBuffer.wrap(version.key()));
        if (row != null) {
          row.currentLease = leasesById.computeIfAbsent(lease.id(), WatchedLease::new);
        }
      }
      applyChange(new LeaseChange.Put(lease));
    }
  }

  void applyChange(LeaseChange change) {
    switch (change) {
      case LeaseChange.Attach(long leaseId, byte[] key) -> {
        RevertedRow row = rowsByKey.get(ByteBuffer.wrap(key));
        if (row != null) {
          attachmentsByRow.put(row, leasesById.computeIfAbsent(leaseId, WatchedLease::new));
        }
      }
      case LeaseChange.Put(Lease lease) -> {
        if (lease.isEnding()) {
          markEnded(leasesById.get(lease.id()));
        }
      }
      case LeaseChange.Drop(long leaseId) -> markEnded(leasesById.remove(leaseId));
    }
  }

  /** Returns the lease to which the current commit attaches its version of {@code row}, or null. */
  @Nullable WatchedLease removeAttachment(RevertedRow row) {
    return attachmentsByRow.remove(row);
  }

  private static void markEnded(@Nullable WatchedLease lease) {
    if (lease != null) {
      lease.hasEnded = true;
    }
  }
}
