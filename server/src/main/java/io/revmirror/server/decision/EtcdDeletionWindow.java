package io.revmirror.server.decision;

import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.state.EtcdDeletionSet;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The recent {@link EtcdDeletion}s of one leader, against which it validates the commits of a
 * revert. They change no row, so they conflict with no other transaction.
 */
public final class EtcdDeletionWindow {
  private static final int MAX_BYTES = 4 * EtcdDeletionSet.MAX_BYTES;

  /** {@code revision} is that of the commit that records {@code deletion}, or will do so. */
  private record Entry(EtcdDeletion deletion, long revision) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final PendingState pending;
  private final Batcher batcher;
  private int byteCount;

  /** The window holds the entries of all later revisions. */
  private long lowerBoundRevision;

  public EtcdDeletionWindow(ReplicatedState state, PendingState pending, Batcher batcher) {
    this.pending = pending;
    this.batcher = batcher;
    this.lowerBoundRevision = pending.getRevision();
    state.listUnrecordedDeletions().forEach(this::addEntry);
  }

  /** Takes an accepted delete, before its own commit if it has one. */
  void recordDeletion(EtcdDeletion deletion) {
    if (batcher.addEtcdDeletion(deletion)) {
      addEntry(deletion);
    }
  }

  /**
   * Returns a revision after the read revision if {@code request} is a revert's, and a deletion
   * that is recorded there may have covered one of its keys. It can be the next revision.
   */
  public long findMissedRevision(CommitRequest request) {
    if (request.readRevision()
            >= (entries.isEmpty() ? lowerBoundRevision : entries.getLast().revision)
        || !validatesRangeDeletions(request)) {
      return request.readRevision();
    }
    RangeSet keys = new RangeSet(request.readKeys().stream().map(KeyRange::ofKey).toList());
    return entries.reversed().stream()
        .takeWhile(entry -> entry.revision > request.readRevision())
        .filter(entry -> keys.findFirstKey(entry.deletion.range()) != null)
        .mapToLong(Entry::revision)
        .findFirst()
        .orElse(lowerBoundRevision);
  }

  private void addEntry(EtcdDeletion deletion) {
    entries.add(new Entry(deletion, pending.getRevision() + 1));
    byteCount += deletion.estimateBytes();
    while (byteCount > MAX_BYTES) {
      Entry oldest = entries.remove();
      byteCount -= oldest.deletion.estimateBytes();
      lowerBoundRevision = oldest.revision;
    }
  }

  private static boolean validatesRangeDeletions(CommitRequest request) {
    return request.readKeys().stream()
        .anyMatch(key -> Arrays.equals(key, Write.DeleteAbsentKeys.getConflictKey()));
  }
}
