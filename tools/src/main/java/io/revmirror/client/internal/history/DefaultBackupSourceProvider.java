package io.revmirror.client.internal.history;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.FeedPosition;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.feed.BackupSourceProvider;
import io.revmirror.client.internal.feed.CommitSource;
import io.revmirror.client.internal.feed.FeedFilter;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens a backup for a change feed, up to where it shares the cluster's history (P12). */
public final class DefaultBackupSourceProvider implements BackupSourceProvider {
  @Override
  public @Nullable CommitSource openSource(
      Path directory,
      FeedPosition start,
      StreamPosition current,
      FeedFilter filter,
      boolean includesPreviousRows) {
    ZstdLibrary.requireLoaded();
    try {
      ArchiveReader archive = ArchiveReader.open(new LocalDisk(), directory);
      long lastRevision = findLastRevision(archive, start.revision(), current);
      if (lastRevision <= start.revision()) {
        return null;
      }
      StreamPosition end = new StreamPosition(current.clusterId(), current.history(), lastRevision);
      return new BackupCommitSource(archive, start.revision(), end, filter, includesPreviousRows);
    } catch (IOException e) {
      throw createReadFailure(directory, e);
    }
  }

  static RevmirrorException createReadFailure(Path directory, IOException cause) {
    return Failures.fromCode(
        ErrorCode.STORAGE_FAILURE, "cannot read the backup in " + directory + ": " + cause);
  }

  private static long findLastRevision(
      ArchiveReader archive, long afterRevision, StreamPosition current) {
    Catalog catalog = archive.catalog();
    if (!current.continuesCluster(catalog.clusterId())) {
      throw Failures.fromCode(
          ErrorCode.CLUSTER_MISMATCH,
          "the backup in %s is of cluster %s, but the store is cluster %s"
              .formatted(archive.directory(), catalog.clusterId(), current.clusterId()));
    }
    if (catalog.getLastRevision() <= afterRevision) {
      return afterRevision;
    }
    catalog.requireRevisions(afterRevision, afterRevision + 1);
    catalog.requirePosition(afterRevision, "rebuild the consumer's state from a snapshot");
    long commonRevision =
        requireNonNull(catalog.history()).findLastCommonRevision(current.history());
    if (commonRevision <= afterRevision) {
      throw Failures.fromCode(
          ErrorCode.HISTORY_MISMATCH,
          "the commits after revision %d in %s are not those of the store"
              .formatted(afterRevision, archive.directory()));
    }
    return Math.min(
        catalog.findContiguousEnd(afterRevision), Math.min(commonRevision, current.revision()));
  }
}
