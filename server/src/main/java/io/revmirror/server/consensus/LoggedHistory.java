package io.revmirror.server.consensus;

import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.stream.ChangeFeed;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** The history that a node reaches if it applies its whole log, which needs a leader. */
public final class LoggedHistory {
  private LoggedHistory() {}

  /** Call it on the core loop. */
  public static CompletableFuture<ClusterHistory> readHistory(RaftDriver driver) {
    ChangeFeed feed = driver.getStorage().getFeed();
    long appliedRevision = feed.getRevision();
    AtomicReference<ClusterHistory> history =
        new AtomicReference<>(driver.getReplica().getState().getHistory());
    return feed.scanLog(
            appliedRevision + 1,
            batch -> {
              if (batch.getRevision() > appliedRevision) {
                BatchMetadata metadata = BatchMetadata.decode(batch);
                history.updateAndGet(
                    previous -> metadata.extendHistory(previous, batch.getBaseRevision()));
              }
              return true;
            })
        .thenApply(_ -> history.get());
  }
}
