package io.revmirror.server.log;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The revisions of the last batches in the log, so that the last one is known after a truncation.
 */
final class TailRevisions {
  /** Far above the number of uncommitted batches, which are all that a truncation discards. */
  private static final int MAX_BATCH_COUNT = 4096;

  private record Batch(long index, long revision) {}

  private final Deque<Batch> batches = new ArrayDeque<>();

  void addBatch(long index, long revision) {
    if (batches.size() == MAX_BATCH_COUNT) {
      batches.removeFirst();
    }
    batches.addLast(new Batch(index, revision));
  }

  void discardBatchesAfter(long index) {
    while (!batches.isEmpty() && batches.getLast().index() > index) {
      batches.removeLast();
    }
  }

  /** Returns 0 if the log has no batch. */
  long getLastRevision() {
    return batches.isEmpty() ? 0 : batches.getLast().revision();
  }
}
