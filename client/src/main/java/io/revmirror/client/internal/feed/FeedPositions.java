package io.revmirror.client.internal.feed;

import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Creates and verifies {@link FeedPosition}s (P12). One leader never gives a revision to two
 * commits, so a revision and the random id of its epoch identify a commit, and with it all earlier
 * ones.
 */
public final class FeedPositions {
  private static final long NO_EPOCH_ID = 0;

  private FeedPositions() {}

  /** {@code history} must cover {@code revision}. */
  public static FeedPosition createPosition(UUID clusterId, ClusterHistory history, long revision) {
    for (ClusterHistory.Epoch epoch : history.epochs().reversed()) {
      if (epoch.afterRevision() < revision) {
        return new FeedPosition(revision, epoch.id(), clusterId);
      }
    }
    return new FeedPosition(revision, NO_EPOCH_ID, clusterId);
  }

  /**
   * Returns the start of {@code options}, or throws if it is not in the history of {@code current}.
   */
  static FeedPosition resolveStart(FeedOptions options, StreamPosition current) {
    long revision = options.getStartRevision().orElse(current.revision());
    FeedPosition start = createPosition(current.clusterId(), current.history(), revision);
    FeedPosition stored = options.getStartPosition().orElse(null);
    String mismatch = stored == null ? null : findMismatch(stored, start, current);
    if (mismatch != null) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          "cannot resume after position %s: %s; rebuild the consumer's state from a snapshot"
              .formatted(stored, mismatch));
    }
    // Commits have no epoch until every node runs 0.6.0.
    if (stored == null ? options.getStartRevision().isPresent() : stored.epochId() == NO_EPOCH_ID) {
      ChangeStream.requireUnambiguousRevision(revision, current);
    }
    return start;
  }

  private static @Nullable String findMismatch(
      FeedPosition stored, FeedPosition actual, StreamPosition current) {
    if (!current.continuesCluster(stored.clusterId())) {
      return "the store is cluster %s, which was restored or is unrelated"
          .formatted(current.clusterId());
    }
    if (actual.epochId() == NO_EPOCH_ID && current.history().droppedEpochCount() > 0) {
      return "the store cannot confirm a commit from over %d elections ago"
          .formatted(ClusterHistory.MAX_EPOCH_COUNT);
    }
    return stored.revision() > current.revision() || stored.epochId() != actual.epochId()
        ? "the store has lost the commit of revision " + stored.revision()
        : null;
  }
}
