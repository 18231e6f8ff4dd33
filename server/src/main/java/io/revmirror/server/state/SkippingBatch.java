package io.revmirror.server.state;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Builds the empty commit that takes a log across a {@link SkippedRange}. It compacts the etcd
 * history, because a watcher may have seen lost commits.
 *
 * @param clockMillis the cluster clock at {@code baseRevision}
 */
public record SkippingBatch(long baseRevision, long baseHistoryHash, long clockMillis) {
  /** Returns the batch. {@code predecessorId} is the cluster that it continues, if another. */
  public ChangeBatch build(SkippedRange range, @Nullable UUID predecessorId, long timeMillis) {
    long revision = range.beforeRevision();
    OriginSection origins = new OriginSection();
    origins.addCommit(CommitAuthor.STORE);
    BatchMetadata metadata =
        new BatchMetadata(
            clockMillis, BatchMark.NONE, revision, List.of(), range, List.of(), 0, predecessorId);
    return new ChangeBatchBuilder(baseRevision, baseHistoryHash)
        .skipToRevision(revision)
        .beginCommit(TransactionId.NONE)
        .endCommit()
        .build(metadata.encode(origins.finishSection(timeMillis)));
  }
}
