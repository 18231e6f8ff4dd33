package io.revmirror.server.commit;

import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.retrylock.HotEntries;
import io.revmirror.server.retrylock.LockRanges;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.ReadScan;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.SortedReads;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates the reads of commit requests, and arranges the retry of each that conflicts. */
final class ConflictHandler {
  private final PendingState pending;
  private final ReadValidator readValidator;
  private final RetryLockManager retryLocks;
  private final HotEntries hotEntries;

  ConflictHandler(
      PendingState pending,
      ReadValidator readValidator,
      RetryLockManager retryLocks,
      HotEntries hotEntries) {
    this.pending = pending;
    this.readValidator = readValidator;
    this.retryLocks = retryLocks;
    this.hotEntries = hotEntries;
  }

  /**
   * Returns true if {@code request} conflicts. {@code receiver} then gets the reply.
   *
   * @param scan the scan that a worker made for {@code request}, if any
   * @param expectedChanges supplies what the retry is likely to change
   * @throws CommitException if the reads cannot be validated
   */
  boolean handleConflict(
      CommitRequest request,
      @Nullable PreparedWrites prepared,
      @Nullable ReadScan scan,
      boolean heldLock,
      Supplier<ChangeSet> expectedChanges,
      ReplyReceiver receiver) {
    // The retry lock has ended, so its holder must not move to a worker. Its reads are recent.
    CostMeter searchMeter = heldLock ? new CostMeter(Long.MAX_VALUE) : pending.getMeter();
    RecentChange change = readValidator.findConflict(request, prepared, scan, searchMeter);
    if (change == null) {
      return false;
    }
    ReadRange read = findChangedRead(request, change);
    if (read != null) {
      hotEntries.recordConflict(change);
      retryLocks.scheduleRetry(
          request,
          LockRanges.selectRanges(request, read, expectedChanges, readValidator, heldLock),
          LockRanges.needsAllReads(request) ? getSortedReads(request, scan) : null,
          change,
          heldLock,
          receiver);
    } else {
      retryLocks.replyWithoutRetryLock(change, receiver);
    }
    return true;
  }

  /** Without a scan there are few enough reads to sort them on the core loop. */
  private static SortedReads getSortedReads(CommitRequest request, @Nullable ReadScan scan) {
    return scan != null
        ? scan.getReads()
        : SortedReads.of(request.readRanges(), request.readKeys());
  }

  /** Returns the range or key that {@code change} falls in, or null if an index was dropped. */
  private static @Nullable ReadRange findChangedRead(CommitRequest request, RecentChange change) {
    for (ReadRange read : request.readRanges()) {
      if (read.space() == change.space() && read.range().contains(change.position())) {
        return read;
      }
    }
    return change.space() == Keys.ROW_SPACE ? ReadRange.ofKey(change.position()) : null;
  }
}
