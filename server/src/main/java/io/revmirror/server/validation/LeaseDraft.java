package io.revmirror.server.validation;

import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.lease.RowVersionId;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The lease changes of one {@link CommitDraft}. Any method may throw what that draft throws. */
public final class LeaseDraft {
  /** The message of a {@code PRECONDITION_FAILED}, by which etcd's clients recognize it. */
  public static final String NOT_FOUND_MESSAGE = "etcdserver: requested lease not found";

  private static final int ENCODED_CHANGE_BYTES = 24;

  private final CommitDraft draft;
  private final PendingState state;
  private final PendingLeases leases;
  private final long commitRevision;
  private final List<LeaseChange> changes = new ArrayList<>();
  private final Map<HashedKey, Long> leaseIdsByKey = new HashMap<>();
  private long addedBytes;
  private int revokedRowCount;
  private long revokedBytes;

  LeaseDraft(CommitDraft draft, PendingState state, long commitRevision) {
    this.draft = draft;
    this.state = state;
    this.commitRevision = commitRevision;
    leases = state.getLeases();
  }

  public static CommitException createNotFound() {
    return new CommitException(ErrorCode.PRECONDITION_FAILED, NOT_FOUND_MESSAGE);
  }

  /** Throws unless an identity with {@code scopeId} may use {@code lease}. */
  public static void requireAccess(Lease lease, long scopeId) {
    if (!lease.isAccessible(scopeId)) {
      throw new CommitException(
          ErrorCode.PERMISSION_DENIED, "an identity with other key prefixes has granted the lease");
    }
  }

  /** Returns the lease before this commit, or null. */
  public @Nullable Lease findLease(long leaseId) {
    state.addLeaseDependency(leaseId);
    return leases.findLease(leaseId);
  }

  /** Throws unless an identity with {@code scopeId} may attach keys to {@code leaseId}. */
  public void requireActiveLease(long leaseId, long scopeId) {
    Lease lease = findLease(leaseId);
    if (lease == null || lease.isEnding()) {
      throw createNotFound();
    }
    requireAccess(lease, scopeId);
  }

  /** Returns the lease of a row that the draft has returned, or {@link Lease#NO_ID}. */
  public long findLeaseId(StoredRow row) {
    return row.modRevision() == commitRevision
        ? leaseIdsByKey.getOrDefault(new HashedKey(row.key()), Lease.NO_ID)
        : leases.findLeaseId(row);
  }

  public void grantLease(Lease lease) {
    if (findLease(lease.id()) != null) {
      throw new CommitException(ErrorCode.PRECONDITION_FAILED, "etcdserver: lease already exists");
    }
    if (!state.getWriteRestriction().allowsGrowth()) {
      throw new CommitException(ErrorCode.QUOTA_EXCEEDED, state.getWriteRestriction().cause());
    }
    reserveBytes(LeaseTable.LEASE_BYTES);
    changes.add(new LeaseChange.Put(lease));
  }

  /**
   * Puts a row that is deleted with the existing lease {@code leaseId}. Write its key only once.
   */
  public void putRow(byte[] key, byte[] value, long leaseId) {
    StoredRow previous = draft.getRow(key);
    if (previous == null || findLeaseId(previous) == Lease.NO_ID) {
      reserveBytes(LeaseTable.countKeyBytes(key));
    }
    draft.putRow(key, value);
    draft.chargeChange(ENCODED_CHANGE_BYTES + key.length);
    leaseIdsByKey.put(new HashedKey(key), leaseId);
    changes.add(new LeaseChange.Attach(leaseId, key));
  }

  /**
   * Deletes up to {@code maxKeyCount} keys of {@code lease}, in key order. Returns true if that
   * ends the lease, and otherwise marks it as ending.
   *
   * @param skippedKeys stay attached, and so keep the lease from ending
   * @param selectedKeys receives each key before it is deleted, also if this method then throws
   */
  public boolean tryRevokeLease(
      Lease lease, int maxKeyCount, Set<byte[]> skippedKeys, List<byte[]> selectedKeys) {
    draft.raiseLimitForRangeDeletion(maxKeyCount);
    SortedMap<byte[], StoredRow> rows = new TreeMap<>(Keys.ORDER);
    Iterator<RowVersionId> versions = leases.iterateVersions(lease.id());
    boolean hasSkippedKey = false;
    while (rows.size() < maxKeyCount && versions.hasNext()) {
      RowVersionId version = versions.next();
      if (skippedKeys.contains(version.key())) {
        hasSkippedKey = true;
        continue;
      }
      StoredRow row = draft.getRow(version.key());
      if (row != null
          && row.modRevision() == version.modRevision()
          && rows.put(row.key(), row) == null) {
        selectedKeys.add(row.key());
      }
    }
    for (StoredRow row : rows.values()) {
      draft.deleteScannedRow(row);
      revokedRowCount++;
      revokedBytes += row.key().length + row.value().length;
    }
    boolean isComplete = !versions.hasNext() && !hasSkippedKey;
    if (isComplete) {
      changes.add(new LeaseChange.Drop(lease.id()));
    } else if (!rows.isEmpty()) {
      changes.add(new LeaseChange.Put(lease.asEnding()));
    }
    return isComplete;
  }

  /** Returns the number of rows that {@link #tryRevokeLease} has deleted. */
  public int getRevokedRowCount() {
    return revokedRowCount;
  }

  /** Returns the total length of the keys and values of those rows. */
  public long getRevokedBytes() {
    return revokedBytes;
  }

  List<LeaseChange> getChanges() {
    return changes;
  }

  private void reserveBytes(int byteCount) {
    addedBytes += byteCount;
    if (leases.countBytes() + addedBytes > LeaseTable.MAX_BYTES) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the leases and their keys would exceed %d bytes; an expiring index has no such limit"
              .formatted(LeaseTable.MAX_BYTES));
    }
  }
}
