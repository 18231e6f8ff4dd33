package io.revmirror.server.commit;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.state.EtcdDeletionSet;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The recent {@link EtcdDeletion}s of one leader, against which it validates the commits of a
 * revert. They change no row, so they conflict with no other transaction.
 */
final class EtcdDeletionWindow {
  private static final int MAX_BYTES = 4 * EtcdDeletionSet.MAX_BYTES;

  /** {@code revision} is that of the commit that records {@code deletion}, or will do so. */
  private record Entry(EtcdDeletion deletion, long revision) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final PendingState pending;
  private final Batcher batcher;
  private int byteCount;

  /** The window holds the entries of all later revisions. */
  private long floorRevision;

  EtcdDeletionWindow(ReplicatedState state, PendingState pending, Batcher batcher) {
    this.pending = pending;
    this.batcher = batcher;
    this.floorRevision = pending.getRevision();
    state.listUnrecordedDeletions().forEach(this::addEntry);
  }

  /** Takes an accepted delete, before its own commit if it has one. */
  void recordDeletion(EtcdDeletion deletion) {
    if (batcher.addEtcdDeletion(deletion)) {
      addEntry(deletion);
    }
  }

  /**
   * Throws a {@link CommitException} that makes the client rerun {@code request}, if it is a
   * revert's and a deletion after its read revision may have covered one of its keys.
   */
  void validateRevert(CommitRequest request) {
    if (request.readRevision() >= (entries.isEmpty() ? floorRevision : entries.getLast().revision)
        || !validatesRangeDeletions(request)) {
      return;
    }
    long requiredRevision = findRequiredRevision(request);
    if (requiredRevision > pending.getRevision()) {
      // The revert learns of a deletion only from a commit, and the store may be idle.
      batcher.addCommit(
          TransactionId.NONE, CommitAuthor.STORE, ChangeSet.EMPTY.withRevision(requiredRevision));
    }
    if (requiredRevision > request.readRevision()) {
      throw new CommitException(
          ErrorCode.REVISION_TOO_OLD,
          "an etcd delete after readRevision %d may have covered a restored key"
              .formatted(request.readRevision()));
    }
  }

  private long findRequiredRevision(CommitRequest request) {
    RangeSet keys = new RangeSet(request.readKeys().stream().map(KeyRange::ofKey).toList());
    return entries.reversed().stream()
        .takeWhile(entry -> entry.revision > request.readRevision())
        .filter(entry -> keys.findFirstKey(entry.deletion.range()) != null)
        .mapToLong(Entry::revision)
        .findFirst()
        .orElse(floorRevision);
  }

  private void addEntry(EtcdDeletion deletion) {
    entries.add(new Entry(deletion, pending.getRevision() + 1));
    byteCount += deletion.estimateBytes();
    while (byteCount > MAX_BYTES) {
      Entry oldest = entries.remove();
      byteCount -= oldest.deletion.estimateBytes();
      floorRevision = oldest.revision;
    }
  }

  private static boolean validatesRangeDeletions(CommitRequest request) {
    return request.readKeys().stream()
        .anyMatch(key -> Arrays.equals(key, Write.DeleteAbsentKeys.getConflictKey()));
  }
}
