package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The committed batches that this node retains. */
public interface History {
  /**
   * Visits, in order and on a worker, the retained batches that hold revisions above {@code
   * afterRevision} and up to {@code throughRevision}, until {@code visitor} returns false.
   * Compacted batches are skipped, so a caller detects gaps by each batch's base revision.
   */
  CompletableFuture<Void> scan(
      long afterRevision, long throughRevision, Predicate<ChangeBatch> visitor);

  /**
   * Like {@link #scan}, but for consecutive log entries, so it includes the batches without
   * commits. It starts at or before the batch that produced {@code revision}, or else at the
   * oldest, and stops if a compaction overtakes it. Batches that are not committed may follow the
   * applied ones.
   */
  default CompletableFuture<Void> scanLog(long revision, Predicate<ChangeBatch> visitor) {
    return CompletableFuture.completedFuture(null); // A history without a log has no entries.
  }
}
