package io.revmirror.server.validation;

import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.lease.RowVersionId;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.state.ReplicatedState;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leases after every accepted commit: the applied {@link LeaseTable} under the changes that it
 * lacks. The core loop changes it.
 *
 * <p>An {@link Evaluation} reads it on a worker while it moves on. That is safe because it records
 * the leases that it reads as {@link Dependencies}. Readers look at the changes first, and those
 * are dropped only once the table has them.
 */
public final class PendingLeases {
  private record Accepted(LeaseChange change, long revision) {}

  private final ReplicatedState state;
  private final LeaseTable table;
  private final Queue<Accepted> changes = new ArrayDeque<>();

  /** The last put or drop of each lease. */
  private final Map<Long, Accepted> changesByLeaseId = new ConcurrentHashMap<>();

  private final Map<RowVersionId, Long> leaseIdsByVersion = new ConcurrentHashMap<>();
  private final AtomicLong addedBytes = new AtomicLong();

  PendingLeases(ReplicatedState state) {
    this.state = state;
    table = state.getLeases();
  }

  public @Nullable Lease findLease(long leaseId) {
    Accepted accepted = changesByLeaseId.get(leaseId);
    if (accepted == null) {
      return table.findLease(leaseId);
    }
    return accepted.change() instanceof LeaseChange.Put(Lease lease) ? lease : null;
  }

  /** {@code row} is a current one. */
  long findLeaseId(StoredRow row) {
    Long leaseId =
        leaseIdsByVersion.isEmpty()
            ? null
            : leaseIdsByVersion.get(new RowVersionId(row.key(), row.modRevision()));
    return leaseId != null ? leaseId : table.findLeaseId(row);
  }

  /** Returns each version that {@code leaseId} holds, perhaps twice, and some that are replaced. */
  Iterator<RowVersionId> iterateVersions(long leaseId) {
    List<RowVersionId> accepted =
        leaseIdsByVersion.entrySet().stream()
            .filter(entry -> entry.getValue() == leaseId)
            .map(Map.Entry::getKey)
            .toList();
    return Stream.concat(accepted.stream(), table.getVersions(leaseId).stream()).iterator();
  }

  /** Returns an upper bound of {@link LeaseTable#countBytes} after the accepted commits. */
  long countBytes() {
    return addedBytes.get() + table.countBytes();
  }

  void addCommit(ChangeSet commit) {
    for (LeaseChange change : commit.leaseChanges()) {
      Accepted accepted = new Accepted(change, commit.revision());
      changes.add(accepted);
      addedBytes.addAndGet(countAddedBytes(change));
      if (change instanceof LeaseChange.Attach(long leaseId, byte[] key)) {
        leaseIdsByVersion.put(new RowVersionId(key, commit.revision()), leaseId);
      } else {
        changesByLeaseId.put(change.getLeaseId(), accepted);
      }
    }
  }

  void discardApplied() {
    while (!changes.isEmpty() && changes.element().revision() <= state.getAppliedRevision()) {
      Accepted accepted = changes.remove();
      addedBytes.addAndGet(-countAddedBytes(accepted.change()));
      if (accepted.change() instanceof LeaseChange.Attach attach) {
        leaseIdsByVersion.remove(new RowVersionId(attach.key(), accepted.revision()));
      } else {
        changesByLeaseId.remove(accepted.change().getLeaseId(), accepted);
      }
    }
  }

  private static int countAddedBytes(LeaseChange change) {
    return switch (change) {
      case LeaseChange.Put _ -> LeaseTable.LEASE_BYTES;
      case LeaseChange.Attach attach -> LeaseTable.countKeyBytes(attach.key());
      case LeaseChange.Drop _ -> 0;
    };
  }
}
