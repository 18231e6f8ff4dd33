package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.CachedPosition;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.cache.SnapshotCache;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Binds the process to the history that a cache directory has recorded (P5, P12). Loop-confined.
 *
 * <p>The saved position does that from the start. A copy that it does not cover, such as one of a
 * release before 0.7.0, binds the process by its revision and its history hash once it is loaded.
 */
final class CacheBinding {
  private final ProcessHistory process;
  private final Path directory;
  private final Path copyPath;
  private final @Nullable StreamPosition savedPosition;

  /** The position of the loaded copy, while only its history hash can reveal a fork. */
  private @Nullable StreamPosition unverifiedPosition;

  /** Blocks. It precedes the first connection, so no call of the mirror can reach a fork. */
  CacheBinding(ProcessHistory process, Path directory, SnapshotCache cache) {
    this.process = process;
    this.directory = directory.toAbsolutePath();
    copyPath = this.directory.resolve(SnapshotCache.FILE_NAME);
    savedPosition = cache.readPosition();
    process.setCachedPosition(copyPath, null);
    process.setCachedPosition(
        this.directory,
        savedPosition == null
            ? null
            : new CachedPosition(this.directory, savedPosition, /* isRefuted= */ false));
  }

  void onCopyLoaded(SnapshotCache.CachedCopy copy) {
    long revision = copy.engine().getRevision();
    if (savedPosition == null
        || savedPosition.history().getEpochCount() == 0
        || !savedPosition.includes(copy.clusterId(), revision)) {
      unverifiedPosition = new StreamPosition(copy.clusterId(), ClusterHistory.EMPTY, revision);
      process.setCachedPosition(
          copyPath, new CachedPosition(directory, unverifiedPosition, /* isRefuted= */ false));
    }
  }

  /**
   * Records that the cluster {@code clusterId} has another history hash at {@code revision}.
   * Returns whether that makes the process refuse it, in which case the copy must be kept as the
   * evidence.
   */
  boolean tryRefuseFork(@Nullable UUID clusterId, long revision) {
    StreamPosition position = unverifiedPosition;
    if (position == null
        || !position.clusterId().equals(clusterId)
        || position.revision() != revision) {
      return false;
    }
    process.setCachedPosition(
        copyPath, new CachedPosition(directory, position, /* isRefuted= */ true));
    return true;
  }

  /** Returns false while what the process has seen may belong to a fork of the loaded copy. */
  boolean canSavePosition() {
    return unverifiedPosition == null;
  }

  void onCopyConfirmed() {
    unverifiedPosition = null;
  }
}
