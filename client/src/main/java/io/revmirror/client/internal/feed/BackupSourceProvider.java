package io.revmirror.client.internal.feed;

import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.StreamPosition;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The service through which a feed reads a continuous backup. The tools implement it. */
public interface BackupSourceProvider {
  /**
   * Opens the saved commits after {@code start} that are also in the history of {@code current}.
   *
   * @param start verified against {@code current}
   * @return null if the backup has not saved a later commit yet
   */
  @Nullable CommitSource openSource(
      Path directory,
      FeedPosition start,
      StreamPosition current,
      FeedFilter filter,
      boolean includesPreviousRows);
}
