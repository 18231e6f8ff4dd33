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
}
